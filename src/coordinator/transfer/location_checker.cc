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
  callbacks_[check_id] = std::move(on_checked);
  const proto::transfer::Task task =
      model.CreateTask(proto::transfer::Task::CHECK, check_id, location);
  membership_.Send(workers[check_count_ % workers.size()]->identity.name, Topic::kTransfers,
                   {task.SerializeAsString(), {Buffer::CopyFrom(model.metadata_text)}});
  loop_.PostAfter(kCheckTimeout,
                  scope_.Bind([this, check_id] { FinishCheck(check_id, std::nullopt); }));
}

void LocationChecker::HandleResult(const proto::transfer::Result& result) {
  std::optional<Error> refusal;
  if (!result.error().empty() && !result.is_retryable()) {
    refusal = Error(ErrorCode::kConflict, "cannot publish: {}", GetTaskError(result));
  }
  FinishCheck(result.task().attempt_id(), refusal);
}

void LocationChecker::FinishCheck(const std::string& check_id,
                                  const std::optional<Error>& refusal) {
  if (const auto check = callbacks_.extract(check_id)) check.mapped()(refusal);
}

}  // namespace dsgd
