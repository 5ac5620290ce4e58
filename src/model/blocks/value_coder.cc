#include "model/blocks/value_coder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

namespace dsgd {
namespace {

// A logarithmic grid has every multiple of the spacing up to this, and then four per power of two.
constexpr int32_t kMaxLinearIndex = 8;
constexpr int kGridIndexShift = 21;
constexpr int32_t kGridIndexBias =
    (std::bit_cast<int32_t>(float{kMaxLinearIndex}) >> kGridIndexShift) - kMaxLinearIndex;

// Returns the multiple of the spacing that has `index` in a logarithmic grid.
float GetLogarithmicMultiple(int32_t index) {
  if (std::abs(index) <= kMaxLinearIndex) return static_cast<float>(index);
  return std::copysign(std::bit_cast<float>((std::abs(index) + kGridIndexBias) << kGridIndexShift),
                       static_cast<float>(index));
}

}  // namespace

// Only 0 has the index 0.
inline int64_t ValueCoder::GetGridIndex(float value) const {
  const double multiple = std::abs(value) * inverse_spacing_;
  int64_t index = std::max<int64_t>(static_cast<int64_t>(2 * multiple + 1) / 2, int{value != 0});
  if (is_logarithmic_) {
    const auto bits = std::bit_cast<int32_t>(static_cast<float>(multiple));
    const int64_t rounded =
        ((bits + (1 << (kGridIndexShift - 1))) >> kGridIndexShift) - kGridIndexBias;
    index ^=
        (index ^ rounded) & -int64_t{index > kMaxLinearIndex};  // A branch would be unpredictable.
  }
  return value < 0 ? -index : index;
}

size_t ValueCoder::FindSlot(float value) const {
  const auto bits = std::bit_cast<uint32_t>(value);
  for (size_t index = bits * 0x9E3779B1U >> (32 - kSlotBits);;
       index = (index + 1) % (1U << kSlotBits)) {
    if (slots_[index].bits == bits || slots_[index].bits == kEmptyBits) [[likely]] {
      return index;
    }
  }
}

void ValueCoder::CountValues(std::span<const float> values) {
  if (HasTooManyLevels()) {
    float min_value = min_value_;
    float max_value = max_value_;
    for (const float value : values) {
      min_value = std::min(min_value, value);
      max_value = std::max(max_value, value);
    }
    min_value_ = min_value;
    max_value_ = max_value;
    return;
  }
  for (size_t index = 0; index < values.size(); ++index) {
    const float value = values[index];
    Slot& slot = slots_[FindSlot(value)];
    if (slot.count_or_code++ > 0) [[likely]] {
      continue;
    }
    slot.bits = std::bit_cast<uint32_t>(value);
    levels_.push_back(value);
    min_value_ = std::min(min_value_, value);
    max_value_ = std::max(max_value_, value);
    if (HasTooManyLevels()) return CountValues(values.subspan(index));
  }
}

void ValueCoder::ChooseCoding(ValueRounding rounding) {
  if (!HasTooManyLevels()) {
    // Frequent levels get short codes.
    std::ranges::sort(levels_, std::greater(), [this](float level) {
      const Slot slot = slots_[FindSlot(level)];
      return std::pair(slot.count_or_code, slot.bits);
    });
    for (uint32_t code = 0; const float level : levels_)
      slots_[FindSlot(level)].count_or_code = code++;
    coding_ = {ValueCoding::Kind::kLevels,
               static_cast<uint32_t>(std::bit_width(std::max<size_t>(levels_.size(), 1) - 1))};
    return;
  }
  // With a wider range, rounding would save little.
  const double range = double{max_value_} - min_value_;
  if (!(range < std::ldexp(double{rounding.spacing}, kMaxGridBits - 1)) ||
      std::max(-min_value_, max_value_) > std::numeric_limits<float>::max() / 4) {
    return;
  }
  inverse_spacing_ = 1 / double{rounding.spacing};
  is_logarithmic_ = rounding.is_logarithmic;
  first_index_ = GetGridIndex(min_value_);
  const auto max_code = static_cast<uint64_t>(GetGridIndex(max_value_) - first_index_);
  const auto code_bits = static_cast<uint32_t>(std::bit_width(max_code));
  if (!is_logarithmic_) {
    coding_ = {ValueCoding::Kind::kGrid, code_bits,
               static_cast<float>(first_index_) * rounding.spacing, rounding.spacing};
    return;
  }
  coding_ = {ValueCoding::Kind::kLevels, code_bits};
  levels_.resize(max_code + 1);
  for (auto index = static_cast<int32_t>(first_index_); float& level : levels_)
    level = GetLogarithmicMultiple(index++) * rounding.spacing;
}

void ValueCoder::ComputeCodes(std::span<const float> values, uint32_t* codes) const {
  if (inverse_spacing_ > 0) {
    for (const float value : values)
      *codes++ = static_cast<uint32_t>(GetGridIndex(value) - first_index_);
  } else if (coding_.kind == ValueCoding::Kind::kLevels) {
    for (const float value : values) *codes++ = slots_[FindSlot(value)].count_or_code;
  } else {
    for (const float value : values) *codes++ = std::bit_cast<uint32_t>(value);
  }
}

Buffer ValueCoder::EncodeCoding() const {
  std::vector<float> levels;
  if (coding_.kind == ValueCoding::Kind::kLevels) {
    levels = levels_;
    levels.resize(size_t{1} << coding_.code_bits);
  }
  Buffer encoded = Buffer::Allocate(sizeof(coding_) + levels.size() * sizeof(float));
  std::memcpy(encoded.mutable_data(), &coding_, sizeof(coding_));
  std::ranges::copy(std::as_bytes(std::span(levels)), encoded.mutable_data() + sizeof(coding_));
  return encoded;
}

}  // namespace dsgd
