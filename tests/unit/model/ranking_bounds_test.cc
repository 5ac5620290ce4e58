#include "model/ranking_bounds.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/hash.h"
#include "model/kernel/random_block.h"
#include "model/ranking.h"
#include "model/rows/row_scorer.h"
#include "model/sampled_users.h"
#include "scoring/top_k.h"

namespace dsgd {
namespace {

// `bound` must admit a complete ranking of `scores`, and fewer than 20 further items.
void ExpectTightLowerBound(double bound, std::vector<double> scores, double lowest_score) {
  std::ranges::sort(scores, std::greater());
  scores.resize(2 * kRecallCutoff, lowest_score);
  EXPECT_LE(bound, scores[kRecallCutoff - 1]);
  EXPECT_GE(bound, scores.back());
}

TEST(RankingBoundsTest, BoundsTheLastScoreWithoutTheTrainingItems) {
  constexpr RowLayout kLayout(64);
  constexpr uint32_t kUserCount = 70;  // They have the even slots.
  const auto is_training = [](uint32_t slot, uint32_t item) {
    return HashCounter(MixBits(slot), item) % 3 == 0;
  };
  const auto get_row = [&](const Buffer& rows, size_t index) {
    return rows.AsText().substr(index * kLayout.row_bytes, kLayout.row_bytes);
  };
  for (const uint32_t item_count : {0, 19, 30, 500}) {
    SCOPED_TRACE(item_count);
    Buffer users = CreateRandomRows(kLayout, kUserCount);
    Buffer items = CreateRandomRows(kLayout, item_count, Side::kItems);
    for (Buffer* rows : {&users, &items}) {
      for (size_t offset = 0; offset < rows->size(); offset += kLayout.row_bytes) {
        kLayout.GetState(rows->mutable_data() + offset).bias =
            static_cast<float>(MixBits(offset) % 100) / 2000 - 0.04F;
      }
    }
    proto::model::Statistics statistics;
    for (uint32_t user = 0; user < kUserCount; ++user) {
      AddSampledRow(2 * user, get_row(users, user), statistics);
    }
    for (uint32_t item = 0; item < item_count; ++item) {
      proto::model::PopularItem& added = *statistics.add_popular_items();
      added.set_row(get_row(items, item));
      added.set_rating_count(1 + MixBits(item) % 100'000'000);
      for (uint32_t slot = 0; slot < 2 * kUserCount; ++slot) {
        if (is_training(slot, item)) added.add_slots(slot);
      }
    }

    const proto::model::SampledUsers planned = PlanRanking(kLayout, {}, statistics);
    RowScorer scorer(kLayout, users, items);
    for (uint32_t user = 0; user < kUserCount; ++user) {
      std::vector<double> scores;
      std::vector<double> counts;
      for (int item = 0; item < statistics.popular_items_size(); ++item) {
        if (is_training(2 * user, item)) continue;
        scores.push_back(scorer.ComputeScore(user, item));
        counts.push_back(static_cast<double>(statistics.popular_items(item).rating_count()));
      }
      ExpectTightLowerBound(planned.min_scores().at(static_cast<int>(user)), scores, kLowestScore);
      ExpectTightLowerBound(planned.min_rating_counts().at(static_cast<int>(user)), counts, 0);
    }
  }
}

}  // namespace
}  // namespace dsgd
