#include "ranking/segment_ranking.h"

#include <gtest/gtest.h>

#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/thread_pool.h"
#include "engine/known_item_blobs.h"
#include "model/blocks/block_packer.h"
#include "ranking/item_chunks.h"
#include "scoring/score.h"

namespace dsgd {
namespace {

constexpr uint32_t kRank = 8;
constexpr uint32_t kGridSize = 3;
constexpr uint32_t kStripeUserCount = 150;
constexpr uint32_t kColumnItemCount = 2000;
constexpr uint32_t kItemCount = kGridSize * kColumnItemCount;

using Rankings = std::map<uint64_t, std::vector<uint64_t>>;

bool IsKnownPair(uint64_t user, uint64_t item) { return HashCounter(user, item) % 3 == 0; }

// A version with one segment. Ids are row indices, and one item in 50 has a large norm.
class SegmentRankingTest : public testing::Test {
 protected:
  SegmentRankingTest() {
    SegmentData data{.keeps_known_items = true};
    std::vector<uint64_t> offsets = {0};
    for (ShardHeader header = CreateShardHeader(metadata); header.stripe < kGridSize;
         ++header.stripe) {
      const Shard shard{header, CreateTable(header, Side::kUsers),
                        CreateTable(header, Side::kItems)};
      segment.shards.push_back(AddBlob(shard.Encode()));
      data.stripes.push_back({.training = CreateBlocks(header.stripe)});
      offsets.push_back(offsets.back() + kColumnItemCount);
    }
    std::vector<uint64_t> hashes(kItemCount);
    for (uint32_t item = 0; item < kItemCount; ++item) {
      hashes[item] = ComputeItemHash(IdView::FromUnsigned(item), /*seed=*/0);
    }
    data.routes.offsets = Buffer::FromVector(offsets);
    data.item_hashes = Buffer::FromVector(hashes);
    for (const Buffer& blob : EncodeKnownItemBlobs(data, 0, SIZE_MAX)) {
      segment.known_items.push_back(AddBlob(blob));
    }
    chunks = SplitItems(segment, pool);
    for (const Buffer& blob : chunks.blobs) AddBlob(blob);
  }

  Digest AddBlob(const Buffer& blob) {
    return blobs.emplace(Digest::Compute(blob.AsText()), blob).first->first;
  }

  // The factors are exact in a shard's fixed-point rows.
  ShardTable CreateTable(const ShardHeader& header, Side side) {
    const size_t row_count = side == Side::kUsers ? kStripeUserCount : kColumnItemCount;
    std::vector<float>& features = side == Side::kUsers ? user_features : item_features;
    IdColumn ids;
    for (uint64_t id = header.stripe * row_count; ids.size() < row_count; ++id) {
      ids.Append(IdView::FromUnsigned(id));
      const float scale = side == Side::kUsers || id % 50 == 0 ? 0x1p-4F : 0x1p-10F;
      for (uint32_t k = 0; k < kRank; ++k) {
        features.push_back((static_cast<float>(HashCounter(id * row_count, k) % 33) - 16) * scale);
      }
    }
    return {ids, EncodeFactors(header, std::span(features).last(row_count * kRank),
                               std::vector<float>(row_count))};
  }

  static BlockTable CreateBlocks(uint32_t stripe) {
    std::vector<BlockEntry> entries(size_t{kItemCount} * kStripeUserCount);
    std::vector<uint64_t> offsets = {0};
    for (uint32_t column = 0; column < kGridSize; ++column) {
      BlockWriter writer(&entries[offsets.back()]);
      for (uint32_t item = 0; item < kColumnItemCount; ++item) {
        for (uint32_t user = 0; user < kStripeUserCount; ++user) {
          if (IsKnownPair(stripe * kStripeUserCount + user, column * kColumnItemCount + item)) {
            writer.Append(item, user, 1);
          }
        }
      }
      offsets.push_back(writer.GetEnd() - entries.data());
    }
    return PackBlocks({offsets, Buffer::FromVector(std::move(entries))});
  }

  Rankings ScoreEveryItem(size_t top_k) const {
    const FactorRows users{kRank, user_features};
    const FactorRows items{kRank, item_features};
    Rankings rankings;
    for (size_t user = 0; user < users.size(); ++user) {
      std::vector<std::pair<float, uint64_t>> entries;
      for (size_t item = 0; item < items.size(); ++item) {
        if (IsKnownPair(user, item)) continue;
        entries.emplace_back(-ComputeDot(users.GetFeatures(user), items.GetFeatures(item)), item);
      }
      std::ranges::sort(entries);
      entries.resize(std::min(entries.size(), top_k));
      for (const auto& [negated_score, item] : entries) rankings[user].push_back(item);
    }
    return rankings;
  }

  SegmentRankingSummary CheckRankings(size_t top_k, uint64_t memory_budget_bytes) {
    std::mutex mutex;
    Rankings rankings;
    const auto record_batch = [&](const RankingBatch& batch) {
      const std::lock_guard lock(mutex);
      for (size_t row = 0; row < batch.ids.size(); ++row) {
        for (int index = batch.offsets[row]; index < batch.offsets[row + 1]; ++index) {
          rankings[batch.ids[row].bits].push_back(batch.items[index].bits);
        }
      }
    };
    const auto write_part = [&](uint32_t, const RankingTableSchema&,
                                const RankingProducer& produce) { produce(record_batch); };
    const auto summary =
        RankSegment(segment, chunks.catalog, {top_k, memory_budget_bytes, write_part, [] {}}, pool);
    EXPECT_TRUE(rankings == ScoreEveryItem(top_k));
    return summary;
  }

  const Json metadata = {
      {"global_bias", 0},
      {"value_scale", 1},
      {"digest", ""},
      {"options", TrainingOptions{.rank = kRank}},
      {"dataset", DatasetSummary{.grid_size = kGridSize,
                                 .user_count = uint64_t{kGridSize} * kStripeUserCount,
                                 .item_count = kItemCount}}};
  ThreadPool pool{2};
  std::vector<float> user_features;
  std::vector<float> item_features;
  std::map<Digest, Buffer> blobs;
  SegmentBlobs segment{.metadata = metadata, .start_fetch = [this](const Digest& digest) {
                         return [blob = blobs.at(digest)] { return blob; };
                       }};
  ItemChunks chunks;
};

TEST_F(SegmentRankingTest, DoesNotFetchItemsThatNoUserNeeds) {
  const SegmentRankingSummary summary = CheckRankings(5, UINT64_MAX);
  EXPECT_EQ(summary.pass_count, 1);
  EXPECT_LT(summary.fetched_item_count, kItemCount / 5);
}

TEST_F(SegmentRankingTest, ASmallMemoryBudgetOnlyAddsPasses) {
  constexpr size_t kTopK = 3000;  // A stripe then has two row groups, and needs 29 MB.
  EXPECT_EQ(CheckRankings(kTopK, UINT64_MAX).pass_count, 1);
  EXPECT_EQ(CheckRankings(kTopK, 70'000'000).pass_count, 2);
  EXPECT_EQ(CheckRankings(kTopK, 0).pass_count, 2 * kGridSize);
}

TEST_F(SegmentRankingTest, ListsEveryUnknownItemIfTopKExceedsThem) {
  EXPECT_EQ(CheckRankings(100'000, UINT64_MAX).fetched_item_count, kItemCount);
}

}  // namespace
}  // namespace dsgd
