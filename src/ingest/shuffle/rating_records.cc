#include "ingest/shuffle/rating_records.h"

#include <algorithm>
#include <cstring>

namespace dsgd::shuffle {
namespace {

// Large enough for huge pages and for pieces whose framing is negligible.
constexpr size_t kMinFlushBytes = size_t{4} << 20;
constexpr size_t kMinMeanPieceBytes = 2048;

}  // namespace

RecordWriter::RecordWriter(Grid grid, bool is_validation, const Outbox& outbox)
    : grid_(grid),
      is_validation_(is_validation),
      outbox_(outbox),
      streams_(grid.size),
      flush_bytes_(std::max(kMinFlushBytes, grid.size * kMinMeanPieceBytes)) {}

void RecordWriter::Flush() {
  std::vector<OutgoingPiece> pieces;
  for (uint32_t stripe = 0; stripe < grid_.size; ++stripe) {
    Stream& stream = streams_[stripe];
    if (stream.record_count == 0) continue;
    pieces.push_back({grid_.GetSegment(stripe), stripe, stream.bytes.GetBytes()});
    const uint32_t header = stream.record_count * 2 + is_validation_;
    // Clear keeps the bytes, so the header is written over its placeholder.
    stream.bytes.Clear();
    std::memcpy(stream.bytes.Reserve(0), &header, sizeof(header));
    stream.record_count = 0;
  }
  SendPieces(pieces, outbox_);
  buffered_bytes_ = 0;
}

}  // namespace dsgd::shuffle
