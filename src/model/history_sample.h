// Shows whether the ids of two inputs mean the same. An id's history is the set of ids that it has
// pairs with. A history that reappears under another id is evidence of renamed or exchanged ids,
// unless a new id has replaced an expired one (journal/bugs/gate/gate-few-replaced-ids.md).
//
// Versions store the samples, so the hashes must never change.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/id.h"

namespace dsgd {

// A sample consists of this many of the smallest keys.
inline constexpr size_t kHistorySampleSize = 512;

// It does not depend on the job's seed.
inline uint64_t ComputeHistoryIdHash(const IdView& id) {
  return id.ComputeHash(0x8f3a61c5d2b7e049);
}

// A MinHash of one history. Two with the Jaccard similarity J are equal with probability J^5.
class HistorySketch {
 public:
  static constexpr size_t kHashCount = 5;

  // `id_hash` is the low half of ComputeHistoryIdHash, here and below.
  void AddPair(uint32_t id_hash) {
    for (size_t index = 0; index < kMultipliers.size(); ++index)
      extremes_[index] = std::max(extremes_[index], id_hash * kMultipliers[index]);
    ++pair_count_;
  }

  // Returns the key of the history and its owner, or nothing if the history is too short. The
  // chance of a small key grows with the pair count, and does not depend on the owner.
  std::optional<uint64_t> ComputeSampleKey(uint32_t id_hash) const;

 private:
  static constexpr std::array<uint32_t, kHashCount> kMultipliers = {
      0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f, 0x165667b1};

  std::array<uint32_t, kMultipliers.size()> extremes_{};
  uint64_t pair_count_ = 0;
};

// Returns Base64 text, with 24 bits of the history and 8 of its owner for each key.
std::string EncodeHistorySample(std::span<const uint64_t> keys);

// Of the histories that occur exactly once in each of two samples.
struct HistoryMatches {
  // All are false if the inputs have too few distinct histories in common. `expired_share` is of
  // the previous input's rows, and `later_share` of the current input's rows.
  bool ShowsChangedIds(double expired_share, double later_share) const;
  bool ShowsUnchangedIds() const;
  // Allows only one standard deviation of `chance_moved_count`, so it needs independent evidence.
  // It is false if chance can explain all of `count`, as with disjoint windows.
  bool SuggestsChangedIds() const;

  double sample_size = 0;  // The upper bound of `count`.
  uint32_t count = 0;
  uint32_t moved_count = 0;       // Those that have another owner.
  double chance_moved_count = 0;  // The estimate of moved_count for unchanged ids.
};

// A malformed sample counts as empty.
HistoryMatches MatchHistories(std::string_view previous_sample, std::string_view sample);

}  // namespace dsgd
