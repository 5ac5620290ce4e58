// What the status page and the metrics say about each location that a model was published to.
#include <algorithm>

#include "coordinator/transfer/transfer_queue.h"

namespace dsgd {
namespace {

// A model may be published to a new location every night.
constexpr size_t kMaxListedSuccessCount = 3;

}  // namespace

struct TransferQueue::LocationSummary {
  // Call it in the order in which the publications ran.
  void AddPublication(const Transfer& publication) {
    const bool is_versioned = publication.request.IsVersioned();
    if (!publication.is_finished) {
      running = &publication;
    } else if (publication.error) {
      if (is_versioned || served == nullptr || !served->Supersedes(publication)) {
        failures.push_back(&publication);
      }
    } else {
      if (!is_versioned || served == nullptr || served->version <= publication.version) {
        served = &publication;
      }
      std::erase_if(failures, [&](const Transfer* failure) {
        return (failure->request.model == publication.request.model &&
                failure->version <= publication.version) ||
               (!is_versioned && publication.Supersedes(*failure));
      });
    }
  }

  const Transfer* served = nullptr;       // What the directory holds, or what latest.json names.
  std::vector<const Transfer*> failures;  // Those that no later success has made obsolete.
  const Transfer* running = nullptr;
};

void TransferQueue::AddToModels(Json& models) const {
  std::map<std::string, std::string> resolved_locations;
  for (const auto& [sequence, id] : ids_by_sequence_) {
    const Transfer& transfer = transfers_.at(id);
    if (transfer.request.is_import || transfer.resolved_location.empty()) continue;
    resolved_locations[NormalizeLocation(transfer.request.location)] =
        NormalizeLocation(transfer.resolved_location);
  }
  std::map<std::string, LocationSummary> summaries;
  for (const auto& [sequence, id] : ids_by_sequence_) {
    const Transfer& transfer = transfers_.at(id);
    if (transfer.request.is_import ||
        (transfer.error &&
         !versions_.HasVersion(transfer.request.model, transfer.version.value()))) {
      continue;
    }
    const std::string location = NormalizeLocation(transfer.request.location);
    summaries[resolved_locations.try_emplace(location, location).first->second].AddPublication(
        transfer);
  }
  std::map<uint64_t, const Transfer*, std::greater<>> newest_first;
  for (const auto& [location, summary] : summaries) {
    const Transfer* failure = summary.failures.empty() ? nullptr : summary.failures.back();
    for (const Transfer* transfer : {summary.served, failure, summary.running}) {
      if (transfer != nullptr) newest_first[transfer->sequence] = transfer;
    }
  }
  std::map<std::string, Json::array_t> publications;
  std::map<std::string, size_t> success_counts;
  for (const auto& [sequence, transfer] : newest_first) {
    const std::string& model = transfer->request.model;
    if (transfer->is_finished && !transfer->error &&
        ++success_counts[model] > kMaxListedSuccessCount)
      continue;
    publications[model].push_back(DescribeTransfer(*transfer));
  }
  for (Json& model : models) model["publications"] = std::move(publications[model.at("name")]);
}

}  // namespace dsgd
