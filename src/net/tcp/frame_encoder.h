#pragma once

#include <sys/uio.h>

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "net/tcp/wire_format.h"

namespace dsgd {

// The unacknowledged packets of a session, as a sequence of bytes with a write position. It copies
// no payload.
class FrameEncoder {
 public:
  void Append(Packet packet, std::function<void()> on_delivered);

  bool IsEmpty() const { return frames_.empty(); }
  bool HasUnwrittenBytes() const { return position_.frame < frames_.size(); }
  uint64_t GetStartOffset() const { return start_offset_; }
  uint64_t GetWriteOffset() const { return write_offset_; }

  // Describes up to `max_bytes` from the write position in a prefix of `ranges`, and returns it.
  std::span<iovec> Gather(std::span<iovec> ranges, size_t max_bytes);
  // Advances the write position over bytes that Gather returned.
  void Advance(size_t byte_count);
  // Moves the write position. Throws kCorruption unless `offset` is retained and was reached
  // before.
  void Seek(uint64_t offset);

  // If the first frame ends by `offset`, which must not exceed the write position, removes it and
  // returns its callback.
  std::optional<std::function<void()>> PopAcknowledged(uint64_t offset);

 private:
  struct Frame {
    size_t GetPieceCount() const { return kFirstAttachmentPiece + sizes.size() + 1; }
    std::span<const std::byte> GetPiece(size_t index) const;

    FramePrefix prefix;
    std::vector<uint64_t> sizes;
    Packet packet;
    FrameChecksum checksum;
    uint64_t end_offset = 0;
    std::function<void()> on_delivered;
  };

  struct Position {
    size_t frame = 0;
    size_t piece = 0;
    size_t offset = 0;
  };

  // Advances `position` by `byte_count` within its piece, and to the next piece at its end.
  void Step(Position& position, size_t byte_count) const;

  std::deque<Frame> frames_;
  Position position_;
  uint64_t start_offset_ = 0;
  uint64_t write_offset_ = 0;
  uint64_t max_write_offset_ = 0;
};

}  // namespace dsgd
