#include "ingest/shuffle/bundle.h"

#include <algorithm>
#include <span>
#include <utility>

namespace dsgd::shuffle {
namespace {

// A piece starts with 8 bytes: its size, and above that its key.
constexpr size_t kHeaderBytes = 8;
constexpr int kSizeBits = 48;

size_t GetFramedSize(size_t size) { return kHeaderBytes + (size + 7) / 8 * 8; }

Buffer PackBundle(std::span<const OutgoingPiece> pieces) {
  size_t size = kPaddingBytes;
  for (const OutgoingPiece& piece : pieces) size += GetFramedSize(piece.bytes.size());
  Buffer bundle = Buffer::Allocate(size);
  char* output = bundle.AsMutableSpan<char>().data();
  for (const OutgoingPiece& piece : pieces) {
    char* const end = output + GetFramedSize(piece.bytes.size());
    WriteInteger(output, uint64_t{piece.key} << kSizeBits | piece.bytes.size(), kHeaderBytes);
    std::fill(std::ranges::copy(piece.bytes, output).out, end, 0);
    output = end;
  }
  std::fill_n(output, kPaddingBytes, 0);
  return bundle;
}

}  // namespace

void SendPieces(const std::vector<OutgoingPiece>& pieces, const Outbox& outbox) {
  std::vector<Bundle> bundles;
  for (size_t first = 0, end = 0; first < pieces.size(); first = end) {
    while (end < pieces.size() && pieces[end].destination == pieces[first].destination) ++end;
    bundles.push_back({pieces[first].destination, PackBundle({&pieces[first], end - first})});
  }
  if (!bundles.empty()) outbox(std::move(bundles));
}

void SendStripeStreams(const Grid& grid, std::span<const ByteWriter> streams, const Outbox& outbox,
                       uint32_t first_key) {
  std::vector<OutgoingPiece> pieces;
  for (uint32_t stripe = 0; stripe < grid.size; ++stripe) {
    if (streams[stripe].size() == 0) continue;
    pieces.push_back({grid.GetSegment(stripe), first_key + stripe, streams[stripe].GetBytes()});
  }
  SendPieces(pieces, outbox);
}

uint32_t GetFirstKey(const Buffer& bundle) {
  return LoadInteger(reinterpret_cast<const char*>(bundle.data()), kHeaderBytes) >> kSizeBits;
}

std::vector<Pieces> UnpackBundles(std::vector<Buffer> bundles, uint32_t first_key,
                                  uint32_t key_count) {
  std::vector<Pieces> pieces(key_count);
  for (const Buffer& bundle : std::exchange(bundles, {})) {
    RequireValid(bundle.size() % 8 == 0, kIngestSubject, "bundle size");
    const Buffer content = bundle.Slice(0, bundle.size() - kPaddingBytes);
    for (size_t offset = 0; offset < content.size();) {
      const uint64_t header = content.Slice(offset, kHeaderBytes).AsSpan<uint64_t>()[0];
      const uint64_t index = (header >> kSizeBits) - first_key;
      const uint64_t size = header & ((uint64_t{1} << kSizeBits) - 1);
      RequireValid(index < key_count, kIngestSubject, "piece key");
      pieces[index].push_back(content.Slice(offset + kHeaderBytes, size));
      offset += GetFramedSize(size);
    }
  }
  return pieces;
}

std::vector<Pieces> ExtractPieces(std::vector<Buffer>& bundles, uint32_t first_key,
                                  uint32_t key_count) {
  const auto extracted = std::ranges::partition(
      bundles, [&](const Buffer& bundle) { return GetFirstKey(bundle) - first_key >= key_count; });
  std::vector<Pieces> pieces =
      UnpackBundles({extracted.begin(), extracted.end()}, first_key, key_count);
  bundles.erase(extracted.begin(), extracted.end());
  return pieces;
}

}  // namespace dsgd::shuffle
