#include "net/tcp/frame_encoder.h"

#include <algorithm>

#include "base/error.h"

namespace dsgd {

std::span<const std::byte> FrameEncoder::Frame::GetPiece(size_t index) const {
  if (index == kPrefixPiece) return std::as_bytes(std::span(&prefix, 1));
  if (index == kSizesPiece) return std::as_bytes(std::span(sizes));
  if (index == kHeaderPiece) return std::as_bytes(std::span(packet.header));
  if (index + 1 == GetPieceCount()) return std::as_bytes(std::span(&checksum.GetValue(), 1));
  return packet.attachments[index - kFirstAttachmentPiece].AsSpan<std::byte>();
}

void FrameEncoder::Append(Packet packet, std::function<void()> on_delivered) {
  const uint64_t offset = frames_.empty() ? start_offset_ : frames_.back().end_offset;
  Frame frame{.packet = std::move(packet), .on_delivered = std::move(on_delivered)};
  FramePrefix& prefix = frame.prefix;
  frame.sizes.reserve(frame.packet.attachments.size());
  for (const Buffer& attachment : frame.packet.attachments) {
    frame.sizes.push_back(attachment.size());
    prefix.attachment_bytes += attachment.size();
  }
  prefix.header_bytes = frame.packet.header.size();
  prefix.attachment_count = frame.sizes.size();
  prefix.is_awaited = frame.on_delivered != nullptr;
  prefix.checksum = prefix.ComputeChecksum(offset);
  frame.end_offset = offset + sizeof(prefix) + sizeof(uint64_t) * (prefix.attachment_count + 1) +
                     prefix.header_bytes + prefix.attachment_bytes;
  frames_.push_back(std::move(frame));
}

std::span<iovec> FrameEncoder::Gather(std::span<iovec> ranges, size_t max_bytes) {
  size_t count = 0;
  Position position = position_;
  while (position.frame < frames_.size() && count < ranges.size() && max_bytes > 0) {
    Frame& frame = frames_[position.frame];
    const std::span<const std::byte> piece = frame.GetPiece(position.piece);
    const size_t size = std::min(piece.size() - position.offset, max_bytes);
    if (position.piece != kPrefixPiece && position.piece + 1 != frame.GetPieceCount()) {
      frame.checksum.Extend(position.piece, piece, position.offset + size);
    }
    if (size > 0) ranges[count++] = {const_cast<std::byte*>(&piece[position.offset]), size};
    max_bytes -= size;
    Step(position, size);
  }
  return ranges.first(count);
}

void FrameEncoder::Advance(size_t byte_count) {
  write_offset_ += byte_count;
  max_write_offset_ = std::max(max_write_offset_, write_offset_);
  while (byte_count > 0) {
    const size_t piece_size = frames_[position_.frame].GetPiece(position_.piece).size();
    const size_t size = std::min(piece_size - position_.offset, byte_count);
    Step(position_, size);
    byte_count -= size;
  }
}

void FrameEncoder::Seek(uint64_t offset) {
  if (offset < start_offset_ || offset > max_write_offset_) {
    throw Error(ErrorCode::kCorruption, "the resume offset {} is outside [{}, {}]", offset,
                start_offset_, max_write_offset_);
  }
  position_ = {};
  write_offset_ = start_offset_;
  Advance(offset - start_offset_);
}

std::optional<std::function<void()>> FrameEncoder::PopAcknowledged(uint64_t offset) {
  DSGD_CHECK(offset <= write_offset_);
  if (frames_.empty() || frames_.front().end_offset > offset) return std::nullopt;
  std::function<void()> on_delivered = std::move(frames_.front().on_delivered);
  start_offset_ = frames_.front().end_offset;
  frames_.pop_front();
  --position_.frame;
  return on_delivered;
}

void FrameEncoder::Step(Position& position, size_t byte_count) const {
  const Frame& frame = frames_[position.frame];
  position.offset += byte_count;
  if (position.offset < frame.GetPiece(position.piece).size()) return;
  position.offset = 0;
  if (++position.piece == frame.GetPieceCount()) position = {position.frame + 1};
}

}  // namespace dsgd
