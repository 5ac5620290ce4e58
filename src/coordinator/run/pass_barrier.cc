#include "coordinator/run/pass_barrier.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/relay_tree.h"

namespace dsgd {

void PassBarrier::AddReport(const Placement& placement, const std::string& node_name,
                            proto::job::PassReport report, Buffer statistics) {
  const std::pair position(report.generation(), report.pass());
  if (report.generation() != placement.generation() || position < generation_and_pass_ ||
      std::cmp_greater_equal(report.segment(), placement.segments_size())) {
    return;
  }
  if (position > generation_and_pass_) {
    generation_and_pass_ = position;
    entries_.clear();
    expected_count_ = 0;
    for (int segment = 0; segment < placement.segments_size(); ++segment) {
      expected_count_ += std::ranges::distance(ListActiveNodes(placement, segment));
    }
  }
  for (const uint32_t node : ListActiveNodes(placement, report.segment())) {
    if (GetNode(placement, node).name() != node_name) continue;
    const std::pair key(report.segment(), node);
    entries_[key] = {std::move(report), std::move(statistics)};
    return;
  }
}

std::optional<PassOutcome> PassBarrier::GetOutcome(const Placement& placement,
                                                   uint32_t pass) const {
  if (generation_and_pass_ != std::pair(placement.generation(), pass) ||
      entries_.size() < expected_count_) {
    return std::nullopt;
  }
  PassOutcome outcome;
  proto::run::EpochRecord& record = outcome.record;
  record.set_generation(placement.generation());
  record.set_agreeing_replica_count(UINT32_MAX);
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    const uint32_t owner = GetOwner(placement, segment);
    const Entry& owner_entry = entries_.at({segment, owner});
    uint32_t replica_count = 0;
    for (const uint32_t node : ListActiveNodes(placement, segment)) {
      ++replica_count;
      if (entries_.at({segment, node}).report.digest() == owner_entry.report.digest()) continue;
      outcome.mismatch =
          fmt::format("the replicas of segment {} on {} and {} differ after pass {}", segment,
                      GetNode(placement, owner).name(), GetNode(placement, node).name(), pass);
    }
    record.set_agreeing_replica_count(std::min(record.agreeing_replica_count(), replica_count));
    record.add_first_stripes(record.stripes_size());
    record.mutable_stripes()->MergeFrom(owner_entry.report.stripes());
    if (IsRelayRoot(segment)) outcome.statistics.push_back(owner_entry.statistics);
  }
  record.add_first_stripes(record.stripes_size());
  if (std::ranges::any_of(record.stripes(), &proto::job::StripeEntry::visits_size)) {
    for (uint32_t node = 0; std::cmp_less(node, placement.nodes_size()); ++node) {
      (*record.mutable_node_names())[node] = GetNode(placement, node).name();
    }
  } else {
    record.clear_first_stripes();
  }
  for (const auto& entry : record.stripes()) {
    for (const auto& span : entry.owners()) {
      (*record.mutable_node_names())[span.node()] = GetNode(placement, span.node()).name();
    }
  }
  return outcome;
}

}  // namespace dsgd
