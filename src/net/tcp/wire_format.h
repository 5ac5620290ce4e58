// The bytes on a peer connection. Integers are little-endian.
//
// After the TLS handshake the sender writes a Hello, and the receiver answers with an
// Acknowledgement that says where to resume. Then frames flow one way and acknowledgements the
// other. The frames of a session form one byte sequence, whose offsets are its sequence numbers.
//
// A frame is a series of pieces: a FramePrefix, the size of each attachment (8 bytes each), the
// header, each attachment, and a checksum (8 bytes) of all pieces between the first and the last.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "net/network.h"

namespace dsgd {

struct Hello {
  static constexpr size_t kMaxAddressBytes = 264;
  static constexpr size_t kEncodedBytes = 48 + 2 * kMaxAddressBytes;

  std::string Encode() const;
  // Throws kCorruption for another protocol or format version.
  static Hello Decode(std::string_view bytes);

  Address sender;
  Address receiver;
  Channel channel{};
  bool allows_plaintext = false;
  uint64_t incarnation = 0;   // Random for each sending process.
  uint64_t session = 0;       // Higher for each later session of the process.
  uint64_t attempt = 0;       // Higher for each later Hello of the process.
  uint64_t start_offset = 0;  // Of the first unacknowledged frame.
};

struct Acknowledgement {
  static constexpr size_t kEncodedBytes = 16;

  std::string Encode() const;
  static Acknowledgement Decode(std::string_view bytes);  // Throws kCorruption.

  // All earlier bytes have arrived, and all frames that end by this offset were delivered.
  uint64_t offset = 0;
  bool starts_plaintext = false;  // In the answer to a Hello: TLS ends after this message.
};

struct FramePrefix {
  // Covers the other fields and the frame's offset in its session.
  uint32_t ComputeChecksum(uint64_t frame_offset) const;

  uint64_t header_bytes = 0;
  uint64_t attachment_count = 0;
  uint64_t attachment_bytes = 0;
  uint32_t is_awaited = 0;  // The sender waits for the acknowledgement, so it is not delayed.
  uint32_t checksum = 0;
};

inline constexpr size_t kPrefixPiece = 0;
inline constexpr size_t kSizesPiece = 1;
inline constexpr size_t kHeaderPiece = 2;
inline constexpr size_t kFirstAttachmentPiece = 3;

// The checksum of a frame. It chains hashes of fixed-size chunks, so that both ends can compute it
// a little at a time, while the bytes are in cache.
class FrameChecksum {
 public:
  static constexpr size_t kChunkBytes = 64 << 10;

  // Adds the chunks of the piece `index` that start before `end_offset` and were not yet added.
  // Pieces are passed in order; an earlier one is ignored.
  void Extend(size_t index, std::span<const std::byte> piece, size_t end_offset);
  const uint64_t& GetValue() const { return value_; }

 private:
  uint64_t value_ = 0;
  size_t piece_index_ = 0;
  size_t piece_offset_ = 0;
};

}  // namespace dsgd
