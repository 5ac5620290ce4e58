// Chooses the ValueCoding of a table (model/blocks/block_format.h), and gives each value its code.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "model/blocks/block_format.h"

namespace dsgd {

// The coding depends only on the multiset of counted values, which are finite.
class ValueCoder {
 public:
  void CountValues(std::span<const float> values);

  // Follows the last CountValues. Values are exact if at most 4,096 are distinct, or if
  // `value_spacing` is 0. Otherwise they may be rounded to the nearest multiple of `value_spacing`,
  // a power of two, that has their sign.
  void ChooseCoding(float value_spacing);

  // The following need a coding.
  uint32_t GetCodeBits() const { return coding_.code_bits; }
  // `values` have been counted.
  void ComputeCodes(std::span<const float> values, uint32_t* codes) const;
  // Returns BlockTable::value_coding.
  Buffer EncodeCoding() const;

 private:
  // A low load avoids mispredicted probes.
  static constexpr uint32_t kSlotBits = kMaxLevelBits + 3;
  static constexpr uint32_t kEmptyBits = UINT32_MAX;  // A NaN.

  struct Slot {
    uint32_t bits = kEmptyBits;
    uint32_t count_or_code = 0;
  };

  bool HasTooManyLevels() const { return levels_.size() > size_t{1} << kMaxLevelBits; }
  size_t FindSlot(float value) const;

  std::vector<Slot> slots_{size_t{1} << kSlotBits};
  std::vector<float> levels_;
  float min_value_ = std::numeric_limits<float>::max();
  float max_value_ = std::numeric_limits<float>::lowest();
  ValueCoding coding_;
  double inverse_spacing_ = 0;
  int64_t first_multiple_ = 0;
};

}  // namespace dsgd
