#include "model/epochs/items/user_planes.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/simd_targets.h"
#include "model/rows/row_math.h"
#include "model/rows/row_transform.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/epochs/items/user_planes.cc"
#include <hwy/foreach_target.h>

#include "model/epochs/items/user_planes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dsgd::HWY_NAMESPACE {
namespace {

constexpr float kLowByteUnits = 128;

// Returns the header with the smallest scale at which `factors` leave the high bytes room for it.
HWY_INLINE uint32_t CreateUserHeader(const float* factors, size_t count, float discount) {
  constexpr float kMaxHighByte = 126;
  constexpr float kMinScale = 0x1p-50F;
  auto maxima = hn::Zero(FloatTag());
  for (size_t k = 0; k < count; k += kPartLanes)
    maxima = hn::Max(maxima, hn::Abs(hn::LoadU(FloatTag(), factors + k)));
  const float scale = std::max(hn::ReduceMax(FloatTag(), maxima) * (1 / kMaxHighByte), kMinScale);
  const uint32_t distance = std::bit_cast<uint32_t>(1.0F) - std::bit_cast<uint32_t>(discount);
  return ((std::bit_cast<uint32_t>(scale) >> kUserScaleShift | kUserDiscountMask) + 1) |
         std::min(((distance >> (kUserDiscountShift - 1)) + 1) / 2, kUserDiscountMask);
}

// Writes the bytes of one user from its whitened `factors`.
void SplitUserFactorsOnTarget(const float* factors, size_t count, float discount, int8_t* high,
                              int8_t* low) {
  const hn::Rebind<int8_t, FloatTag> byte_tag;
  const uint32_t header = CreateUserHeader(factors, count, discount);
  const auto multiplier = hn::Set(FloatTag(), kLowByteUnits / GetUserScale(header));
  const auto split_vector = [&](size_t k, const auto& round) HWY_ATTR {
    const auto values = hn::NearestInt(hn::Mul(hn::LoadU(FloatTag(), factors + k), multiplier));
    const auto rounded = round(values);
    hn::StoreU(hn::DemoteTo(byte_tag, rounded), byte_tag, high + k);
    hn::StoreU(hn::DemoteTo(byte_tag, hn::Sub(values, hn::ShiftLeft<7>(rounded))), byte_tag,
               low + k);
  };
  size_t k = 0;
  for (; k < kUserHeaderBits; k += kPartLanes) {
    const auto bits = hn::And(
        hn::Shr(hn::Set(PairTag(), static_cast<int32_t>(header >> k)), hn::Iota(PairTag(), 0)),
        hn::Set(PairTag(), 1));
    // The nearest high byte whose lowest bit is the header's.
    split_vector(k, [bits](ProductSums values) HWY_ATTR {
      const auto shifted =
          hn::Sub(hn::Add(values, hn::Set(PairTag(), 128)), hn::ShiftLeft<7>(bits));
      return hn::Add(hn::ShiftLeft<1>(hn::ShiftRight<8>(shifted)), bits);
    });
  }
  for (; k < count; k += kPartLanes) {
    split_vector(k, [](ProductSums values) HWY_ATTR {
      return hn::ShiftRight<7>(hn::Add(values, hn::Set(PairTag(), 64)));
    });
  }
}

void JoinUserFactorsOnTarget(const int8_t* high, const int8_t* low,
                             std::span<const float> inverse_whitening, float* factors) {
  const hn::Rebind<int8_t, FloatTag> byte_tag;
  const auto scale = hn::Set(FloatTag(), GetUserScale(LoadUserHeader(high)) / kLowByteUnits);
  for (size_t k = 0; k < inverse_whitening.size(); k += kPartLanes) {
    const auto values =
        hn::Add(hn::ShiftLeft<7>(hn::PromoteTo(PairTag(), hn::LoadU(byte_tag, high + k))),
                hn::PromoteTo(PairTag(), hn::LoadU(byte_tag, low + k)));
    hn::StoreU(hn::Mul(hn::Mul(hn::ConvertTo(FloatTag(), values), scale),
                       hn::LoadU(FloatTag(), &inverse_whitening[k])),
               FloatTag(), factors + k);
  }
}

}  // namespace
}  // namespace dsgd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dsgd {

HWY_EXPORT(SplitUserFactorsOnTarget);
HWY_EXPORT(JoinUserFactorsOnTarget);

namespace {

// The byte offsets of a user's parts in its tile.
struct PlaneOffsets {
  PlaneOffsets(const RowLayout& layout, size_t user_count, size_t user)
      : slot(user % kPlaneTileUsers),
        tile_size(std::min(kPlaneTileUsers, user_count - (user - slot))),
        high(slot * layout.padded_rank),
        low(high + tile_size * layout.padded_rank),
        state(2 * tile_size * layout.padded_rank + slot * sizeof(RowState)) {}

  size_t slot;
  size_t tile_size;
  size_t high;
  size_t low;
  size_t state;
};

class UserRowJoiner {
 public:
  UserRowJoiner(const RowLayout& layout, const Buffer& whitening)
      : layout_(layout), inverse_whitening_(layout.padded_rank), factors_(layout.padded_rank) {
    std::ranges::transform(whitening.AsSpan<float>().first(layout.rank), inverse_whitening_.begin(),
                           [](float value) { return 1 / value; });
  }

  void JoinRow(const std::byte* tile, const PlaneOffsets& offsets, std::byte* row) {
    const auto* const bytes = reinterpret_cast<const int8_t*>(tile);
    HWY_DYNAMIC_DISPATCH(JoinUserFactorsOnTarget)
    (bytes + offsets.high, bytes + offsets.low, inverse_whitening_, factors_.data());
    std::memcpy(&layout_.GetState(row), tile + offsets.state, sizeof(RowState));
    PackFactors(layout_, kSolverRangeSide, factors_.data(), 1, row);
  }

 private:
  const RowLayout layout_;
  std::vector<float> inverse_whitening_;  // 0 in the padding.
  std::vector<float> factors_;
};

}  // namespace

void SplitUserRows(const ItemPlan& plan, std::span<const float> rotation, StripeRows& rows) {
  const RowLayout& layout = plan.layout;
  std::vector<float> transform(rotation.begin(), rotation.end());
  for (size_t index = 0; index < transform.size(); ++index)
    transform[index] *= plan.parameters.fixed_scale * plan.whitening[index % layout.padded_rank];
  const size_t user_count = rows.users.size() / layout.row_bytes;
  Buffer tile = Buffer::Allocate(std::min(user_count, kPlaneTileUsers) * layout.row_bytes);
  auto* const bytes = reinterpret_cast<int8_t*>(tile.mutable_data());
  VisitTransformedRows(layout, transform, rows.users, [&](size_t user, float* factors) {
    const PlaneOffsets offsets(layout, user_count, user);
    const RowState& state = layout.GetState(rows.users.data() + user * layout.row_bytes);
    HWY_DYNAMIC_DISPATCH(SplitUserFactorsOnTarget)
    (factors, layout.padded_rank,
     plan.parameters.discounts_active_users ? state.GetInverseSqrtCount() : 1, bytes + offsets.high,
     bytes + offsets.low);
    std::memcpy(bytes + offsets.state, &state, sizeof(state));
    if (offsets.slot + 1 < offsets.tile_size) return;
    std::memcpy(rows.users.mutable_data() + (user - offsets.slot) * layout.row_bytes, bytes,
                offsets.tile_size * layout.row_bytes);
  });
  rows.user_whitening = Buffer::FromVector(plan.whitening);
}

void JoinUserRows(const RowLayout& layout, StripeRows& rows, bool keeps_factors) {
  if (rows.user_whitening.empty()) return;
  UserRowJoiner joiner(layout, std::exchange(rows.user_whitening, {}));
  rows.users.MakeUnique();
  const size_t user_count = rows.users.size() / layout.row_bytes;
  Buffer tile = Buffer::Allocate(std::min(user_count, kPlaneTileUsers) * layout.row_bytes);
  for (size_t user = 0; user < user_count; ++user) {
    const PlaneOffsets offsets(layout, user_count, user);
    std::byte* const row = rows.users.mutable_data() + user * layout.row_bytes;
    if (offsets.slot == 0) {
      const size_t first = keeps_factors ? 0 : offsets.state;
      std::memcpy(tile.mutable_data() + first, row + first,
                  offsets.tile_size * layout.row_bytes - first);
    }
    if (keeps_factors) {
      joiner.JoinRow(tile.data(), offsets, row);
    } else {
      std::memset(row, 0, layout.padded_rank * sizeof(int16_t));
      std::memcpy(&layout.GetState(row), tile.data() + offsets.state, sizeof(RowState));
      layout.GetState(row).SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, 0));
    }
  }
}

Buffer ReadUserRow(const RowLayout& layout, const StripeRows& rows, size_t user) {
  if (rows.user_whitening.empty())
    return rows.users.Slice(user * layout.row_bytes, layout.row_bytes);
  const PlaneOffsets offsets(layout, rows.users.size() / layout.row_bytes, user);
  Buffer row = Buffer::Allocate(layout.row_bytes);
  UserRowJoiner(layout, rows.user_whitening)
      .JoinRow(rows.users.data() + (user - offsets.slot) * layout.row_bytes, offsets,
               row.mutable_data());
  return row;
}

}  // namespace dsgd
#endif
