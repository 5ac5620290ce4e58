// The variable-length encoding of ids and counts that the shuffle holds in memory and sends.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/id.h"
#include "base/short_text.h"
#include "base/validation.h"

namespace dsgd::shuffle {

// Every stream is followed by this many readable bytes. A field is then one 8-byte load or store,
// and a reader checks its bounds once per record.
inline constexpr size_t kPaddingBytes = 32;

// An id is stored as a 3-bit code, which the record keeps in its tag byte, and a payload.
inline constexpr int kIdCodeBits = 3;
inline constexpr uint32_t kIdCodeMask = 7;
inline constexpr uint32_t kNegativeIdCode = 6;
inline constexpr uint32_t kTextIdCode = 7;
// The tag of a counted id holds a count below this limit, and otherwise the count's length.
inline constexpr uint32_t kInlineCountLimit = 24;

// For text, the bytes of the length that precedes it. The table is a constant with one digit per
// code, since a load would lengthen the dependency chain from one record to the next.
constexpr uint32_t GetIdPayloadBytes(uint32_t code) { return 0x28865432 >> (4 * code) & 15; }

// Writes the low `byte_count` bytes of `value`, and may overwrite up to 8 bytes.
inline void WriteInteger(char*& output, uint64_t value, size_t byte_count) {
  static_assert(std::endian::native == std::endian::little);
  std::memcpy(output, &value, sizeof(value));
  output += byte_count;
}

// Returns the first `byte_count` bytes at `input`, where 8 are readable. `byte_count` is at most 8.
inline uint64_t LoadInteger(const char* input, size_t byte_count) {
  uint64_t value = 0;
  std::memcpy(&value, input, sizeof(value));
  return value & ~(UINT64_MAX << 4 * byte_count << 4 * byte_count);
}

// Numbers near 0 of either sign have small codes. Both wrap around.
inline uint64_t EncodeZigZag(uint64_t number) { return number << 1 ^ (0 - (number >> 63)); }
inline uint64_t DecodeZigZag(uint64_t code) { return code >> 1 ^ (0 - (code & 1)); }

inline uint32_t GetIntegerIdCode(const IdView& id) {
  static constexpr std::array<uint8_t, 8> kCodeByTopByte = {0, 0, 1, 2, 3, 4, 5, 5};
  return kCodeByTopByte[(std::bit_width(id.bits | 1) - 1) / 8] + (id.kind == IdKind::kNegative);
}

// Writes the payload of `id` and returns its code.
[[gnu::always_inline]] inline uint32_t WriteId(char*& output, const IdView& id) {
  if (id.kind == IdKind::kText) {
    WriteInteger(output, id.text.size(), GetIdPayloadBytes(kTextIdCode));
    output = CopyShortText(id.text, output);
    return kTextIdCode;
  }
  const uint32_t code = GetIntegerIdCode(id);
  WriteInteger(output, id.bits, GetIdPayloadBytes(code));
  return code;
}

inline uint64_t GetCountBytes(uint64_t count) {
  return count < kInlineCountLimit ? 0 : (std::bit_width(count) + 7U) / 8;
}

// Writes a record that ByteReader::ReadCountedId reads, and may overwrite 8 more bytes.
[[gnu::always_inline]] inline void WriteCountedId(char*& output, const IdView& id, uint64_t count) {
  char* const tag = output++;
  const uint64_t byte_count = GetCountBytes(count);
  const uint64_t count_code = byte_count == 0 ? count : kInlineCountLimit - 1 + byte_count;
  *tag = static_cast<char>(WriteId(output, id) | count_code << kIdCodeBits);
  WriteInteger(output, count, byte_count);
}

inline size_t GetCountedIdBytes(const IdView& id, uint64_t count) {
  return 1 + GetIdPayloadBytes(id.kind == IdKind::kText ? kTextIdCode : GetIntegerIdCode(id)) +
         id.text.size() + GetCountBytes(count);
}

class ByteWriter {
 public:
  // Returns the end of the stream, with room for `size` bytes and the padding.
  char* Reserve(size_t size) {
    const size_t required = size_ + size + kPaddingBytes;
    if (required > bytes_.size()) [[unlikely]] {
      bytes_.resize(required + size_ / 2);
    }
    return bytes_.data() + size_;
  }
  // Ends the stream at `end`, which is within the last reservation.
  void Commit(const char* end) { size_ = end - bytes_.data(); }

  void AppendBytes(std::string_view bytes) {
    Commit(std::ranges::copy(bytes, Reserve(bytes.size())).out);
  }
  void AppendUint32(uint32_t value) {
    char* output = Reserve(sizeof(value));
    WriteInteger(output, value, sizeof(value));
    Commit(output);
  }

  [[gnu::always_inline]] void AppendCountedId(const IdView& id, uint64_t count) {
    char* output = Reserve(1 + 2 * sizeof(uint64_t) + id.text.size());
    WriteCountedId(output, id, count);
    Commit(output);
  }

  void Clear() { size_ = 0; }
  void Truncate(size_t size) { size_ = size; }
  size_t size() const { return size_; }
  std::string_view GetBytes() const { return {bytes_.data(), size_}; }

 private:
  std::vector<char> bytes_;
  size_t size_ = 0;
};

struct CountedId {
  IdView id;
  uint64_t count = 0;
};

// Reads a padded stream. It throws kCorruption instead of reading beyond the padding, provided that
// each record starts with ReadTag.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes)
      : position_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool IsAtEnd() const { return position_ == end_; }

  std::string_view GetRemainingBytes() const {
    RequireBytes(0);
    return {position_, end_};
  }

  // For short records, whose lengths make each load wait for the previous one.
  void Prefetch() const {
    __builtin_prefetch(position_ + std::min<ptrdiff_t>(end_ - position_, 1024));
  }

  uint32_t ReadTag() {
    RequireBytes(1);
    return static_cast<uint8_t>(*position_++);
  }

  // Returns the next 8 bytes, and advances by only `byte_count` of them.
  uint64_t ReadWord(size_t byte_count) {
    uint64_t value = 0;
    std::memcpy(&value, position_, sizeof(value));
    position_ += byte_count;
    return value;
  }

  // `byte_count` is in [1, 8].
  uint64_t ReadInteger(size_t byte_count) {
    return ReadWord(byte_count) & (UINT64_MAX >> (64 - 8 * byte_count));
  }

  uint32_t ReadUint32() {
    RequireBytes(sizeof(uint32_t));
    return ReadInteger(sizeof(uint32_t));
  }

  std::string_view ReadBytes(size_t size) {
    RequireBytes(size);
    position_ += size;
    return {position_ - size, size};
  }

  [[gnu::always_inline]] IdView ReadId(uint32_t code) {
    const uint64_t payload = ReadInteger(GetIdPayloadBytes(code));
    if (code == kTextIdCode) return {IdKind::kText, 0, ReadBytes(payload)};
    return {code == kNegativeIdCode ? IdKind::kNegative : IdKind::kUnsigned, payload, {}};
  }

  // Copying an IdView would load its fields at once, and so wait for their stores.
  [[gnu::always_inline]] CountedId ReadCountedId() {
    const uint32_t tag = ReadTag();
    CountedId result = {ReadId(tag & kIdCodeMask), tag >> kIdCodeBits};
    if (result.count >= kInlineCountLimit)
      result.count = ReadInteger(result.count - kInlineCountLimit + 1);
    return result;
  }

 private:
  void RequireBytes(size_t size) const {
    if (end_ - position_ < static_cast<ptrdiff_t>(size)) [[unlikely]] {
      ThrowTruncated();
    }
  }
  [[noreturn, gnu::noinline]] static void ThrowTruncated() {
    throw Error(ErrorCode::kCorruption, "an ingest record is truncated");
  }

  const char* position_;
  const char* end_;
};

// The subject of RequireValid for data from another worker.
inline constexpr std::string_view kIngestSubject = "ingest data";

}  // namespace dsgd::shuffle
