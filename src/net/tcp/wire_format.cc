#include "net/tcp/wire_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"

namespace dsgd {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kMagic = 0x64677364;  // "dsgd"
constexpr uint32_t kFormatVersion = 7;

using AddressField = std::array<char, Hello::kMaxAddressBytes>;  // Padded with zeros.

struct EncodedHello {
  uint32_t magic, format_version, channel, allows_plaintext;
  uint64_t incarnation, session, attempt, start_offset;
  AddressField sender, receiver;
};
static_assert(sizeof(EncodedHello) == Hello::kEncodedBytes);

struct EncodedAcknowledgement {
  uint32_t ComputeChecksum() const { return HashCounter(offset, starts_plaintext); }

  uint64_t offset;
  uint32_t starts_plaintext, checksum;
};
static_assert(sizeof(EncodedAcknowledgement) == Acknowledgement::kEncodedBytes);

template <typename T>
std::string ToBytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <typename T>
T FromBytes(std::string_view bytes) {
  DSGD_CHECK(bytes.size() == sizeof(T));
  T value;
  std::memcpy(&value, bytes.data(), bytes.size());
  return value;
}

Address DecodeAddress(const AddressField& field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

}  // namespace

std::string Hello::Encode() const {
  EncodedHello encoded{kMagic,           kFormatVersion, static_cast<uint32_t>(channel),
                       allows_plaintext, incarnation,    session,
                       attempt,          start_offset};
  sender.copy(encoded.sender.data(), kMaxAddressBytes);
  receiver.copy(encoded.receiver.data(), kMaxAddressBytes);
  return ToBytes(encoded);
}

Hello Hello::Decode(std::string_view bytes) {
  const auto encoded = FromBytes<EncodedHello>(bytes);
  if (encoded.magic != kMagic) throw Error(ErrorCode::kCorruption, "not the dsgd peer protocol");
  if (encoded.format_version != kFormatVersion) {
    throw Error(ErrorCode::kCorruption,
                "the peer uses format version {}, and this node uses {}; all nodes must run the "
                "same release",
                encoded.format_version, kFormatVersion);
  }
  if (encoded.channel >= kChannelCount) {
    throw Error(ErrorCode::kCorruption, "unknown channel {}", encoded.channel);
  }
  return {DecodeAddress(encoded.sender),
          DecodeAddress(encoded.receiver),
          static_cast<Channel>(encoded.channel),
          encoded.allows_plaintext != 0,
          encoded.incarnation,
          encoded.session,
          encoded.attempt,
          encoded.start_offset};
}

std::string Acknowledgement::Encode() const {
  EncodedAcknowledgement encoded{offset, starts_plaintext};
  encoded.checksum = encoded.ComputeChecksum();
  return ToBytes(encoded);
}

Acknowledgement Acknowledgement::Decode(std::string_view bytes) {
  const auto encoded = FromBytes<EncodedAcknowledgement>(bytes);
  if (encoded.checksum != encoded.ComputeChecksum()) {
    throw Error(ErrorCode::kCorruption, "checksum mismatch in an acknowledgement");
  }
  return {encoded.offset, encoded.starts_plaintext != 0};
}

uint32_t FramePrefix::ComputeChecksum(uint64_t frame_offset) const {
  return HashBytes(this, offsetof(FramePrefix, checksum), frame_offset);
}

void FrameChecksum::Extend(size_t index, std::span<const std::byte> piece, size_t end_offset) {
  if (index < piece_index_) return;
  if (index > piece_index_) {
    piece_index_ = index;
    piece_offset_ = 0;
  }
  while (piece_offset_ < end_offset) {
    const size_t size = std::min(kChunkBytes, piece.size() - piece_offset_);
    value_ = HashCounter(value_, HashBytes(piece.data() + piece_offset_, size));
    piece_offset_ += size;
  }
}

}  // namespace dsgd
