// What the solvers of both sides share. Highway includes this file once per target.
#if defined(DSGD_MODEL_SOLVER_BASE_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_SOLVER_BASE_INL_H_
#undef DSGD_MODEL_SOLVER_BASE_INL_H_
#else
#define DSGD_MODEL_SOLVER_BASE_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "model/kernel/row_shape-inl.h"
#include "model/kernel/run_reader.h"
#include "model/kernel/solver.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

HWY_INLINE FloatGroup BroadcastGroup(float value) {
  return {BroadcastLanes(value), BroadcastLanes(value)};
}

HWY_INLINE FloatGroup MultiplyGroups(const FloatGroup& left, const FloatGroup& right) {
  return {MultiplyLanes(left.even, right.even), MultiplyLanes(left.odd, right.odd)};
}

// Adds scale * addend to `sums`, with one rounding.
HWY_INLINE void AddScaledGroup(float scale, const FloatGroup& addend, FloatGroup& sums) {
  sums = {MultiplyAdd(BroadcastLanes(scale), addend.even, sums.even),
          MultiplyAdd(BroadcastLanes(scale), addend.odd, sums.odd)};
}

// Returns the step, along a direction that adds `gain` to the score, to the minimum of the weighted
// error and the penalty.
HWY_INLINE float ComputeStep(float residual, float weight, float gain) {
  return residual * (weight / (1 + weight * gain));
}

// Finishes kLaneCount sums at once, each with the bits of SquareSum::Finish.
class SumBatch {
 public:
  HWY_INLINE void SetSum(size_t slot, const SquareSum& sum) {
    parts_[slot] = SumParts(AddLanes(sum.sums.even, sum.sums.odd));
  }

  HWY_INLINE void FinishSums(float (&sums)[kLaneCount]) const {
    DSGD_UNROLL for (size_t first = 0; first < kLaneCount; first += kPartLanes) {
      hn::StoreU(AddHalves<1>(parts_ + first), FloatTag(), sums + first);
    }
  }

 private:
  // Returns the partial sums of every kStride-th vector, interleaved.
  template <size_t kStride>
  HWY_INLINE static hn::Vec<FloatTag> AddHalves(const hn::Vec<FloatTag>* vectors) {
    if constexpr (kStride == kPartLanes) {
      return *vectors;
    } else {
      const auto even = AddHalves<2 * kStride>(vectors);
      const auto odd = AddHalves<2 * kStride>(vectors + kStride);
      return hn::Add(hn::InterleaveWholeLower(FloatTag(), even, odd),
                     hn::InterleaveWholeUpper(FloatTag(), even, odd));
    }
  }

  hn::Vec<FloatTag> parts_[kLaneCount]{};
};

inline size_t CountChunks(std::span<const BlockEntry> ratings) {
  return (ratings.size() + kChunkSize - 1) / kChunkSize;
}

inline std::span<const BlockEntry> GetPart(std::span<const BlockEntry> ratings, size_t first,
                                           size_t max_size) {
  return ratings.subspan(first, std::min(ratings.size() - first, max_size));
}

// The constants of one block. kPaddedRank is 0 if the rank is known only at run time.
template <uint32_t kPaddedRank>
class SolverBlock {
 public:
  using Vector = RowShape<kPaddedRank>::FloatGroups;

  HWY_INLINE SolverBlock(const SolverParameters& parameters, std::span<const BlockEntry> block,
                         std::byte* user_rows)
      : shape_{parameters.rank},
        last_entry_(&block.back()),
        user_rows_(user_rows),
        value_offset_(parameters.value_offset),
        value_multiplier_(parameters.value_multiplier) {
    DSGD_FOR_EACH_GROUP penalties_[index] = LoadFloatGroup(parameters.penalties.data(), index);
  }

  HWY_INLINE std::byte* GetUserRow(const BlockEntry& rating) const {
    return user_rows_ + size_t{rating.GetUser()} * shape_.GetLayout().row_bytes;
  }

  // Returns the user row to prefetch at `rating`, an entry of the block. It may be invalid.
  HWY_INLINE const std::byte* AdvanceLookahead(const BlockEntry& rating) const {
    const size_t remaining_count = last_entry_ - &rating;
    const BlockEntry* const entry = &rating + std::min(kL2Lookahead, remaining_count);
    shape_.PrefetchRowToL2(GetUserRow(*entry));
    if (remaining_count % kTranslationBurstSize == 0) [[unlikely]] {
      PrefetchTranslations(GetPart({entry, last_entry_ + 1}, 0, kTranslationBurstSize));
    }
    return GetUserRow(*(&rating + std::min(kL1Lookahead, remaining_count)));
  }

  // Prefetches what AdvanceLookahead does not cover when it starts at the first of `ratings`.
  HWY_INLINE void PrefetchFirstUsers(std::span<const BlockEntry> ratings) const {
    PrefetchTranslations(GetPart(ratings, 0, kL2Lookahead + kTranslationBurstSize));
    for (const BlockEntry& rating : GetPart(ratings, 0, kL1Lookahead)) {
      PrefetchRow(GetUserRow(rating));
    }
  }

  // Other threads may be reading the rows of the side that is not solved.
  HWY_INLINE void PrefetchRow(const std::byte* row) const {
    shape_.template PrefetchRow</*kIsForWriting=*/false>(row);
  }

  HWY_INLINE float GetWeight(float value) const {
    return (std::abs(value) - value_offset_) * value_multiplier_;
  }

  HWY_INLINE const Vector& GetPenalties() const { return penalties_; }

  // Returns the ratio of the row's factors to its widened groups. It is a power of two, so a sum of
  // products has the same bits whether its terms or the result are multiplied by it.
  HWY_INLINE float GetFactorScale(const std::byte* row) const {
    return shape_.GetLayout().GetState(row).GetQuantum() * (1 / kWideningFactor);
  }

  HWY_INLINE void LoadFactors(const std::byte* row, Vector& factors) const {
    const FloatGroup scale = BroadcastGroup(GetFactorScale(row));
    DSGD_FOR_EACH_GROUP factors[index] = MultiplyGroups(WidenGroup(LoadGroup(row, index)), scale);
  }

  HWY_INLINE void InvertPenalties(float addend, Vector& inverses) const {
    const auto invert = [addend](const Lanes& penalties) HWY_ATTR {
      return DivideLanes(BroadcastLanes(1), AddLanes(penalties, BroadcastLanes(addend)));
    };
    DSGD_FOR_EACH_GROUP {
      inverses[index] = {invert(penalties_[index].even), invert(penalties_[index].odd)};
    }
  }

 private:
  // In entries.
  static constexpr size_t kL1Lookahead = 16;
  static constexpr size_t kL2Lookahead = 48;
  static constexpr size_t kTranslationBurstSize = 128;

  // Loads the TLB. A prefetch that misses it does not retire before its page walk ends, so only the
  // walks of a burst overlap. A jump entry prefetches an invalid address, which has no effect.
  HWY_INLINE void PrefetchTranslations(std::span<const BlockEntry> entries) const {
#pragma GCC unroll 8
    for (const BlockEntry& entry : entries) {
      __builtin_prefetch(GetUserRow(entry), /*rw=*/0, /*locality=*/2);
    }
  }

  Vector penalties_;
  const RowShape<kPaddedRank> shape_;
  const BlockEntry* const last_entry_;
  std::byte* const user_rows_;
  const float value_offset_;
  const float value_multiplier_;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
