#include "worker/replica/segment_fetcher.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "base/error.h"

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
  return fetcher.IsComplete() &&
         std::ranges::equal(fetcher.GetBuffers(), expected, {}, &Buffer::AsText, &Buffer::AsText);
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
      fetchers[node].AcceptPart(
          request.node, RatingsPart::Slice(is_for_owner ? buffers : fetchers[1 - node].GetBuffers(),
                                           request.part));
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
  const RatingsPart outdated_part = RatingsPart::Slice(buffers, 9);
  for (int step = 0; step < 20; ++step) {
    if (step == 3) buffers = CreateBuffers({100, 3'000'000, 0});
    for (const auto [node, part] : fetcher.TakeRequests()) {
      if (node == kOwner) fetcher.AcceptPart(kOwner, RatingsPart::Slice(buffers, part));
    }
    fetcher.AcceptPart(1, outdated_part);
  }
  EXPECT_TRUE(HasFetched(fetcher, buffers));
}

TEST(SegmentFetcherTest, RejectsAPartOfTheWrongSize) {
  SegmentFetcher fetcher(0, kOwner, std::nullopt);
  EXPECT_THROW(fetcher.AcceptPart(kOwner, {0, {100}, CreateBuffers({101})}), Error);
}

}  // namespace
}  // namespace dsgd
