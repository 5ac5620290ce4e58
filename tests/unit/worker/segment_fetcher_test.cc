#include "worker/replica/segment_fetcher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "base/error.h"
#include "base/hash.h"

namespace dsgd {
namespace {

constexpr uint32_t kOwner = 2;

std::vector<Buffer> CreateBuffers(const std::vector<size_t>& sizes) {
  std::mt19937 random(sizes.back());
  std::vector<Buffer> buffers;
  for (const size_t size : sizes) {
    std::ranges::generate(buffers.emplace_back(Buffer::Allocate(size)).AsMutableSpan<uint8_t>(),
                          std::ref(random));
  }
  return buffers;
}

bool HasFetched(const SegmentFetcher& fetcher, const std::vector<Buffer>& expected) {
  return fetcher.IsComplete() && std::ranges::equal(fetcher.GetTarget()->GetBuffers(), expected, {},
                                                    &Buffer::AsText, &Buffer::AsText);
}

void DeliverPart(SegmentFetcher& fetcher, uint32_t node, const RatingsPart& part) {
  if (!fetcher.AcceptPart(node, part)) return;
  EXPECT_FALSE(fetcher.HasPart(part.index));
  fetcher.GetTarget()->DecodePart(part);
  fetcher.FinishPart(part.index);
}

TEST(SegmentFetcherTest, ASlowOwnerSendsMostPartsOnce) {
  const std::vector<Buffer> buffers = CreateBuffers({100, 0, 5'000'000, 7, 300'000});
  std::array fetchers = {SegmentFetcher(0, kOwner, 1), SegmentFetcher(1, kOwner, 0)};
  std::array<std::vector<SegmentFetcher::Request>, 2> requests;
  int owner_part_count = 0;
  for (uint32_t step = 0; step < 400; ++step) {
    const uint32_t node = step % 2;
    std::ranges::copy(fetchers[node].TakeRequests(), std::back_inserter(requests[node]));
    bool can_owner_send = step % 5 == 0;
    std::erase_if(requests[node], [&](SegmentFetcher::Request request) {
      const bool is_for_owner = request.node == kOwner;
      if (is_for_owner ? !std::exchange(can_owner_send, false)
                       : !fetchers[1 - node].HasPart(request.part)) {
        return false;
      }
      owner_part_count += is_for_owner ? 1 : 0;
      DeliverPart(fetchers[node], request.node,
                  is_for_owner ? PartedBuffers(buffers).EncodePart(request.part)
                               : fetchers[1 - node].GetTarget()->EncodePart(request.part));
      return true;
    });
    if (fetchers[0].IsComplete() && fetchers[1].IsComplete()) break;
  }
  for (const SegmentFetcher& fetcher : fetchers) EXPECT_TRUE(HasFetched(fetcher, buffers));
  EXPECT_LE(owner_part_count, 17 + 3);
}

TEST(SegmentFetcherTest, NeedsOnlyTheOwnerAndFollowsAChangeOfItsEncoding) {
  std::vector<Buffer> buffers = CreateBuffers({100, 3'000'000, 2'000'000});
  SegmentFetcher fetcher(0, kOwner, 1);
  const RatingsPart outdated_part = PartedBuffers(buffers).EncodePart(9);
  for (int step = 0; step < 20; ++step) {
    if (step == 3) buffers = CreateBuffers({100, 3'000'000, 0});
    for (const auto [node, part] : fetcher.TakeRequests()) {
      if (node == kOwner) DeliverPart(fetcher, kOwner, PartedBuffers(buffers).EncodePart(part));
    }
    DeliverPart(fetcher, 1, outdated_part);
  }
  EXPECT_TRUE(HasFetched(fetcher, buffers));
}

TEST(SegmentFetcherTest, FetchesNoByteOfAKnownBuffer) {
  const std::vector<Buffer> buffers = CreateBuffers({300'000, 2'000'000, 7, 3'000'000, 50});
  SegmentFetcher fetcher(0, kOwner, std::nullopt);
  fetcher.AddKnownBuffer(3, Buffer::CopyFrom(buffers[3].AsText()));
  fetcher.AddKnownBuffer(1, CreateBuffers({5})[0]);  // Its size differs.
  DeliverPart(fetcher, kOwner, PartedBuffers(buffers).EncodePart(0));
  DeliverPart(fetcher, kOwner, PartedBuffers(buffers).EncodePart(1, {1}));  // It is ignored.
  size_t byte_count = 0;
  size_t part_count = 0;
  for (int step = 0; step < 20; ++step) {
    for (const auto [node, index] : fetcher.TakeRequests()) {
      const RatingsPart part = PartedBuffers(buffers).EncodePart(index, fetcher.GetKnownIndices());
      for (const Buffer& slice : part.slices) byte_count += slice.size();
      ++part_count;
      DeliverPart(fetcher, node, part);
    }
  }
  EXPECT_TRUE(HasFetched(fetcher, buffers));
  EXPECT_LT(byte_count, 2'000'000);
  EXPECT_LE(part_count, 8);
}

TEST(SegmentFetcherTest, RejectsAPartOfTheWrongSize) {
  SegmentFetcher fetcher(0, kOwner, std::nullopt);
  EXPECT_THROW(DeliverPart(fetcher, kOwner, {0, {100}, CreateBuffers({101})}), Error);
}

TEST(SegmentFetcherTest, StopsRequestingWhileManyPartsAreUndecoded) {
  PartedBuffers source(CreateBuffers({5'000'000}));
  SegmentFetcher fetcher(0, kOwner, std::nullopt);
  std::vector<uint32_t> accepted_parts;
  for (int step = 0; step < 20; ++step) {
    for (const auto [node, part] : fetcher.TakeRequests()) {
      if (fetcher.AcceptPart(node, source.EncodePart(part))) accepted_parts.push_back(part);
    }
  }
  EXPECT_LE(accepted_parts.size(), 9);
  for (const uint32_t part : accepted_parts) fetcher.FinishPart(part);
  EXPECT_EQ(fetcher.TakeRequests().size(), 3);
}

TEST(PartedBuffersTest, CompressesIdsAndRejectsADamagedSlice) {
  std::string ids;
  for (uint64_t index = 0; index < 5000; ++index) ids += fmt::format("{:016x}", MixBits(index));
  const std::vector<Buffer> buffers = {CreateBuffers({100'000})[0], Buffer::CopyFrom(ids)};
  RatingsPart part = PartedBuffers(buffers).EncodePart(0);
  size_t byte_count = 0;
  for (const Buffer& slice : part.slices) byte_count += slice.size();
  EXPECT_LT(byte_count, 100'000 + ids.size() * 6 / 10);
  PartedBuffers target(part.buffer_sizes);
  target.DecodePart(part);
  EXPECT_EQ(target.GetBuffers()[0].AsText(), buffers[0].AsText());
  EXPECT_EQ(target.GetBuffers()[1].AsText(), ids);
  part.slices.back() = part.slices.back().Slice(0, part.slices.back().size() - 1);
  EXPECT_THROW(target.DecodePart(part), Error);
}

}  // namespace
}  // namespace dsgd
