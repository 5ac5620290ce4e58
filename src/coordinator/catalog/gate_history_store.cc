#include "coordinator/catalog/gate_history_store.h"

#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kGateHistoryPrefix = "catalog/gate_histories/";

void EraseLaterRecords(uint64_t number, GateHistory& history) {
  std::erase_if(history, [&](const VersionRecord& record) { return record.number > number; });
}

void AppendVersion(const ModelVersion& version, GateHistory& history) {
  VersionRecord record = VersionRecord::FromMetadata(version.number, version.ParseMetadata());
  record.is_accepted_by_user = version.is_promoted || version.rolled_back_to;
  if (version.rolled_back_to) EraseLaterRecords(*version.rolled_back_to - 1, history);
  if (IsImported(version)) history.clear();
  AppendRecord(std::move(record), history);
}

}  // namespace

bool IsImported(const ModelVersion& version) { return !version.job_id.starts_with("job"); }

GateHistoryStore::GateHistoryStore(MetaStore& store, const VersionCatalog& versions,
                                   const KeyValueMap& snapshot)
    : store_(store), versions_(versions) {
  LoadRecords(snapshot, kGateHistoryPrefix, [this](const Json& record) {
    record.at("versions").get_to(histories_[record.at("model")]);
  });
}

bool GateHistoryStore::RecordVersions(const std::string& model) {
  std::vector<MetaWrite> writes;
  if (const ModelVersion* newest = versions_.FindNewest(model)) {
    GateHistory history = histories_[model];
    EraseLaterRecords(newest->number, history);
    const uint64_t last_number = history.empty() ? 0 : history.back().number;
    for (const Json& entry : versions_.ListKnownVersions(model, kMaxHistoryLength)) {
      const uint64_t number = entry.at("version");
      if (number <= last_number) continue;
      if (!versions_.RequestManifest(model, number)) return false;
      try {
        AppendVersion(versions_.GetVersion(model, number), history);
      } catch (const Error&) {
        continue;  // A damaged manifest must not block the queue.
      }
    }
    writes.push_back(
        {kGateHistoryPrefix + model, EncodeRecord({{"model", model}, {"versions", history}})});
    // The job uses the stored figures, as it would after a failover.
    Json(history).get_to(histories_[model]);
  }
  std::erase_if(histories_, [&](const auto& entry) {
    if (versions_.FindNewest(entry.first) != nullptr) return false;
    writes.push_back({kGateHistoryPrefix + entry.first});
    return true;
  });
  CommitInBatches(store_, writes);
  return true;
}

GateHistory GateHistoryStore::GetHistory(const std::string& model, uint64_t number,
                                         const ModelMetadata& metadata) const {
  GateHistory history = histories_.contains(model) ? histories_.at(model) : GateHistory();
  EraseLaterRecords(number, history);
  if (history.empty() || history.back().number != number)
    AppendRecord(VersionRecord::FromMetadata(number, metadata), history);
  return history;
}

}  // namespace dsgd
