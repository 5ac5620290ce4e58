// The unit of all-to-all traffic. A piece is a byte stream for one key (a stripe, a column or an
// item bucket), and a bundle is one buffer of pieces for one worker.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "engine/grid.h"
#include "ingest/shuffle/byte_stream.h"

namespace dsgd::shuffle {

struct Bundle {
  uint32_t destination = 0;
  Buffer bytes;
};

// Sends bundles in the current round. Thread-safe.
using Outbox = std::function<void(std::vector<Bundle>)>;

// The pieces of one key, in no defined order. Each is aligned to 8 bytes and followed by
// kPaddingBytes readable bytes.
using Pieces = std::vector<Buffer>;

struct OutgoingPiece {
  uint32_t destination = 0;
  uint32_t key = 0;
  std::string_view bytes;
};

// Copies `pieces`, in which equal destinations are adjacent, into bundles and sends them.
void SendPieces(const std::vector<OutgoingPiece>& pieces, const Outbox& outbox);
// Sends each of `streams` that is not empty to the worker of the stripe with its index. The key is
// that index plus `first_key`.
void SendStripeStreams(const Grid& grid, std::span<const ByteWriter> streams, const Outbox& outbox,
                       uint32_t first_key = 0);

// Returns 0 if `bundle` has no piece. It has at least kPaddingBytes.
uint32_t GetFirstKey(const Buffer& bundle);

// Returns the pieces of each key in [first_key, first_key + key_count). Throws kCorruption if a
// bundle is malformed or has another key.
std::vector<Pieces> UnpackBundles(std::vector<Buffer> bundles, uint32_t first_key,
                                  uint32_t key_count);
// The same for the bundles whose first key is in that range, which it removes from `bundles`.
std::vector<Pieces> ExtractPieces(std::vector<Buffer>& bundles, uint32_t first_key,
                                  uint32_t key_count);

}  // namespace dsgd::shuffle
