#include "coordinator/catalog/job_history.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>
#include <utility>

#include "base/error.h"
#include "coordinator/records/job_keys.h"
#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kSummaryPrefix = "catalog/finished/";
constexpr const char* kDismissalPrefix = "catalog/dismissals/";

std::string GetSummaryKey(uint64_t finish_index) {
  return fmt::format("{}{:020}", kSummaryPrefix, finish_index);
}

std::string GetArchivedStatusKey(const std::string& job_id) {
  return fmt::format("{}catalog/{}/status", kArchivePrefix, job_id);
}

// Releases before 0.3.0 stored no warnings.
Json UpgradeStatus(Json status) {
  status.emplace("warnings", Json::array());
  return status;
}

FinishedJob DecodeFinishedJob(const Json& record) {
  const Json& status = record.at("status");
  return {.id = status.at("job_id"),
          .revision = status.at("revision"),
          .sequence = record.at("sequence"),
          .request_id = record.at("request_id"),
          .request_digest = record.at("request_digest"),
          .status = UpgradeStatus(status),
          .finish_index = record.at("finish_index")};
}

MetaWrite EncodeFinishedJob(const FinishedJob& job) {
  return {GetSummaryKey(job.finish_index), EncodeRecord({{"finish_index", job.finish_index},
                                                         {"sequence", job.sequence},
                                                         {"request_id", job.request_id},
                                                         {"request_digest", job.request_digest},
                                                         {"status", job.status}})};
}

}  // namespace

Json SummarizeStatus(Json status) {
  for (const char* key : {"history", "workers", "dataset", "checks", "groups"}) status.erase(key);
  return status;
}

size_t CountStatusBytes(const Json& status) {
  return EncodeRecord(status).size() + EncodeRecord(SummarizeStatus(status)).size();
}

JobHistory::JobHistory(MetaStore& store, const KeyValueMap& snapshot) : store_(store) {
  LoadRecords(snapshot, kSummaryPrefix, [this](const Json& record) {
    FinishedJob job = DecodeFinishedJob(record);
    finished_count_ = job.finish_index + 1;
    finish_order_.push_back(job.id);
    jobs_[finish_order_.back()] = std::move(job);
  });
  LoadRecords(snapshot, kDismissalPrefix, [this](const Json& record) {
    dismissed_indexes_[record.at("model")] = record.at("finish_index");
  });
  for (size_t index = 0; index + kArchivedJobCount < finish_order_.size(); ++index) {
    jobs_.at(finish_order_[index]).is_archived = false;
  }
}

void JobHistory::AddJob(FinishedJob job, std::vector<MetaWrite>& writes) {
  const std::string job_id = job.id;
  // The end of a job must be recorded. Only a job that has failed can have such a status.
  if (CountStatusBytes(job.status) > kMaxVariableRecordBytes) {
    job.status = SummarizeStatus(std::move(job.status));
    job.status["warnings"] = Json::array();
  }
  writes.push_back({GetArchivedStatusKey(job_id), EncodeRecord(job.status)});
  newest_status_ = job.status;
  job.status = SummarizeStatus(std::move(job.status));
  job.finish_index = finished_count_++;
  writes.push_back(EncodeFinishedJob(job));
  jobs_[job_id] = std::move(job);
  finish_order_.push_back(job_id);

  if (finish_order_.size() > kArchivedJobCount) {
    const std::string& old_id = finish_order_[finish_order_.size() - kArchivedJobCount - 1];
    jobs_.at(old_id).is_archived = false;
    writes.push_back({GetArchivedStatusKey(old_id)});
    writes.push_back({.key = GetLedgerPrefix(old_id), .is_prefix = true});
  }
  if (finish_order_.size() > kFinishedJobCount) {
    writes.push_back({GetSummaryKey(finished_count_ - finish_order_.size())});
    const FinishedJob& oldest = jobs_.at(finish_order_.front());
    const auto dismissal = dismissed_indexes_.find(oldest.status.at("model"));
    if (dismissal != dismissed_indexes_.end() && dismissal->second <= oldest.finish_index) {
      writes.push_back({kDismissalPrefix + dismissal->first});
      dismissed_indexes_.erase(dismissal);
    }
    jobs_.erase(finish_order_.front());
    finish_order_.pop_front();
  }
}

void JobHistory::UpdateSummary(const std::string& job_id, const Json& fields,
                               std::vector<MetaWrite>& writes) {
  FinishedJob& job = jobs_.at(job_id);
  job.status.update(fields);
  writes.push_back(EncodeFinishedJob(job));
}

void JobHistory::DismissFailures(const std::string& model) {
  for (const std::string& job_id : finish_order_ | std::views::reverse) {
    const FinishedJob& job = jobs_.at(job_id);
    if (job.status.at("model") != model || job.status.at("state") != "failed") continue;
    if (IsDismissed(job)) return;
    dismissed_indexes_[model] = job.finish_index;
    const Json record = {{"model", model}, {"finish_index", job.finish_index}};
    return store_.Commit({{kDismissalPrefix + model, EncodeRecord(record)}}, [] {});
  }
}

bool JobHistory::IsDismissed(const FinishedJob& job) const {
  const auto dismissal = dismissed_indexes_.find(job.status.at("model"));
  return dismissal != dismissed_indexes_.end() && job.finish_index <= dismissal->second &&
         job.status.at("state") == "failed";
}

void JobHistory::ReadStatus(const std::string& job_id, std::function<void(Json)> on_read) const {
  if (!newest_status_.is_null() && job_id == finish_order_.back()) {
    return store_.Commit(
        {}, [status = newest_status_, on_read = std::move(on_read)] { on_read(status); });
  }
  store_.ReadPrefix(GetArchivedStatusKey(job_id), [status = jobs_.at(job_id).status,
                                                   on_read = std::move(on_read)](
                                                      const KeyValueMap& values) mutable {
    try {
      LoadRecords(values, "", [&](const Json& record) { status = UpgradeStatus(record); });
    } catch (const Error& error) {
      spdlog::error("{}", error.what());
    }
    on_read(std::move(status));
  });
}

}  // namespace dsgd
