// Divides the splits of the input among the workers.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "ingest/cache/cache_planner.h"
#include "ingest/ingest.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {

using proto::ingest::Assignment;
using proto::ingest::SplitRequest;

// Runs on worker 0. It deals out two splits per thread at once, largest first, and the others on
// request, so that all workers finish together whatever else they have to do. It keeps nothing from
// one generation to the next: the workers report the splits that they hold.
//
// With a cache, it first waits for the workers' offers, and leaves out the splits that those cover.
// Each source goes to a worker that has its rows, and is lost if none has. Split i of the
// partitions of the lost source s is read for its users, under the index i + (s + 1) * split count.
class SplitDispatcher {
 public:
  // Encoded Assignments with their workers. Equal ones share a buffer.
  using Replies = std::vector<std::pair<uint32_t, Buffer>>;

  // Lists the input. Throws kInvalidInput if the fingerprint is not spec.expected_fingerprint.
  SplitDispatcher(const IngestSpec& spec, uint32_t thread_count);
  // Continues with the listing of an earlier dispatcher, which is an assignment with `all_splits`.
  SplitDispatcher(const IngestSpec& spec, uint32_t thread_count, Assignment listing);

  // `replacements` are as in IngestSpec, and `requests` are those of their generation since the
  // last call. Throws kCorruption.
  Replies DispatchSplits(std::span<const uint32_t> replacements,
                         std::span<const SplitRequest> requests);

 private:
  void CreatePlan();
  void AssignSources(std::span<Assignment> assignments);
  void ListUnassignedSplits();
  void DealFirstSplits(Replies& replies);
  void MoveNextSplit(Assignment& assignment);

  std::vector<uint32_t> speeds_;  // By worker.
  uint32_t thread_count_;
  IngestSpec spec_;
  Assignment common_;                        // Without splits and the plan.
  std::vector<ListedPartition> partitions_;  // Empty without a cache.
  CachePlanner planner_;
  std::optional<CachePlan> plan_;  // Until it is set, the splits refer to partitions_.
  google::protobuf::RepeatedPtrField<Assignment::Split> splits_;

  std::optional<uint32_t> generation_;
  std::set<uint32_t> unreported_workers_;
  std::set<uint32_t> held_splits_;
  std::set<uint32_t> served_sources_;
  std::set<uint32_t> lost_sources_;
  std::set<uint32_t> unassigned_splits_;
  bool is_dealt_ = false;
  bool is_finished_ = false;
};

}  // namespace dsgd::shuffle
