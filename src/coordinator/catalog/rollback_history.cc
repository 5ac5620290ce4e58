#include "coordinator/catalog/rollback_history.h"

#include <fmt/format.h>

#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kDeletedRollbackPrefix = "catalog/deleted_rollbacks/";

std::string GetDeletedRollbackKey(uint64_t index) {
  return fmt::format("{}{:020}", kDeletedRollbackPrefix, index);
}

}  // namespace

RollbackHistory::RollbackHistory(const KeyValueMap& snapshot) {
  LoadRecords(snapshot, kDeletedRollbackPrefix,
              [this](const Json& record) { records_[record.at("index")] = record; });
}

Json RollbackHistory::FindReply(const std::string& model, const std::string& request_id) const {
  for (const auto& [index, record] : records_) {
    if (record.at("model") == model && record.at("request_id") == request_id) {
      return record.at("reply");
    }
  }
  return nullptr;
}

void RollbackHistory::AddRequest(const std::string& model, const std::string& request_id,
                                 const Json& reply, std::vector<MetaWrite>& writes) {
  const uint64_t index = records_.empty() ? 0 : records_.rbegin()->first + 1;
  records_[index] = {
      {"index", index}, {"model", model}, {"request_id", request_id}, {"reply", reply}};
  writes.push_back({GetDeletedRollbackKey(index), EncodeRecord(records_[index])});
  if (records_.size() <= kDeletedRollbackCount) return;
  writes.push_back({GetDeletedRollbackKey(records_.begin()->first)});
  records_.erase(records_.begin());
}

}  // namespace dsgd
