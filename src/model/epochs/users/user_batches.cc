#include "model/epochs/users/user_batches.h"

#include <algorithm>
#include <bit>
#include <type_traits>

#include "base/simd_targets.h"
#include "model/epochs/users/item_table.h"
#include "model/epochs/users/user_rows.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/users/user_batches.cc"
#include <hwy/foreach_target.h>

#include "model/kernel/row_shape-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

template <uint32_t kPaddedRank, bool kIsCompact>
class BatchSolver {
 public:
  BatchSolver(const SolverParameters& parameters, const UserBatches& batches,
              const std::byte* table, std::byte* user_rows)
      : shape_{parameters.rank},
        parameters_(parameters),
        batches_(batches),
        plays_(batches.plays.data()),
        table_(table),
        user_rows_(user_rows) {}

  HWY_NOINLINE void SolveBatches() {
    const std::span<const uint32_t> users = batches_.users;
    if (users.empty()) return;
    const uint32_t* const first_plays = batches_.first_plays.data();
    const size_t step_count = batches_.first_plays.size() - 1;
    // The last users have the fewest plays, so their rows are requested long before their turn.
    const size_t users_per_step = users.size() * kUserBatchSize / first_plays[step_count] + 2;
    size_t loaded_count = 0;
    for (size_t step = 0; step <= step_count; ++step) {
      for (uint32_t slots = batches_.free_slots[step]; slots != 0; slots &= slots - 1) {
        const size_t slot = std::countr_zero(slots);
        if (step > 0) StoreUser(slot);
        if (loaded_count < users.size()) LoadUser(slot, users[loaded_count++]);
      }
      if (step == step_count) break;
      PrefetchUsers(std::min(kUserBatchSize + (step + 1) * users_per_step, users.size()));
      PrefetchItems(first_plays[step]);
      StepUsers(first_plays[step], first_plays[step + 1] - first_plays[step]);
    }
  }

 private:
  using Floats = hn::Vec<FloatTag>;
  using WordTag = hn::RebindToUnsigned<FloatTag>;
  using Words = hn::Vec<WordTag>;

  static constexpr size_t kPrefetchDistance = 64;
  static constexpr size_t kPrefetchBurstSize = 128;
  static_assert(kPrefetchDistance + kPrefetchBurstSize <= kPlayPaddingCount);
  // A direction is 256 times the factors over their scale.
  static constexpr float kCoefficientScale = kFixedPointOne / 256;

  HWY_INLINE size_t GetPaddedRank() const { return shape_.GetLayout().padded_rank; }
  HWY_INLINE std::byte* GetUserRow(uint32_t user) const {
    return user_rows_ + user * shape_.GetLayout().row_bytes;
  }
  HWY_INLINE const std::byte* GetItemRow(const QueuedPlay& play) const {
    return table_ + play.GetItemReference() * kItemReferenceBytes;
  }
  HWY_INLINE std::byte* GetFactors(size_t slot) {
    return factors_ + slot * GetPaddedRank() * sizeof(int16_t);
  }

  HWY_INLINE void LoadUser(size_t slot, uint32_t user) {
    const std::byte* const row = rows_[slot] = GetUserRow(user);
    DSGD_FOR_EACH_GROUP StoreGroup(LoadGroup(row, index), GetFactors(slot), index);
    const auto state = std::bit_cast<SolvedUserState>(shape_.GetLayout().GetState(row));
    excess_errors_[slot] = state.excess_error;
    packed_scalars_[slot] = state.packed_scalars;
    squared_norms_[slot] = state.squared_norm;
  }

  HWY_INLINE void StoreUser(size_t slot) {
    std::byte* const row = rows_[slot];
    DSGD_FOR_EACH_GROUP StoreGroup(LoadGroup(GetFactors(slot), index), row, index);
    auto state = std::bit_cast<SolvedUserState>(shape_.GetLayout().GetState(row));
    state = {excess_errors_[slot], packed_scalars_[slot], state.value_sum, squared_norms_[slot]};
    shape_.GetLayout().GetState(row) = std::bit_cast<RowState>(state);
  }

  // The CPU would drop most prefetches of many rows at once.
  HWY_INLINE void PrefetchUsers(size_t end) {
    for (; prefetched_user_count_ < end; ++prefetched_user_count_) {
      shape_.PrefetchRowToL2(GetUserRow(batches_.users[prefetched_user_count_]));
    }
  }

  // A prefetch that misses the TLB does not retire before its page walk ends, so only the walks of
  // a burst overlap.
  HWY_INLINE void PrefetchItems(size_t play) {
    if (prefetched_play_count_ > play + kPrefetchDistance) return;
    for (const QueuedPlay& next : std::span(plays_ + prefetched_play_count_, kPrefetchBurstSize)) {
      const std::byte* const row = GetItemRow(next);
      DSGD_UNROLL for (size_t offset = 0;
                       offset < GetItemTableRowBytes(GetPaddedRank(), kIsCompact);
                       offset += kCacheLineBytes) {
        __builtin_prefetch(row + offset);
      }
    }
    prefetched_play_count_ += kPrefetchBurstSize;
  }

  // The lanes of a table's row.
  using ItemLane = std::conditional_t<kIsCompact, int16_t, int8_t>;

  // Returns the lanes of `item` from `first` on, with ones in place of the header.
  HWY_INLINE static auto LoadItemLanes(const std::byte* item, size_t first) {
    const hn::Rebind<ItemLane, FactorTag> tag;
    const auto lanes = hn::LoadU(tag, reinterpret_cast<const ItemLane*>(item) + first);
    return first < kGroupSize ? hn::Or(lanes, hn::Set(tag, 1)) : lanes;
  }

  // Returns a group's levels, either as they are or in the highest bits of each lane.
  template <bool kIsDirection>
  HWY_INLINE static Group LoadLevels(const std::byte* item, size_t index) {
    const auto load = [&](size_t first) HWY_ATTR {
      if constexpr (kIsCompact) {
        const auto nibble = static_cast<int>(index % kGroupsPerCompactLine);
        const auto words = LoadItemLanes(item, index / kGroupsPerCompactLine * kGroupSize + first);
        const auto shifted = hn::ShiftLeftSame(words, 12 - 4 * nibble);
        if (!kIsDirection) return hn::ShiftRight<12>(shifted);
        return nibble == 0 ? shifted : hn::And(shifted, hn::Set(FactorTag(), -0x1000));
      } else {
        const auto levels =
            hn::PromoteTo(FactorTag(), LoadItemLanes(item, index * kGroupSize + first));
        return kIsDirection ? hn::ShiftLeft<8>(levels) : levels;
      }
    };
    DSGD_RETURN_GROUP(load(part * 2 * kPartLanes));
  }

  HWY_INLINE static uint32_t LoadHeader(const std::byte* item) {
    const hn::CappedTag<ItemLane, kGroupSize> tag;
    const auto* const lanes = reinterpret_cast<const ItemLane*>(item);
    uint64_t header = 0;
    DSGD_UNROLL for (size_t first = 0; first < kGroupSize; first += hn::MaxLanes(tag)) {
      header |= hn::BitsFromMask(tag, hn::TestBit(hn::LoadU(tag, lanes + first), hn::Set(tag, 1)))
                << first;
    }
    return static_cast<uint32_t>(header);
  }

  // Takes the next step of the first `user_count` slots.
  HWY_INLINE void StepUsers(size_t first_play, size_t user_count) {
    const QueuedPlay* const plays = plays_ + first_play;
    for (size_t slot = 0; slot < user_count; ++slot) {
      const std::byte* const item = GetItemRow(plays[slot]);
      ProductAccumulator products;
      DSGD_FOR_EACH_GROUP products.Add(LoadGroup(GetFactors(slot), index),
                                       LoadLevels<false>(item, index));
      product_sums_[slot] = products.Finish();
      headers_[slot] = LoadHeader(item);
    }
    uint64_t rescaled_slots = 0;
    for (size_t first = 0; first < user_count; first += kPartLanes) {
      const auto is_active = hn::FirstN(FloatTag(), user_count - first);
      const auto* const words = reinterpret_cast<const uint32_t*>(plays + first);
      const Words low_words = hn::ConcatEven(WordTag(), hn::LoadU(WordTag(), words + kPartLanes),
                                             hn::LoadU(WordTag(), words));
      const Floats values =
          hn::BitCast(FloatTag(), low_words & hn::Set(WordTag(), -kBucketUserCount));
      rescaled_slots |= ComputeCoefficients(first, is_active, values) << first;
    }
    for (; rescaled_slots != 0; rescaled_slots &= rescaled_slots - 1) {
      RescaleUser(std::countr_zero(rescaled_slots));
    }
    for (size_t slot = 0; slot < user_count; ++slot) {
      const std::byte* const item = GetItemRow(plays[slot]);
      std::byte* const user = GetFactors(slot);
      const Group coefficient = BroadcastCoefficient(coefficients_[slot]);
      // All loads precede the stores, so that a compact row is loaded once.
      typename RowShape<kPaddedRank>::Groups steps;
      DSGD_FOR_EACH_GROUP steps[index] = MultiplyGroups(LoadLevels<true>(item, index), coefficient);
      DSGD_FOR_EACH_GROUP StoreGroup(AddGroups(LoadGroup(user, index), steps[index]), user, index);
    }
  }

  // Returns the bits of RowState::GetQuantum.
  HWY_INLINE static Words GetQuantumBits(Words packed_scalars) {
    return hn::ShiftRight<1>(packed_scalars + hn::Set(WordTag(), RowState::kQuantumAddend)) &
           hn::Set(WordTag(), RowState::kExponentMask);
  }

  // Updates the states of the slots from `first` on, and sets their coefficients_ and shifts_.
  // Returns the mask of those whose range has grown.
  HWY_INLINE uint64_t ComputeCoefficients(size_t first, hn::Mask<FloatTag> is_active,
                                          Floats values) {
    const auto set = [](float value) HWY_ATTR { return hn::Set(FloatTag(), value); };
    const auto to_floats = [](Words bits) HWY_ATTR { return hn::BitCast(FloatTag(), bits); };
    const auto add_to = [first](float* sums, Floats addend) HWY_ATTR {
      const Floats result = hn::Load(FloatTag(), sums + first) + addend;
      hn::Store(result, FloatTag(), sums + first);
      return result;
    };
    const Words upper_half = hn::Set(WordTag(), RowState::kUpperHalf);
    const Words headers = hn::Load(WordTag(), headers_ + first);
    const Words scalars = hn::Load(WordTag(), packed_scalars_ + first);
    const Words old_quantum = GetQuantumBits(scalars);

    // An inactive slot takes a step of weight 0 towards a row of zeros.
    const Floats scale =
        hn::IfThenElseZero(is_active, to_floats(hn::ShiftRight<1>(headers & upper_half)));
    const Floats weight =
        hn::IfThenElseZero(is_active, (hn::Abs(values) - set(parameters_.value_offset)) *
                                          set(parameters_.value_multiplier));
    const auto half_mean_square = hn::ShiftRight<kItemSquareShift>(hn::AndNot(upper_half, headers));
    const Floats gain = hn::ConvertTo(FloatTag(), hn::BitCast(PairTag(), half_mean_square)) *
                        set(static_cast<float>(2 * GetPaddedRank())) * (scale * scale);
    const Floats step_weight =
        weight * (set(parameters_.learning_rate) * to_floats(hn::ShiftLeft<16>(scalars)));
    const Floats step_size = step_weight / (set(1) + step_weight * gain);

    const Floats score = hn::ConvertTo(FloatTag(), SumEachVector(product_sums_ + first)) *
                         (scale * to_floats(old_quantum) * set(kIsCompact ? kCompactLevelUnit : 1));
    const Floats residual = hn::IfThenZeroElse(values < set(0), set(1)) - score;
    const Floats step = residual * step_size;
    add_to(excess_errors_, weight * (residual * residual - set(1)));
    const Floats squared_norm = add_to(squared_norms_, step * (score + score + step * gain));

    // The range must exceed the new norm, and the coefficient must fit 16 bits. Positive floats
    // have the order of their bits.
    const Floats coefficient = step * (scale * set(kCoefficientScale));
    const auto required_bound =
        hn::Max(hn::BitCast(PairTag(), squared_norm),
                hn::BitCast(PairTag(), coefficient * coefficient * set(1 + 0x1p-8F)));
    const Words candidate =
        hn::BitwiseIfThenElse(upper_half, hn::BitCast(WordTag(), required_bound), scalars);
    const Words new_scalars = hn::BitCast(
        WordTag(), hn::Max(hn::BitCast(PairTag(), scalars), hn::BitCast(PairTag(), candidate)));
    hn::Store(new_scalars, WordTag(), packed_scalars_ + first);
    const Words quantum = GetQuantumBits(new_scalars);
    hn::Store(hn::ShiftRight<23>(quantum - old_quantum), WordTag(), shifts_ + first);

    const Floats inverse_quantum =
        to_floats(hn::Set(WordTag(), RowState::kInverseMinuend) - quantum);
    const Words rounded =
        hn::BitCast(WordTag(), coefficient * inverse_quantum + set(kRoundingAddend));
    hn::Store(hn::BitwiseIfThenElse(upper_half, hn::ShiftLeft<16>(rounded), rounded), WordTag(),
              coefficients_ + first);
    return hn::BitsFromMask(WordTag(), quantum != old_quantum);
  }

  // Divides the factors by 2^shifts_[slot], and rounds them.
  HWY_INLINE void RescaleUser(size_t slot) {
    const Group multiplier =
        BroadcastCoefficient((0x8000U >> std::min(shifts_[slot], 16U)) * 0x10001);
    std::byte* const user = GetFactors(slot);
    DSGD_FOR_EACH_GROUP StoreGroup(MultiplyGroups(LoadGroup(user, index), multiplier), user, index);
  }

  // By slot.
  HWY_ALIGN std::byte factors_[kUserBatchSize * sizeof(typename RowShape<kPaddedRank>::Groups)];
  ProductSums product_sums_[kUserBatchSize]{};
  HWY_ALIGN float excess_errors_[kUserBatchSize]{};
  HWY_ALIGN uint32_t packed_scalars_[kUserBatchSize]{};
  HWY_ALIGN float squared_norms_[kUserBatchSize]{};
  HWY_ALIGN uint32_t headers_[kUserBatchSize]{};
  HWY_ALIGN uint32_t shifts_[kUserBatchSize]{};
  HWY_ALIGN Coefficient coefficients_[kUserBatchSize]{};

  std::byte* rows_[kUserBatchSize]{};

  const RowShape<kPaddedRank> shape_;
  const SolverParameters& parameters_;
  const UserBatches& batches_;
  const QueuedPlay* const plays_;
  const std::byte* const table_;
  std::byte* const user_rows_;
  size_t prefetched_play_count_ = 0;
  size_t prefetched_user_count_ = kUserBatchSize;
};

void SolveUserBatchesOnTarget(const SolverParameters& parameters, const UserBatches& batches,
                              const std::byte* table, std::byte* user_rows) {
  VisitPaddedRank(parameters.rank, [&]<uint32_t kPaddedRank>() HWY_ATTR {
    if (HasCompactItems(parameters)) {
      BatchSolver<kPaddedRank, true>(parameters, batches, table, user_rows).SolveBatches();
    } else {
      BatchSolver<kPaddedRank, false>(parameters, batches, table, user_rows).SolveBatches();
    }
  });
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(SolveUserBatchesOnTarget);

void SolveUserBatches(const SolverParameters& parameters, const UserBatches& batches,
                      const std::byte* table, std::byte* user_rows) {
  HWY_DYNAMIC_DISPATCH(SolveUserBatchesOnTarget)(parameters, batches, table, user_rows);
}

}  // namespace dsgd
#endif
