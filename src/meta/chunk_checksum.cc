#include "meta/chunk_checksum.h"

#include <absl/crc/crc32c.h>
#include <fmt/format.h>

namespace dsgd {
namespace {

constexpr size_t kChecksumDigitCount = 8;
constexpr size_t kChunkHeaderBytes = kChunkMagic.size() + kChecksumDigitCount;

std::string FormatChunkChecksum(std::string_view key, std::string_view payload) {
  return fmt::format("{:08x}",
                     static_cast<uint32_t>(absl::ExtendCrc32c(absl::ComputeCrc32c(key), payload)));
}

bool HasMatchingChecksum(const EtcdEntry& chunk) {
  const std::string_view value = chunk.value;
  return value.size() >= kChunkHeaderBytes &&
         value.substr(kChunkMagic.size(), kChecksumDigitCount) ==
             FormatChunkChecksum(chunk.key, value.substr(kChunkHeaderBytes));
}

}  // namespace

std::string EncodeChunk(std::string_view key, std::string_view payload) {
  return fmt::format("{}{}{}", kChunkMagic, FormatChunkChecksum(key, payload), payload);
}

bool HasChunkHeader(const EtcdEntry& chunk) { return chunk.value.starts_with(kChunkMagic); }

// A checksum that matches without the magic number shows that the magic number is damaged.
bool IsChunkDamaged(const EtcdEntry& chunk) {
  return HasChunkHeader(chunk) != HasMatchingChecksum(chunk);
}

std::string_view GetChunkPayload(const EtcdEntry& chunk) {
  return std::string_view(chunk.value).substr(HasChunkHeader(chunk) ? kChunkHeaderBytes : 0);
}

}  // namespace dsgd
