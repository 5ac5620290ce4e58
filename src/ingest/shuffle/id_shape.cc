#include "ingest/shuffle/id_shape.h"

#include <algorithm>
#include <bit>

namespace dsgd::shuffle {
namespace {

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](char byte) { return static_cast<uint8_t>(byte) < 128; });
}

}  // namespace

IdShape::IdShape(std::string_view text) {
  if (text.size() < kMinTextBytes || text.size() > kMaxTextBytes || !IsAscii(text)) return;
  SetTextBytes(text.size());
  for (Chunk& chunk : std::span(chunks_).first(chunk_count_))
    chunk.base = MapCharacters(LoadChunk(text, chunk)) & chunk.used;
  CountBits();
}

void IdShape::SetTextBytes(size_t text_bytes) {
  text_bytes_ = text_bytes;
  chunk_count_ = (text_bytes + sizeof(Words) - 1) / sizeof(Words);
  for (size_t index = 0; index < chunk_count_; ++index) {
    Chunk& chunk = chunks_[index];
    const size_t first = index * sizeof(Words);
    chunk.offset = std::min(first, std::max(text_bytes, sizeof(Words)) - sizeof(Words));
    Bytes used = {};
    for (size_t byte = first; byte < std::min(text_bytes, first + sizeof(Words)); ++byte)
      used[byte - chunk.offset] = UINT8_MAX;
    chunk.used = std::bit_cast<Words>(used);
  }
}

bool IdShape::CountBits() {
  uint32_t bit_count = 1;
  for (Chunk& chunk : std::span(chunks_).first(chunk_count_)) {
    chunk.first_bit = bit_count;
    for (size_t word = 0; word < chunk.bit_counts.size(); ++word) {
      bit_count += chunk.bit_counts[word] = std::popcount(chunk.varying[word]);
      if (chunk.bit_counts[word] > kMaxFieldBits) return false;
    }
  }
  packed_bytes_ = (bit_count + 7) / 8;
  return packed_bytes_ <= text_bytes_;
}

bool IdShape::Widen(std::string_view text) {
  if (text.size() != text_bytes_ || chunk_count_ == 0 || !IsAscii(text)) return false;
  IdShape widened = *this;
  for (Chunk& chunk : std::span(widened.chunks_).first(chunk_count_))
    chunk.varying |= (MapCharacters(LoadChunk(text, chunk)) & chunk.used) ^ chunk.base;
  if (!widened.CountBits()) return false;
  *this = widened;
  return true;
}

void IdShape::Encode(ByteWriter& output) const {
  output.AppendBytes(std::string(1, static_cast<char>(text_bytes_)));
  for (const Chunk& chunk : std::span(chunks_).first(chunk_count_)) {
    for (const Words* words : {&chunk.base, &chunk.varying})
      output.AppendBytes({reinterpret_cast<const char*>(words), sizeof(Words)});
  }
}

IdShape IdShape::Decode(ByteReader& reader) {
  const size_t text_bytes = reader.ReadTag();
  RequireValid(text_bytes <= kMaxTextBytes, kIngestSubject, "length of a shape");
  IdShape shape;
  if (text_bytes == 0) return shape;
  shape.SetTextBytes(text_bytes);
  for (Chunk& chunk : std::span(shape.chunks_).first(shape.chunk_count_)) {
    for (Words* words : {&chunk.base, &chunk.varying})
      std::memcpy(words, reader.ReadBytes(sizeof(Words)).data(), sizeof(Words));
  }
  RequireValid(shape.CountBits(), kIngestSubject, "shape");
  return shape;
}

}  // namespace dsgd::shuffle
