#include "worker/replica/pass_reporter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "base/validation.h"
#include "protocol/relay_tree.h"

namespace dsgd {

PassReporter::PassReporter(const ReplicaContext& context, const SegmentData& data)
    : context_(context),
      data_(data),
      reducer_(context.loop, context.executor,
               CountRelayChildren(data.segment, data.grid.segment_count),
               [&context](const std::optional<Error>& error) {
                 error ? context.on_failed(*error) : context.request_poll();
               }),
      ledger_(data.stripes.size()) {}

void PassReporter::StartPass(uint32_t pass) {
  pass_ = pass;
  std::ranges::fill(ledger_, proto::job::StripeEntry());
  statistics_.reset();
  result_receiver_.reset();
  reducer_.DropPassesBefore(pass);
}

void PassReporter::RecordOwner(const Placement& placement, uint32_t index, uint32_t sub_epoch) {
  const uint32_t owner = GetOwner(placement, data_.segment);
  auto& spans = *ledger_[index].mutable_owners();
  sub_epoch = spans.empty() ? 0 : std::max(spans.rbegin()->first_sub_epoch(), sub_epoch);
  if (!spans.empty() && (spans.rbegin()->node() == owner || sub_epoch == data_.grid.size)) return;
  if (spans.empty() || spans.rbegin()->first_sub_epoch() < sub_epoch) spans.Add();
  spans.rbegin()->set_first_sub_epoch(sub_epoch);
  spans.rbegin()->set_node(owner);
  spans.rbegin()->set_generation(placement.generation());
}

void PassReporter::RecordVisits(uint32_t index, const proto::job::StripeEntry& entry) {
  *ledger_[index].mutable_visits() = entry.visits();
}

void PassReporter::FinishPass(const PassReport& report) {
  spdlog::debug("finished the pass {} on segment {}", pass_, data_.segment);
  statistics_ = Buffer::CopyFrom(report.statistics);
  uint64_t digest = HashBytes(statistics_->data(), statistics_->size());
  for (size_t index = 0; index < ledger_.size(); ++index) {
    const StripeSummary& summary = report.stripes[index];
    ledger_[index].set_stripe(summary.stripe);
    ledger_[index].set_block_count(summary.block_count);
    ledger_[index].set_distinct_column_count(summary.distinct_column_count);
    ledger_[index].set_rating_count(summary.rating_count);
    ledger_[index].set_digest(summary.digest);
    digest = HashCounter(digest, summary.digest);
  }
  digests_.push_back(digest);
  are_digests_sent_ = false;
}

void PassReporter::ReceiveStatistics(uint32_t segment, uint32_t pass, Buffer statistics) {
  reducer_.AddChild(segment, pass, std::move(statistics));
}

proto::job::Report PassReporter::CreateReport(const Placement& placement, const PassLag& lag) {
  const uint32_t pass = GetLastFinishedPass();
  const size_t needed_count = pass + 1 - std::min(pass, lag.first_uncommitted_pass());
  if (digests_.size() > needed_count)
    digests_.erase(digests_.begin(), digests_.end() - static_cast<ptrdiff_t>(needed_count));
  proto::job::Report report;
  proto::job::PassReport& content = *report.mutable_pass_report();
  content.set_generation(placement.generation());
  content.set_pass(pass);
  content.set_segment(data_.segment);
  content.mutable_digests()->Assign(digests_.begin(), digests_.end());
  are_digests_sent_ = true;
  return report;
}

void PassReporter::SendResult(const Placement& placement, const PassLag& lag,
                              const Buffer& statistics) {
  const bool is_root = IsRelayRoot(data_.segment);
  const uint32_t receiver =
      is_root ? context_.local_node : GetReporter(placement, lag, GetRelayParent(data_.segment));
  if (result_receiver_ == receiver) return;
  const std::optional<Buffer> sum = reducer_.GetSum(pass_, statistics);
  if (!sum) return;
  const bool is_repeated = std::exchange(result_receiver_, receiver).has_value();
  std::vector<Buffer> attachments = {*sum};
  if (!is_root) {
    PeerBatch batch{.attachments = std::exchange(attachments, {})};
    batch.message.mutable_statistics()->set_segment(data_.segment);
    batch.message.mutable_statistics()->set_pass(pass_);
    context_.send_batch(receiver, std::move(batch));
  }
  if (is_repeated) return;
  proto::job::Report report = CreateReport(placement, lag);
  report.mutable_pass_report()->mutable_stripes()->Assign(ledger_.begin(), ledger_.end());
  context_.send_report(std::move(report), std::move(attachments));
}

void PassReporter::SendDigests(const Placement& placement, const PassLag& lag) {
  if (are_digests_sent_ || digests_.empty() ||
      (!statistics_ && GetLastFinishedPass() < lag.first_uncommitted_pass())) {
    return;
  }
  context_.send_report(CreateReport(placement, lag), {});
}

Buffer PassReporter::EncodeSnapshot(proto::job::Snapshot& snapshot) const {
  snapshot.mutable_stripes()->Assign(ledger_.begin(), ledger_.end());
  snapshot.mutable_digests()->Assign(digests_.begin(), digests_.end());
  snapshot.set_is_pass_finished(statistics_.has_value());
  return statistics_.value_or(Buffer());
}

void PassReporter::InstallSnapshot(const proto::job::Snapshot& snapshot, Buffer statistics) {
  RequireValid(std::cmp_equal(snapshot.stripes_size(), ledger_.size()), "the snapshot", "ledger");
  ledger_.assign(snapshot.stripes().begin(), snapshot.stripes().end());
  pass_ = snapshot.progress().pass();
  digests_.assign(snapshot.digests().begin(), snapshot.digests().end());
  if (snapshot.is_pass_finished()) statistics_ = std::move(statistics);
}

}  // namespace dsgd
