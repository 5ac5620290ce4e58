// Chooses the ValueCoding of a table (model/blocks/block_format.h), and gives each value its code.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "model/blocks/block_format.h"

namespace dsgd {

// How the values of a table are rounded if more than 4,096 are distinct. They keep their sign.
struct ValueRounding {
  float spacing = 0;  // A power of two, of which they become multiples. With 0 they stay exact.
  bool is_logarithmic = false;  // Whether those multiples have only three significant bits.
};

// The coding depends only on the multiset of counted values, which are finite.
class ValueCoder {
 public:
  void CountValues(std::span<const float> values);

  // Follows the last CountValues.
  void ChooseCoding(ValueRounding rounding);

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
  int64_t GetGridIndex(float value) const;

  std::vector<Slot> slots_{size_t{1} << kSlotBits};
  std::vector<float> levels_;
  float min_value_ = std::numeric_limits<float>::max();
  float max_value_ = std::numeric_limits<float>::lowest();
  ValueCoding coding_;
  double inverse_spacing_ = 0;
  bool is_logarithmic_ = false;
  int64_t first_index_ = 0;  // The grid index of the code 0.
};

}  // namespace dsgd
