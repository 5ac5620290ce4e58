// One segment with the shape of a job of 25B plays, 400M users and 60M items at grid size 2,048.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <random>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "model/kernel/random_block.h"

namespace dsgd {

class LargeStripes {
 public:
  static constexpr uint32_t kStripeUserCount = 197'000;
  static constexpr uint32_t kColumnItemCount = 29'000;

  struct Block {
    std::vector<BlockEntry> entries;
    std::byte* user_rows;
    std::byte* item_rows;
  };

  LargeStripes(const RowLayout& layout, size_t stripe_count)
      : user_rows_(stripe_count, CreateRandomRows(layout, kStripeUserCount)),
        item_rows_(CreateRandomRows(layout, kColumnItemCount, Side::kItems)),
        // The users' activity is log-logistic, as in generated data.
        user_distribution_(kStripeUserCount, 0, 1, [this](double) {
          return std::min(std::pow(1 / DrawUniform() - 1, 1 / 1.6), 400.0);
        }) {
    for (Buffer& rows : user_rows_) rows.MakeUnique();
    for (uint32_t column = 0; blocks_.size() < kMinBlockCount; ++column) AddColumn(column);
  }

  // In the order of training: each column visits all stripes.
  const std::vector<Block>& GetBlocks() const { return blocks_; }

 private:
  using Pairs = std::vector<std::pair<uint32_t, uint32_t>>;  // Item and user.

  static constexpr uint32_t kGridSize = 2048;
  static constexpr uint32_t kBlockRatingCount = 6000;
  static constexpr uint32_t kMinBlockCount = 1024;

  double DrawUniform() { return std::uniform_real_distribution()(generator_); }

  // The item of rank r has a probability proportional to 1 / (r + kZipfOffset), and a column has
  // one item of every kGridSize ranks.
  Pairs DrawPairs(uint32_t column) {
    constexpr double kZipfOffset = 50;
    constexpr double kRankRatio = kGridSize * kColumnItemCount / kZipfOffset;
    Pairs pairs(kBlockRatingCount);
    for (auto& [item, user] : pairs) {
      const double rank = kZipfOffset * (std::pow(kRankRatio, DrawUniform()) - 1);
      item =
          HashCounter(MixBits(column), static_cast<uint64_t>(rank) / kGridSize) % kColumnItemCount;
      user = user_distribution_(generator_);
    }
    std::ranges::sort(pairs);
    pairs.erase(std::unique(pairs.begin(), pairs.end()), pairs.end());
    return pairs;
  }

  // Only the items that the segment has rated visit it, and all columns reuse one buffer.
  void AddColumn(uint32_t column) {
    std::vector<Pairs> stripes(user_rows_.size());
    std::vector<uint32_t> row_indices(kColumnItemCount);
    for (Pairs& pairs : stripes) {
      pairs = DrawPairs(column);
      for (const auto& [item, user] : pairs) row_indices[item] = 1;
    }
    std::exclusive_scan(row_indices.begin(), row_indices.end(), row_indices.begin(), 0U);
    for (size_t stripe = 0; stripe < stripes.size(); ++stripe) {
      std::vector<BlockEntry> entries(2 * stripes[stripe].size());
      BlockWriter writer(entries.data());
      for (const auto& [item, user] : stripes[stripe]) {
        writer.Append(row_indices[item], user, static_cast<float>(1 + DrawUniform()));
      }
      blocks_.push_back({{entries.data(), writer.GetEnd()},
                         user_rows_[stripe].mutable_data(),
                         item_rows_.mutable_data()});
    }
  }

  std::vector<Buffer> user_rows_;
  Buffer item_rows_;
  std::mt19937_64 generator_;
  std::discrete_distribution<uint32_t> user_distribution_;
  std::vector<Block> blocks_;
};

}  // namespace dsgd
