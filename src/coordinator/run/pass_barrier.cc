#include "coordinator/run/pass_barrier.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "protocol/relay_tree.h"

namespace dsgd {

void PassBarrier::AddReport(const Placement& placement, const std::string& node_name,
                            proto::job::PassReport report, Buffer statistics) {
  const uint32_t segment = report.segment();
  if (report.generation() != placement.generation() || report.digests().empty() ||
      std::cmp_greater_equal(segment, placement.segments_size())) {
    return;
  }
  auto nodes = ListActiveNodes(placement, segment);
  const auto node = std::ranges::find_if(
      nodes, [&](uint32_t index) { return GetNode(placement, index).name() == node_name; });
  if (node == nodes.end()) return;
  if (generation_ != placement.generation()) *this = {};
  generation_ = placement.generation();
  if (!report.stripes().empty() && report.pass() >= result_pass_) {
    if (std::exchange(result_pass_, report.pass()) < report.pass()) results_.clear();
    results_[segment] = {report, std::move(statistics)};
  }
  proto::job::PassReport& latest = reports_[{segment, *node}];
  if (report.pass() < latest.pass()) return;
  latest.set_pass(report.pass());
  latest.mutable_digests()->Swap(report.mutable_digests());
}

std::optional<uint64_t> PassBarrier::FindDigest(const Placement& placement, uint32_t segment,
                                                uint32_t node, uint32_t pass) const {
  const auto entry = reports_.find({segment, node});
  if (generation_ != placement.generation() || entry == reports_.end()) return std::nullopt;
  const proto::job::PassReport& report = entry->second;
  if (report.pass() < pass || std::cmp_greater_equal(report.pass() - pass, report.digests_size()))
    return std::nullopt;
  return report.digests().rbegin()[report.pass() - pass];
}

std::vector<uint32_t> PassBarrier::ListLateNodes(const Placement& placement, uint32_t pass) const {
  std::set<uint32_t> nodes;
  for (uint32_t segment = 0; std::cmp_less(segment, placement.segments_size()); ++segment) {
    for (const uint32_t node : ListActiveNodes(placement, segment)) {
      if (!FindDigest(placement, segment, node, pass)) nodes.insert(node);
    }
  }
  return {nodes.begin(), nodes.end()};
}

std::string PassBarrier::DescribeMismatch(const Placement& placement, uint32_t pass,
                                          std::span<const uint64_t> digests) const {
  for (uint32_t segment = 0; segment < digests.size(); ++segment) {
    std::string other_name = "a former member";
    std::string differing_name;
    for (const uint32_t node : ListActiveNodes(placement, segment)) {
      if (const std::optional<uint64_t> digest = FindDigest(placement, segment, node, pass))
        (digest == digests[segment] ? other_name : differing_name) =
            GetNode(placement, node).name();
    }
    if (differing_name.empty()) continue;
    return fmt::format("the replicas of segment {} on {} and {} differ after pass {}", segment,
                       other_name, differing_name, pass);
  }
  return "";
}

std::optional<PassOutcome> PassBarrier::GetOutcome(const Placement& placement,
                                                   uint32_t pass) const {
  if (generation_ != placement.generation() || result_pass_ != pass ||
      std::cmp_less(results_.size(), placement.segments_size())) {
    return std::nullopt;
  }
  PassOutcome outcome;
  proto::run::EpochRecord& record = outcome.record;
  record.set_generation(placement.generation());
  for (const auto& [segment, result] : results_) {
    outcome.digests.push_back(*result.report.digests().rbegin());
    record.add_first_stripes(record.stripes_size());
    record.mutable_stripes()->MergeFrom(result.report.stripes());
    if (IsRelayRoot(segment)) outcome.statistics.push_back(result.statistics);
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
