#include "coordinator/transfer/location_checker.h"

namespace dsgd {
namespace {

constexpr Duration kCheckTimeout = std::chrono::seconds(4);  // Clients repeat a request after 5 s.

}  // namespace

void LocationChecker::CheckLocation(const std::string& location, const TransferModel& model,
                                    RefusalCallback on_checked) {
  const std::vector<const NodeRecord*> workers = ListEligibleWorkers(membership_);
  if (workers.empty()) return on_checked(std::nullopt);
  const std::string check_id = std::to_string(++check_count_);
  const proto::transfer::Task task =
      model.CreateTask(proto::transfer::Task::CHECK, check_id, location);
  Check& check = checks_[check_id] = {
      .on_checked = std::move(on_checked),
      .packet = {task.SerializeAsString(), {Buffer::CopyFrom(model.metadata_text)}}};
  const NodeIdentity& first = workers[check_count_ % workers.size()]->identity;
  for (size_t offset = 1; offset < workers.size(); ++offset) {
    const NodeIdentity& other = workers[(check_count_ + offset) % workers.size()]->identity;
    check.second_worker = other.name;
    if (other.GetHostId() != first.GetHostId()) break;
  }
  membership_.Send(first.name, Topic::kTransfers, check.packet);
  loop_.PostAfter(kCheckTimeout,
                  scope_.Bind([this, check_id] { FinishCheck(check_id, std::nullopt); }));
}

void LocationChecker::HandleResult(const proto::transfer::Result& result) {
  std::optional<Error> refusal;
  if (!result.error().empty() && !result.is_retryable()) {
    const auto check = checks_.find(result.task().attempt_id());
    if (check != checks_.end() && !check->second.second_worker.empty()) {
      membership_.Send(std::exchange(check->second.second_worker, {}), Topic::kTransfers,
                       check->second.packet);
      return;
    }
    refusal = Error(ErrorCode::kConflict, "cannot publish: {}", GetTaskError(result));
  }
  FinishCheck(result.task().attempt_id(), refusal);
}

void LocationChecker::FinishCheck(const std::string& check_id,
                                  const std::optional<Error>& refusal) {
  if (const auto check = checks_.extract(check_id)) check.mapped().on_checked(refusal);
}

}  // namespace dsgd
