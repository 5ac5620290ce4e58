#include "model/blocks/value_coder.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

namespace dsgd {
namespace {

// Returns the multiple of the spacing that represents `value`. Only 0 becomes 0.
int64_t RoundToGrid(float value, double inverse_spacing) {
  const double scaled = value * inverse_spacing;
  const auto nearest = static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
  return nearest != 0 ? nearest : int{value > 0} - int{value < 0};
}

}  // namespace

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

void ValueCoder::ChooseCoding(float value_spacing) {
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
  if (!(range < std::ldexp(double{value_spacing}, kMaxGridBits - 1)) ||
      std::max(-min_value_, max_value_) > std::numeric_limits<float>::max() / 4) {
    return;
  }
  inverse_spacing_ = 1 / double{value_spacing};
  first_multiple_ = RoundToGrid(min_value_, inverse_spacing_);
  const auto max_code =
      static_cast<uint64_t>(RoundToGrid(max_value_, inverse_spacing_) - first_multiple_);
  coding_ = {ValueCoding::Kind::kGrid, static_cast<uint32_t>(std::bit_width(max_code)),
             static_cast<float>(first_multiple_) * value_spacing, value_spacing};
}

void ValueCoder::ComputeCodes(std::span<const float> values, uint32_t* codes) const {
  if (coding_.kind == ValueCoding::Kind::kLevels) {
    for (const float value : values) *codes++ = slots_[FindSlot(value)].count_or_code;
  } else if (coding_.kind == ValueCoding::Kind::kGrid) {
    for (const float value : values)
      *codes++ = static_cast<uint32_t>(RoundToGrid(value, inverse_spacing_) - first_multiple_);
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
