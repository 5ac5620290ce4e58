// Divides the splits of the input among the workers.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "ingest/ingest.h"
#include "ingest/shuffle/shuffle.pb.h"

namespace dsgd::shuffle {

using proto::ingest::Assignment;
using proto::ingest::SplitRequest;

// Runs on worker 0. It deals out two splits per thread at once, largest first, and the others on
// request, so that all workers finish together whatever else they have to do. It keeps nothing from
// one generation to the next: the workers report the splits that they hold.
class SplitDispatcher {
 public:
  using Replies = std::vector<std::pair<uint32_t, Assignment>>;  // With their workers.

  // Lists the input. Throws kInvalidInput if the fingerprint is not spec.expected_fingerprint.
  SplitDispatcher(const IngestSpec& spec, uint32_t thread_count);
  // Continues with the listing of an earlier dispatcher, which is an assignment with `all_splits`.
  SplitDispatcher(const IngestSpec& spec, uint32_t thread_count, Assignment listing);

  // `requests` are those of `generation` since the last call. Throws kCorruption.
  Replies DispatchSplits(uint32_t generation, std::span<const SplitRequest> requests);

 private:
  void DealFirstSplits(Replies& replies);
  void MoveNextSplit(Assignment& assignment);

  std::vector<uint32_t> speeds_;  // By worker.
  uint32_t thread_count_;
  Assignment common_;  // Without splits.
  google::protobuf::RepeatedPtrField<Assignment::Split> splits_;

  std::optional<uint32_t> generation_;
  std::set<uint32_t> unreported_workers_;
  std::set<uint32_t> unassigned_splits_;
  bool is_finished_ = false;
};

}  // namespace dsgd::shuffle
