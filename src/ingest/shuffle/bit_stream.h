// Bit-level codes within a padded byte stream. Bits are numbered from the least significant one.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>

#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

inline constexpr uint32_t kMaxFieldBits = 56;
// Unsigned ids below this limit can be sent as the gaps of an ascending sequence.
inline constexpr uint64_t kPackedIdLimit = uint64_t{1} << 48;

// Calls visit(index) for each bit of `bitmap` that is set, in ascending order.
void VisitSetBits(std::span<const uint64_t> bitmap, const auto& visit) {
  for (uint32_t index = 0; index < bitmap.size(); ++index) {
    for (uint64_t word = bitmap[index]; word != 0; word &= word - 1)
      visit(index * 64 + std::countr_zero(word));
  }
}

// It overwrites up to 8 bytes past the last field.
class BitWriter {
 public:
  explicit BitWriter(char* output) : output_(output) {}

  // `field` is below 2^bit_count, and `bit_count` at most kMaxFieldBits.
  void WriteBits(uint64_t field, uint32_t bit_count) {
    pending_ |= field << pending_bit_count_;
    pending_bit_count_ += bit_count;
    WriteInteger(output_, pending_, pending_bit_count_ / 8);
    pending_ >>= pending_bit_count_ / 8 * 8;
    pending_bit_count_ %= 8;
  }

  // Writes the exponential Golomb code of `order`, which suits numbers near 2^order.
  [[gnu::always_inline]] void WriteNumber(uint64_t number, uint32_t order) {
    const uint64_t shifted = number + (uint64_t{1} << order);
    const uint32_t bit_count = 63 - __builtin_clzll(shifted);
    uint32_t zero_count = bit_count - order;
    if (zero_count + bit_count >= kMaxFieldBits) [[unlikely]] {
      WriteBits(0, std::exchange(zero_count, 0));
    }
    WriteBits((2 * (shifted ^ uint64_t{1} << bit_count) + 1) << zero_count,
              zero_count + 1 + bit_count);
  }

  char* GetEnd() const { return output_ + (pending_bit_count_ + 7) / 8; }

 private:
  char* output_;
  uint64_t pending_ = 0;
  uint32_t pending_bit_count_ = 0;
};

// Throws kCorruption instead of reading beyond the padding.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  uint64_t ReadBits(uint32_t bit_count) {
    const uint64_t field = PeekBits() & ((uint64_t{1} << bit_count) - 1);
    position_ += bit_count;
    return field;
  }

  [[gnu::always_inline]] uint64_t ReadNumber(uint32_t order) {
    const uint32_t zero_count = std::countr_zero(PeekBits() | uint64_t{1} << 63);
    const uint32_t bit_count = order + zero_count;
    if (bit_count > kMaxFieldBits) ThrowMalformed();
    position_ += zero_count + 1;
    return (ReadBits(bit_count) | uint64_t{1} << bit_count) - (uint64_t{1} << order);
  }

  size_t GetReadByteCount() const { return (position_ + 7) / 8; }

 private:
  uint64_t PeekBits() const {
    if (position_ / 8 > bytes_.size()) ThrowMalformed();
    uint64_t word = 0;
    std::memcpy(&word, bytes_.data() + position_ / 8, sizeof(word));
    return word >> position_ % 8;
  }
  [[noreturn, gnu::noinline]] static void ThrowMalformed() {
    throw Error(ErrorCode::kCorruption, "a packed ingest record is malformed");
  }

  std::string_view bytes_;
  size_t position_ = 0;
};

// Codes an ascending sequence by its gaps, in an order that follows the recent ones. One object
// either writes or reads.
class GapCoder {
 public:
  [[gnu::always_inline]] void WriteNext(uint64_t number, BitWriter& writer) {
    writer.WriteNumber(number - previous_, GetOrder());
    AddGap(number - previous_);
  }
  [[gnu::always_inline]] uint64_t ReadNext(BitReader& reader) {
    AddGap(reader.ReadNumber(GetOrder()));
    return previous_;
  }

 private:
  uint32_t GetOrder() const { return scaled_order_ / 8; }
  void AddGap(uint64_t gap) {
    previous_ += gap;
    scaled_order_ = scaled_order_ / 2 + 4 * (63 - __builtin_clzll(gap | 1)) + 4;
  }

  uint64_t previous_ = 0;
  uint32_t scaled_order_ = 64;  // 8 times a moving average of the gaps' bit widths.
};

}  // namespace dsgd::shuffle
