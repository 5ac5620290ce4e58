#include "model/epochs/items/user_planes.h"

#include <algorithm>
#include <array>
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

// Returns the header with the smallest scale at which no high part of `factors` exceeds `limit`.
HWY_INLINE uint32_t CreateUserHeader(const float* factors, size_t count, float limit,
                                     float discount) {
  constexpr float kMinScale = 0x1p-50F;
  auto maxima = hn::Zero(FloatTag());
  for (size_t k = 0; k < count; k += kPartLanes)
    maxima = hn::Max(maxima, hn::Abs(hn::LoadU(FloatTag(), factors + k)));
  const float scale = std::max(hn::ReduceMax(FloatTag(), maxima) * (1 / limit), kMinScale);
  const uint32_t distance = std::bit_cast<uint32_t>(1.0F) - std::bit_cast<uint32_t>(discount);
  return ((std::bit_cast<uint32_t>(scale) >> kUserScaleShift | kUserDiscountMask) + 1) |
         std::min(((distance >> (kUserDiscountShift - 1)) + 1) / 2, kUserDiscountMask);
}

// Returns for each factor of a group the bit of the header that its high part has, or 0.
template <uint32_t kUserBits>
constexpr std::array<int16_t, kGroupSize> ListHeaderBits(size_t index) {
  std::array<int16_t, kGroupSize> bits{};
  for (size_t byte = 0; byte < kUserHeaderBits; ++byte) {
    if (index == (kUserBits == 8 ? 0 : 3 - byte % 2 * 2))
      bits[byte * kUserBits / 8] = static_cast<int16_t>(1 << byte);
  }
  return bits;
}

// Writes the bytes of one user from its whitened `factors`.
template <uint32_t kUserBits>
HWY_INLINE void SplitUserFactors(const float* factors, size_t count, float discount, int8_t* high,
                                 int8_t* low) {
  static constexpr std::array kHeaderBits = {
      ListHeaderBits<kUserBits>(0), ListHeaderBits<kUserBits>(1), ListHeaderBits<kUserBits>(2),
      ListHeaderBits<kUserBits>(3)};
  constexpr int16_t kMaxHigh = (1 << (kUserBits - 1)) - 1;
  constexpr size_t kGroupsPerStore = kUserBits == 8 ? 1 : 4;
  const hn::Rebind<int8_t, FactorTag> byte_tag;
  const auto broadcast = [](auto value)
                             HWY_ATTR { return hn::Set(FactorTag(), static_cast<int16_t>(value)); };
  const uint32_t header = CreateUserHeader(factors, count, kMaxHigh, discount);
  const auto multiplier = hn::Set(FloatTag(), kLowByteUnits / GetUserScale(header));
  const auto split_part = [&](size_t index, size_t lane) HWY_ATTR {
    const size_t k = index * kGroupSize + lane;
    const auto load = [&](size_t first) HWY_ATTR {
      return hn::NearestInt(hn::Mul(hn::LoadU(FloatTag(), factors + first), multiplier));
    };
    const auto values = hn::OrderedDemote2To(FactorTag(), load(k), load(k + kPartLanes));
    auto rounded = hn::ShiftRight<7>(hn::Add(values, broadcast(64)));
    if (index < kHeaderBits.size() && lane < kUserHeaderBits) {
      // A part whose lowest bit is not the header's moves towards its value, and within kMaxHigh.
      const auto bits = hn::LoadU(FactorTag(), &kHeaderBits[index][lane]);
      const auto is_odd = hn::TestBit(rounded, broadcast(1));
      const auto differences =
          hn::And(bits, hn::Xor(broadcast(header), hn::VecFromMask(FactorTag(), is_odd)));
      const auto is_above =
          hn::Or(hn::Gt(hn::ShiftLeft<7>(rounded), values), hn::Eq(rounded, broadcast(kMaxHigh)));
      const auto steps = hn::Or(
          hn::VecFromMask(FactorTag(), hn::AndNot(hn::Eq(rounded, broadcast(-kMaxHigh)), is_above)),
          broadcast(1));
      rounded = hn::Add(rounded, hn::IfThenZeroElse(hn::Eq(differences, broadcast(0)), steps));
    }
    hn::StoreU(hn::DemoteTo(byte_tag, hn::Sub(values, hn::ShiftLeft<7>(rounded))), byte_tag,
               low + k);
    return rounded;
  };
  for (size_t index = 0; index < count / kGroupSize; index += kGroupsPerStore) {
    DSGD_UNROLL for (size_t lane = 0; lane < kGroupSize; lane += 2 * kPartLanes) {
      auto parts = split_part(index, lane);
      DSGD_UNROLL for (size_t next = 1; next < kGroupsPerStore; ++next) parts =
          hn::OrAnd(hn::ShiftLeft<4>(parts), split_part(index + next, lane), broadcast(15));
      if constexpr (kUserBits == 8) {
        hn::StoreU(hn::DemoteTo(byte_tag, parts), byte_tag, high + index * kGroupSize + lane);
      } else {
        hn::StoreU(parts, FactorTag(),
                   reinterpret_cast<int16_t*>(high) + index / 4 * kGroupSize + lane);
      }
    }
  }
}

void SplitUserFactorsOnTarget(const float* factors, size_t count, uint32_t user_bits,
                              float discount, int8_t* high, int8_t* low) {
  if (user_bits == 8) return SplitUserFactors<8>(factors, count, discount, high, low);
  SplitUserFactors<4>(factors, count, discount, high, low);
}

void JoinUserFactorsOnTarget(const int8_t* high, const int8_t* low, uint32_t user_bits,
                             std::span<const float> inverse_whitening, float* factors) {
  const auto scale = hn::Set(FloatTag(), GetUserScale(LoadUserHeader(high)) / kLowByteUnits);
  for (size_t index = 0; index < inverse_whitening.size() / kGroupSize; ++index) {
    const Group highs =
        user_bits == 8 ? LoadPlaneGroup<8>(high, index) : LoadPlaneGroup<4>(high, index);
    const Group lows = LoadPlaneGroup<8>(low, index);
    DSGD_UNROLL for (size_t part = 0; part < kPartCount; ++part) {
      const auto values = hn::Add(hn::ShiftLeft<7>(highs.parts[part]), lows.parts[part]);
      const auto store = [&](ProductSums integers, size_t k) HWY_ATTR {
        hn::StoreU(hn::Mul(hn::Mul(hn::ConvertTo(FloatTag(), integers), scale),
                           hn::LoadU(FloatTag(), &inverse_whitening[k])),
                   FloatTag(), factors + k);
      };
      const size_t first = index * kGroupSize + 2 * part * kPartLanes;
      store(hn::PromoteLowerTo(PairTag(), values), first);
      store(hn::PromoteUpperTo(PairTag(), values), first + kPartLanes);
    }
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
  PlaneOffsets(const RowLayout& layout, uint32_t user_bits, size_t user_count, size_t user)
      : slot(user % kPlaneTileUsers),
        tile_size(std::min(kPlaneTileUsers, user_count - (user - slot))),
        high(GetHighBytesOffset(layout, user_bits, slot)),
        low((tile_size + slot) * layout.padded_rank),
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
      : layout_(layout),
        user_bits_(whitening.AsSpan<float>().back() == 4 ? 4 : 8),
        inverse_whitening_(layout.padded_rank),
        factors_(layout.padded_rank) {
    std::ranges::transform(whitening.AsSpan<float>().first(layout.rank), inverse_whitening_.begin(),
                           [](float value) { return 1 / value; });
  }

  uint32_t GetUserBits() const { return user_bits_; }

  void JoinRow(const std::byte* tile, const PlaneOffsets& offsets, std::byte* row) {
    const auto* const bytes = reinterpret_cast<const int8_t*>(tile);
    HWY_DYNAMIC_DISPATCH(JoinUserFactorsOnTarget)
    (bytes + offsets.high, bytes + offsets.low, user_bits_, inverse_whitening_, factors_.data());
    std::memcpy(&layout_.GetState(row), tile + offsets.state, sizeof(RowState));
    PackFactors(layout_, kSolverRangeSide, factors_.data(), 1, row);
  }

 private:
  const RowLayout layout_;
  const uint32_t user_bits_;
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
    const PlaneOffsets offsets(layout, plan.user_bits, user_count, user);
    const RowState& state = layout.GetState(rows.users.data() + user * layout.row_bytes);
    HWY_DYNAMIC_DISPATCH(SplitUserFactorsOnTarget)
    (factors, layout.padded_rank, plan.user_bits,
     plan.parameters.discounts_active_users ? state.GetInverseSqrtCount() : 1, bytes + offsets.high,
     bytes + offsets.low);
    std::memcpy(bytes + offsets.state, &state, sizeof(state));
    if (offsets.slot + 1 < offsets.tile_size) return;
    std::fill(bytes + offsets.tile_size * GetHighBytesOffset(layout, plan.user_bits, 1),
              bytes + offsets.tile_size * layout.padded_rank, 0);
    std::memcpy(rows.users.mutable_data() + (user - offsets.slot) * layout.row_bytes, bytes,
                offsets.tile_size * layout.row_bytes);
  });
  std::vector<float> description = plan.whitening;
  description.push_back(static_cast<float>(plan.user_bits));
  rows.user_whitening = Buffer::FromVector(std::move(description));
}

void JoinUserRows(const RowLayout& layout, StripeRows& rows, bool keeps_factors) {
  if (rows.user_whitening.empty()) return;
  UserRowJoiner joiner(layout, std::exchange(rows.user_whitening, {}));
  rows.users.MakeUnique();
  const size_t user_count = rows.users.size() / layout.row_bytes;
  Buffer tile = Buffer::Allocate(std::min(user_count, kPlaneTileUsers) * layout.row_bytes);
  for (size_t user = 0; user < user_count; ++user) {
    const PlaneOffsets offsets(layout, joiner.GetUserBits(), user_count, user);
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
  UserRowJoiner joiner(layout, rows.user_whitening);
  const PlaneOffsets offsets(layout, joiner.GetUserBits(), rows.users.size() / layout.row_bytes,
                             user);
  Buffer row = Buffer::Allocate(layout.row_bytes);
  joiner.JoinRow(rows.users.data() + (user - offsets.slot) * layout.row_bytes, offsets,
                 row.mutable_data());
  return row;
}

}  // namespace dsgd
#endif
