#pragma once

#include <optional>
#include <vector>

#include "net/tcp/wire_format.h"

namespace dsgd {

struct DecodedFrame {
  Packet packet;
  bool is_awaited = false;
};

// Reassembles the frames of a session. The caller reads bytes directly into their final buffers.
class FrameDecoder {
 public:
  // Discards the partial frame, if any, and expects a frame that starts at `frame_offset`.
  void Reset(uint64_t frame_offset);

  uint64_t GetFrameOffset() const { return frame_offset_; }
  uint64_t GetOffset() const { return offset_; }

  // Returns where the next bytes belong. It is never empty.
  std::span<std::byte> GetTarget() { return GetPiece().subspan(piece_offset_); }

  // Accepts `byte_count` bytes that were written to GetTarget(), and returns the frame that they
  // complete, if any. If the frame is corrupt or memory is short, it rewinds to the frame's start
  // and throws.
  std::optional<DecodedFrame> Advance(size_t byte_count);

 private:
  bool IsAtChecksum() const { return piece_ == kFirstAttachmentPiece + sizes_.size(); }
  std::span<std::byte> GetPiece();
  void StartNextPiece();
  void CheckPrefix() const;
  void CheckSizes() const;
  DecodedFrame FinishFrame();

  uint64_t frame_offset_ = 0;
  uint64_t offset_ = 0;
  size_t piece_ = kPrefixPiece;
  size_t piece_offset_ = 0;
  FramePrefix prefix_;
  std::vector<uint64_t> sizes_;
  Packet packet_;
  FrameChecksum checksum_;
  uint64_t expected_checksum_ = 0;
};

}  // namespace dsgd
