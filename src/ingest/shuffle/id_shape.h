// Packs text ids of one length into the bits that vary between them
// (journal/design/ingest-bytes.md). Characters are first mapped so that hexadecimal digits differ
// in 4 bits, and letters and digits in 6. A prefix or a dash that all ids share takes none.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/bit_fields.h"
#include "ingest/shuffle/bit_stream.h"

namespace dsgd::shuffle {

class IdShape {
 public:
  static constexpr size_t kMinTextBytes = 6;
  static constexpr size_t kMaxTextBytes = 64;

  IdShape() = default;  // It matches no text.
  // It matches only `text`, or nothing if that has another length or is not ASCII.
  explicit IdShape(std::string_view text);

  // Both handle the shape's own encoding. Decode throws kCorruption.
  void Encode(ByteWriter& output) const;
  static IdShape Decode(ByteReader& reader);

  size_t GetTextBytes() const { return text_bytes_; }
  // Makes it match `text` too. Returns false, and changes nothing, if it cannot.
  bool Widen(std::string_view text);

  // Writes at most the bytes of `text`, of which the first is odd, and may overwrite 8 more.
  // Returns false, without advancing `output`, unless `text` matches.
  [[gnu::always_inline]] bool Pack(std::string_view text, char*& output) const {
    if (text.size() != text_bytes_ || chunk_count_ == 0) return false;
    BitWriter bits(output);
    bits.WriteBits(1, 1);
    Words mismatches = {};
    for (size_t index = 0; index < chunk_count_; ++index) {
      const Chunk& chunk = chunks_[index];
      const Words characters = LoadChunk(text, chunk);
      const Words words = (MapCharacters(characters) & chunk.used) ^ chunk.base;
      mismatches |= (words & ~chunk.varying) | (characters & kHighBits);
      bits.WriteBits(GatherBits(words[0], chunk.varying[0], is_fast_), chunk.bit_counts[0]);
      bits.WriteBits(GatherBits(words[1], chunk.varying[1], is_fast_), chunk.bit_counts[1]);
    }
    if ((mismatches[0] | mismatches[1]) != 0) return false;
    output = bits.GetEnd();
    return true;
  }

  // Reads what Pack has written. The result is at `output`, which has room for kMaxTextBytes.
  [[gnu::always_inline]] std::string_view Unpack(ByteReader& reader, char* output) const {
    const char* const input = reader.ReadBytes(packed_bytes_).data();
    // An earlier chunk overwrites the unused start of the last one.
    for (size_t index = chunk_count_; index-- > 0;) {
      const Chunk& chunk = chunks_[index];
      const auto load_word = [&](size_t first_bit, uint64_t mask) {
        const uint64_t bits = LoadInteger(input + first_bit / 8, sizeof(uint64_t)) >> first_bit % 8;
        return ScatterBits(bits, mask, is_fast_);
      };
      const Words varying = {load_word(chunk.first_bit, chunk.varying[0]),
                             load_word(chunk.first_bit + chunk.bit_counts[0], chunk.varying[1])};
      const Words words = RestoreCharacters(varying ^ chunk.base);
      std::memcpy(output + chunk.offset, &words, sizeof(words));
    }
    return {output, text_bytes_};
  }

 private:
  using Words = uint64_t __attribute__((vector_size(16)));
  using Bytes = uint8_t __attribute__((vector_size(16)));
  using SignedBytes = int8_t __attribute__((vector_size(16)));
  static constexpr uint64_t kHighBits = 0x8080808080808080;

  // 16 characters. The last chunk ends with the text, so it may overlap the previous one.
  struct Chunk {
    Words used = {};  // The bytes that no earlier chunk has.
    Words base = {};  // Of mapped characters, as is `varying`.
    Words varying = {};
    std::array<uint32_t, 2> bit_counts = {};
    uint32_t first_bit = 0;
    uint32_t offset = 0;
  };

  static Words LoadChunk(std::string_view text, const Chunk& chunk) {
    if (text.size() < sizeof(Words)) [[unlikely]] {
      Words padded = {};
      std::memcpy(&padded, text.data(), text.size());
      return padded;
    }
    Words words;
    std::memcpy(&words, text.data() + chunk.offset, sizeof(words));
    return words;
  }
  static Bytes IsInRange(Bytes bytes, int8_t first, int8_t last) {
    const auto numbers = std::bit_cast<SignedBytes>(bytes);
    return std::bit_cast<Bytes>((numbers >= first) & (numbers <= last));
  }
  // Maps 0-9, a-z and A-Z to 0 to 61, and sets the high bit of other ASCII characters.
  static Words MapCharacters(Words words) {
    const auto bytes = std::bit_cast<Bytes>(words);
    return std::bit_cast<Words>(bytes + 128 - (IsInRange(bytes, '0', '9') & (128 + '0')) -
                                (IsInRange(bytes, 'a', 'z') & (128 + 'a' - 10)) -
                                (IsInRange(bytes, 'A', 'Z') & (128 + 'A' - 36)));
  }
  static Words RestoreCharacters(Words words) {
    const auto bytes = std::bit_cast<Bytes>(words);
    return std::bit_cast<Words>(bytes - 128 + (IsInRange(bytes, 0, 9) & (128 + '0')) +
                                (IsInRange(bytes, 10, 35) & (128 + 'a' - 10)) +
                                (IsInRange(bytes, 36, 61) & (128 + 'A' - 36)));
  }

  void SetTextBytes(size_t text_bytes);
  // Derives the other members from each `varying`. Returns false if a word has too many such bits.
  bool CountBits();

  bool is_fast_ = HasFastBitGather();
  size_t text_bytes_ = 0;
  size_t chunk_count_ = 0;
  size_t packed_bytes_ = 0;
  std::array<Chunk, kMaxTextBytes / sizeof(Words)> chunks_;
};

}  // namespace dsgd::shuffle
