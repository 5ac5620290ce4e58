#include "net/tcp/frame_decoder.h"

#include <utility>

#include "base/buffer_pool.h"
#include "base/error.h"

namespace dsgd {
namespace {

// Far above any packet that fits in memory. They keep the size arithmetic from overflowing.
constexpr uint64_t kMaxHeaderBytes = uint64_t{1} << 31;
constexpr uint64_t kMaxAttachmentCount = uint64_t{1} << 28;
constexpr uint64_t kMaxAttachmentBytes = uint64_t{1} << 40;
// Parcels and their chunks are at most this large. A larger attachment may be kept for a whole job.
constexpr uint64_t kMaxPooledBytes = 256 << 10;

}  // namespace

void FrameDecoder::Reset(uint64_t frame_offset) {
  *this = {};
  frame_offset_ = offset_ = frame_offset;
}

std::optional<DecodedFrame> FrameDecoder::Advance(size_t byte_count) {
  offset_ += byte_count;
  piece_offset_ += byte_count;
  try {
    while (true) {
      const std::span<const std::byte> piece = GetPiece();
      const bool is_complete = piece_offset_ == piece.size();
      if (piece_ != kPrefixPiece && !IsAtChecksum()) {
        const size_t partial_chunk = is_complete ? 0 : piece_offset_ % FrameChecksum::kChunkBytes;
        checksum_.Extend(piece_, piece, piece_offset_ - partial_chunk);
      }
      if (!is_complete) return std::nullopt;
      if (IsAtChecksum()) return FinishFrame();
      StartNextPiece();
    }
  } catch (...) {
    Reset(frame_offset_);
    throw;
  }
}

std::span<std::byte> FrameDecoder::GetPiece() {
  if (piece_ == kPrefixPiece) return std::as_writable_bytes(std::span(&prefix_, 1));
  if (piece_ == kSizesPiece) return std::as_writable_bytes(std::span(sizes_));
  if (piece_ == kHeaderPiece) return std::as_writable_bytes(std::span(packet_.header));
  if (IsAtChecksum()) return std::as_writable_bytes(std::span(&expected_checksum_, 1));
  return packet_.attachments.back().AsMutableSpan<std::byte>();
}

void FrameDecoder::StartNextPiece() {
  ++piece_;
  piece_offset_ = 0;
  if (piece_ == kSizesPiece) {
    CheckPrefix();
    sizes_.resize(prefix_.attachment_count);
  } else if (piece_ == kHeaderPiece) {
    CheckSizes();
    packet_.header.resize(prefix_.header_bytes);
    packet_.attachments.reserve(sizes_.size());
  } else if (!IsAtChecksum()) {
    const uint64_t size = sizes_[piece_ - kFirstAttachmentPiece];
    packet_.attachments.push_back(size <= kMaxPooledBytes ? AllocatePooledBuffer(size)
                                                          : Buffer::Allocate(size));
  }
}

void FrameDecoder::CheckPrefix() const {
  if (prefix_.checksum != prefix_.ComputeChecksum(frame_offset_)) {
    throw Error(ErrorCode::kCorruption, "checksum mismatch in the frame prefix at offset {}",
                frame_offset_);
  }
  if (prefix_.header_bytes > kMaxHeaderBytes || prefix_.attachment_count > kMaxAttachmentCount ||
      prefix_.attachment_bytes > kMaxAttachmentBytes) {
    throw Error(ErrorCode::kCorruption,
                "oversized frame: a header of {} bytes and {} attachments of {} bytes",
                prefix_.header_bytes, prefix_.attachment_count, prefix_.attachment_bytes);
  }
}

void FrameDecoder::CheckSizes() const {
  unsigned __int128 total = 0;
  for (const uint64_t size : sizes_) total += size;
  if (total != prefix_.attachment_bytes) {
    throw Error(ErrorCode::kCorruption, "the attachment sizes at offset {} do not add up to {}",
                frame_offset_, prefix_.attachment_bytes);
  }
}

DecodedFrame FrameDecoder::FinishFrame() {
  if (checksum_.GetValue() != expected_checksum_) {
    throw Error(ErrorCode::kCorruption, "checksum mismatch in the frame at offset {}",
                frame_offset_);
  }
  DecodedFrame frame{std::move(packet_), prefix_.is_awaited != 0};
  Reset(offset_);
  return frame;
}

}  // namespace dsgd
