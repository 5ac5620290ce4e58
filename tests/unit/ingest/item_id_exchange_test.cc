#include "ingest/shuffle/item_id_exchange.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/proto.h"
#include "decoded_dataset.h"
#include "ingest/shuffle/partitioner.h"
#include "simulated_ingest.h"
#include "support/memory_input_source.h"

namespace dsgd::shuffle {
namespace {

constexpr uint32_t kGridSize = 4;
constexpr size_t kItemCount = 400;
constexpr size_t kUserCount = 40;

std::string CreateItemId(uint64_t number) { return fmt::format("item-{:0100}", number); }

// Every user has every item.
std::vector<TestRating> CreateDenseRatings() {
  std::vector<TestRating> ratings;
  for (size_t user = 0; user < kUserCount; ++user) {
    for (size_t item = 0; item < kItemCount; ++item)
      ratings.push_back({std::to_string(user), CreateItemId(item), 1});
  }
  return ratings;
}

IngestSpec CreateExchangeSpec(const std::vector<TestRating>& ratings, uint32_t worker_count) {
  return {.options = {.objective = Objective::kPlays,
                      .seed = 1,
                      .grid_size = kGridSize,
                      .partitioning = Partitioning::kEqualWidth},
          .source = std::make_shared<MemoryInputSource>(ratings, std::vector<TestRating>(), 1000),
          .min_item_pairs = 2,
          .worker_count = worker_count};
}

TEST(ItemIdExchangeTest, SendsEachIdLessThanTwice) {
  SimulatedIngest ingest(CreateExchangeSpec(CreateDenseRatings(), kGridSize), 0);
  size_t id_count = 0;
  ingest.on_send = [&](const Packet& packet) {
    const auto header = ParseProto<proto::ingest::PacketHeader>(packet.header);
    for (int index = 0; index < header.entries_size(); ++index) {
      const auto& entry = header.entries(index);
      if (entry.round() == 0 || entry.kind() != proto::ingest::PacketHeader::BUNDLE) continue;
      const std::string_view bytes = packet.attachments[index].AsText();
      for (size_t offset = 0; (offset = bytes.find("item-", offset)) != bytes.npos; ++offset)
        ++id_count;
    }
  };
  EXPECT_EQ(ingest.Run()[0].summary.item_count, kItemCount);
  EXPECT_LT(id_count, 2 * kItemCount);  // Two lists from each other worker would have 6 per item.
}

TEST(ItemIdExchangeTest, SeparatesIdsWithEqualOfferedHashes) {
  const std::array colliding_ids = {CreateItemId(3322390), CreateItemId(5732315)};
  const auto get_offered_hash = [](const std::string& id) {
    const uint64_t hash = IdView::FromText(id).ComputeHash(GetHashKey(1, Side::kItems));
    return std::pair(ReduceToRange(hash, kGridSize),
                     GetHashInBucket(hash, kGridSize) >> (64 - kOfferedHashBits));
  };
  ASSERT_EQ(get_offered_hash(colliding_ids[0]), get_offered_hash(colliding_ids[1]));
  // The two ids are on different workers, or on the same one, depending on the users.
  for (size_t other_user = 0; other_user < 8; ++other_user) {
    std::vector<TestRating> ratings = CreateDenseRatings();
    for (const std::string user : {"0", "1"}) ratings.push_back({user, colliding_ids[0], 2});
    ratings.push_back({std::to_string(other_user), colliding_ids[1], 3});
    const DecodedDataset expected =
        DecodeDataset(SimulatedIngest(CreateExchangeSpec(ratings, 1), 0).Run());
    const DecodedDataset actual =
        DecodeDataset(SimulatedIngest(CreateExchangeSpec(ratings, kGridSize), 0).Run());
    EXPECT_EQ(actual.summary.item_count, kItemCount + 1);  // The second id is rare.
    EXPECT_EQ(actual.summary_json, expected.summary_json);
    EXPECT_TRUE(actual.stripes == expected.stripes);
  }
}

}  // namespace
}  // namespace dsgd::shuffle
