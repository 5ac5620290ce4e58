// The errors of a window of ratings, and the prefetching of its rows. Highway includes this file
// once per target.
#if defined(DSGD_MODEL_WINDOW_ERRORS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef DSGD_MODEL_WINDOW_ERRORS_INL_H_
#undef DSGD_MODEL_WINDOW_ERRORS_INL_H_
#else
#define DSGD_MODEL_WINDOW_ERRORS_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>

#include "model/blocks/weighted_value.h"
#include "model/kernel/kernel.h"
#include "model/kernel/row_shape-inl.h"
#include "model/kernel/step_sizes-inl.h"
#include "model/kernel/window_reader-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {

inline constexpr size_t kWindowParts = kWindowSize / kPartLanes;

// By rating. Past the window's size, the errors are 0.
struct alignas(kCacheLineBytes) WindowErrors {
  float errors[kWindowSize];
  RowState user_states[kWindowSize];
  RowState item_states[kWindowSize];
  // The same states, transposed.
  StateLanes<FloatTag> users[kWindowParts];
  StateLanes<FloatTag> items[kWindowParts];
};

HWY_INLINE float SumWindow(const float (&values)[kWindowSize]) {
  Lanes sums = LoadFloats(values);
  for (size_t first = kLaneCount; first < kWindowSize; first += kLaneCount) {
    sums = AddLanes(sums, LoadFloats(values + first));
  }
  return SumLanes(sums);
}

template <uint32_t kPaddedRank>
class WindowScorer {
 public:
  WindowScorer(const KernelParameters& parameters, bool has_weights)
      : shape_{parameters.rank},
        value_offset_(parameters.value_offset),
        value_multiplier_(parameters.value_multiplier),
        has_weights_(has_weights) {}

  // Prefetches the rows of the windows that no ComputeErrors sees as `ahead`.
  HWY_INLINE void PrefetchFirstWindows(WindowReader& reader) const {
    for (size_t distance = 0; distance < WindowReader::kLookahead; ++distance) {
      const Window& window = reader.GetWindow(distance);
      for (uint64_t run_ends = window.run_ends; run_ends != 0;) PrefetchItem(window, run_ends);
      PrefetchUsers(window);
    }
  }

  HWY_INLINE void PrefetchUsers(const Window& window) const {
    for (size_t rating = 0; rating < window.size; ++rating)
      shape_.PrefetchRow(window.user_rows[rating]);
  }

  // Also prefetches the rows of `ahead`, one at a time: a burst would stall the core.
  HWY_INLINE void ComputeErrors(const Window& window, const Window& ahead, WindowErrors& result,
                                BlockLoss& loss) const {
    ProductSums products[kWindowSize];
    MultiplyRows(window, ahead, products, result);
    const FloatTag tag;
    float squared_errors[kWindowSize];
    for (size_t part = 0; part < kWindowParts; ++part) {
      const size_t first = part * kPartLanes;
      const auto users = result.users[part] =
          StateLanes<FloatTag>::Load(result.user_states + first);
      const auto items = result.items[part] =
          StateLanes<FloatTag>::Load(result.item_states + first);
      const auto dots = hn::ConvertTo(tag, SumEachVector(products + first)) *
                        (users.GetQuantum() * items.GetQuantum());
      const auto compute_errors = [&](hn::Vec<FloatTag> values) HWY_ATTR {
        return (values - hn::Set(tag, value_offset_)) * hn::Set(tag, value_multiplier_) -
               items.bias - users.bias - dots;
      };
      const auto values = hn::Load(tag, window.values + first);
      const auto residuals = hn::IfThenElseZero(
          hn::FirstN(tag, window.size - std::min<size_t>(first, window.size)),
          has_weights_ ? compute_errors(RemoveWeights(values)) * GetWeights(values)
                       : compute_errors(values));
      hn::Store(residuals, tag, result.errors + first);
      hn::StoreU(residuals * residuals, tag, squared_errors + first);
    }
    loss.rating_count += window.size;
    loss.squared_error += SumWindow(squared_errors);
  }

 private:
  using WordTag = hn::RebindToUnsigned<FloatTag>;

  HWY_INLINE static hn::Vec<FloatTag> RemoveWeights(hn::Vec<FloatTag> values) {
    return hn::BitCast(FloatTag(),
                       hn::BitCast(WordTag(), values) & hn::Set(WordTag(), ~kWeightCodeMask));
  }

  HWY_INLINE static hn::Vec<FloatTag> GetWeights(hn::Vec<FloatTag> values) {
    const auto codes = hn::BitCast(WordTag(), values) & hn::Set(WordTag(), kWeightCodeMask);
    return hn::BitCast(FloatTag(),
                       hn::ShiftLeft<kWeightCodeShift>(codes) + hn::Set(WordTag(), kMinWeightBits));
  }

  // Prefetches the item of the first run in `run_ends`, and removes that run.
  HWY_INLINE void PrefetchItem(const Window& window, uint64_t& run_ends) const {
    shape_.PrefetchRow(window.item_rows[std::countr_zero(run_ends)]);
    run_ends &= run_ends - 1;
  }

  HWY_INLINE void MultiplyRows(const Window& window, const Window& ahead, ProductSums* products,
                               WindowErrors& result) const {
    uint64_t run_ends = ahead.run_ends;
    for (size_t rating = 0; rating < kWindowSize; ++rating) {
      if (run_ends != 0) PrefetchItem(ahead, run_ends);
      shape_.PrefetchRowToL2(ahead.user_rows[rating]);
      const std::byte* const user = window.user_rows[rating];
      const std::byte* const item = window.item_rows[rating];
      ProductAccumulator sums;
      DSGD_FOR_EACH_GROUP sums.Add(LoadGroup(user, index), LoadGroup(item, index));
      products[rating] = sums.Finish();
      result.user_states[rating] = shape_.GetLayout().GetState(user);
      result.item_states[rating] = shape_.GetLayout().GetState(item);
    }
  }

  const RowShape<kPaddedRank> shape_;
  const float value_offset_;
  const float value_multiplier_;
  const bool has_weights_;
};

}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
