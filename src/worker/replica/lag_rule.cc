#include "worker/replica/lag_rule.h"

#include <algorithm>
#include <utility>

namespace dsgd {

uint32_t CountFinishedSubEpochs(const proto::job::Progress& progress, uint32_t pass,
                                size_t stripe_index, const Grid& grid) {
  if (!progress.has_pass() || progress.pass() < pass) return 0;
  return progress.pass() == pass ? progress.finished_sub_epochs(static_cast<int>(stripe_index))
                                 : grid.size;
}

LagRule::LagRule(const Grid& grid, uint32_t segment, uint32_t local_node)
    : grid_(grid),
      segment_(segment),
      previous_segment_((segment + grid.segment_count - 1) % grid.segment_count),
      local_node_(local_node) {}

void LagRule::SetPlacement(const Placement& placement) {
  placement_ = &placement;
  replicas_.clear();
  exempt_nodes_.clear();
  renewal_ = 0;
  requested_lease_.reset();
  for (const uint32_t node : ListActiveNodes(placement, segment_)) {
    if (node != local_node_) replicas_[node];
  }
  previous_owner_.Clear();
}

void LagRule::RecordProgress(uint32_t node, const proto::job::Progress& progress) {
  if (progress.segment() == segment_) {
    if (replicas_.contains(node) || exempt_nodes_.erase(node) > 0) replicas_[node] = progress;
    if (node == GetOwner(*placement_, segment_)) renewal_ = progress.renewal();
  } else if (progress.segment() == previous_segment_ &&
             node == GetOwner(*placement_, progress.segment())) {
    previous_owner_ = progress;
  }
}

void LagRule::ExemptJoiner(uint32_t node) {
  const auto entry = replicas_.find(node);
  if (entry == replicas_.end() || entry->second) return;
  replicas_.erase(entry);
  exempt_nodes_.insert(node);
}

bool LagRule::AllowsLimit(uint32_t node, uint32_t pass, uint32_t stripe_index,
                          uint32_t sub_epoch_limit) const {
  const auto entry = replicas_.find(node);
  return entry != replicas_.end() && entry->second &&
         CountFinishedSubEpochs(*entry->second, pass, stripe_index, grid_) + 1 >= sub_epoch_limit;
}

bool LagRule::RenewLease(TimePoint now, const proto::job::Progress& own_progress) {
  const auto has_echoed = [this](const auto& entry) {
    return entry.second && entry.second->renewal() == renewal_;
  };
  if (requested_lease_ && std::ranges::all_of(replicas_, has_echoed)) {
    lease_ = std::exchange(requested_lease_, std::nullopt);
  }
  is_lease_expired_ = !lease_ || now - lease_->start_time > kOwnerLeaseDuration;
  if (requested_lease_) return false;
  if (lease_ && (now - lease_->start_time < kOwnerLeaseDuration / 4 ||
                 (lease_->progress.pass() == own_progress.pass() &&
                  std::ranges::equal(lease_->progress.finished_sub_epochs(),
                                     own_progress.finished_sub_epochs())))) {
    return false;
  }
  requested_lease_ = {now, own_progress};
  ++renewal_;
  return true;
}

bool LagRule::HasAllReports() const {
  return std::ranges::all_of(replicas_, [](const auto& entry) { return entry.second.has_value(); });
}

uint32_t LagRule::GetLimit(uint32_t pass, uint32_t stripe_index) const {
  uint32_t limit = grid_.size;
  for (const auto& [node, progress] : replicas_) {
    limit = std::min(
        limit, progress ? CountFinishedSubEpochs(*progress, pass, stripe_index, grid_) + 1 : 0);
  }
  if (is_lease_expired_ && HasStandbys()) {
    if (!lease_ || lease_->progress.pass() != pass) return 0;
    limit = std::min(limit, CountFinishedSubEpochs(lease_->progress, pass, stripe_index, grid_) +
                                kMaxUnleasedSubEpochs);
  }
  if (previous_segment_ != segment_) {
    const uint32_t last_stripe = grid_.GetStripeCount(previous_segment_) - 1;
    limit = std::min(limit, CountFinishedSubEpochs(previous_owner_, pass, last_stripe, grid_) + 1 +
                                stripe_index);
  }
  return limit;
}

}  // namespace dsgd
