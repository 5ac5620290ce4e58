// Trains generated plays with each set of options, and ranks all items for 50,000 test users.
//
//   generated_plays_quality ratings=3000000000,seed=11 '{"initialization":"random","epochs":8}'
//   '{}'
//
// It prints NDCG@10, its ratio to the first model's with the standard error of that ratio, and
// NDCG@10 of the tail. The last ranks each test item outside the most played 5% among 256 items of
// about the same popularity. All models share one ingest, which takes 13 bytes per play.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <ranges>
#include <unordered_map>

#include "base/thread_pool.h"
#include "engine/blocking_engine.h"
#include "io/synthetic/synthetic_dataset.h"
#include "local/local_training.h"
#include "model/rows/row_math.h"
#include "model/schedule/schedule.h"
#include "scoring/item_index.h"
#include "scoring/metrics.h"

namespace dsgd {
namespace {

constexpr size_t kUserCount = 50'000;
constexpr size_t kBatchSize = 250;
constexpr size_t kCutoff = 10;
constexpr uint32_t kTailGroupSize = 256;
constexpr RowLayout kLayout(128);

struct RowPosition {
  uint32_t stripe;
  uint32_t index;
};

// Items are numbered by descending popularity.
struct TestUser {
  RowPosition position;
  std::vector<uint32_t> test_items;
  std::vector<uint32_t> training_items;
};

struct UserMetrics {
  double ndcg = 0;
  double tail_gain = 0;
  double tail_count = 0;
};

class Evaluator {
 public:
  Evaluator(const SegmentData& segment, const std::string& input, Executor& executor)
      : executor_(executor) {
    IndexItems(segment);
    const auto test_items = ReadTestItems(input);
    std::vector<std::vector<TestUser>> users(segment.stripes.size());
    RunParallelFor(executor, users.size(), [&](size_t index) {
      users[index] = FindTestUsers(segment.stripes[index], test_items);
    });
    std::ranges::move(users | std::views::join, std::back_inserter(users_));
    users_.resize(std::min(users_.size(), kUserCount));
  }

  std::vector<UserMetrics> EvaluateRows(const std::vector<StripeRows>& rows) const {
    std::vector<float> features(items_.size() * kLayout.rank);
    for (size_t item = 0; item < items_.size(); ++item) {
      const auto [stripe, index] = items_[item];
      UnpackFactors(kLayout, rows[stripe].items.data() + index * kLayout.row_bytes,
                    &features[item * kLayout.rank]);
    }
    const FactorRows items{kLayout.rank, features};
    const ItemIndex item_index(Similarity::kPrediction, items,
                               {.id_type = IdType::kUint64, .row_ids = &item_ids_}, &executor_);
    std::vector<UserMetrics> metrics(users_.size());
    RunParallelFor(executor_, (users_.size() + kBatchSize - 1) / kBatchSize, [&](size_t batch) {
      const size_t first = batch * kBatchSize;
      std::vector<ItemFilter> filters(std::min(kBatchSize, users_.size() - first));
      std::vector<float> user_features(filters.size() * kLayout.rank);
      for (size_t offset = 0; offset < filters.size(); ++offset) {
        const auto [stripe, index] = users_[first + offset].position;
        UnpackFactors(kLayout, rows[stripe].users.data() + index * kLayout.row_bytes,
                      &user_features[offset * kLayout.rank]);
        filters[offset].excluded_rows = users_[first + offset].training_items;
      }
      const FactorRows queries{kLayout.rank, user_features};
      const auto rankings = item_index.Search({Similarity::kPrediction, queries}, kCutoff, filters);
      for (size_t offset = 0; offset < filters.size(); ++offset) {
        metrics[first + offset] = EvaluateUser(users_[first + offset], queries.GetFeatures(offset),
                                               rankings[offset], items);
      }
    });
    return metrics;
  }

 private:
  using ItemsByUserId = std::unordered_map<uint64_t, std::vector<uint32_t>>;

  void IndexItems(const SegmentData& segment) {
    std::vector<IdColumn> ids;
    for (const StripeData& stripe : segment.stripes) {
      ids.push_back(IdColumn::Decode(stripe.item_ids));
      item_numbers_.emplace_back(stripe.GetItemCount());
      for (uint32_t index = 0; index < stripe.GetItemCount(); ++index) {
        items_.push_back({stripe.index, index});
      }
    }
    std::ranges::stable_sort(items_, std::greater(), [&](RowPosition item) {
      return segment.stripes[item.stripe].item_rating_counts.AsSpan<uint64_t>()[item.index];
    });
    for (const auto [stripe, index] : items_) {
      item_numbers_[stripe][index] = static_cast<uint32_t>(item_ids_.size());
      item_ids_.Append(ids[stripe][index]);
    }
  }

  ItemsByUserId ReadTestItems(const std::string& input) const {
    std::unordered_map<uint64_t, uint32_t> numbers;
    for (uint32_t item = 0; item < item_ids_.size(); ++item) numbers[item_ids_[item].bits] = item;
    const SyntheticDataset test(
        ParseSyntheticSpec(input + ",split=test,test_ratings=400000", Objective::kPlays));
    ItemsByUserId items;
    for (uint64_t chunk = 0; chunk < test.GetChunkCount(); ++chunk) {
      const RatingBatch batch = test.GenerateChunk(chunk);
      for (size_t row = 0; row < batch.users.size(); ++row) {
        const auto item = numbers.find(batch.items[row].bits);
        if (item != numbers.end()) items[batch.users[row].bits].push_back(item->second);
      }
    }
    return items;
  }

  std::vector<TestUser> FindTestUsers(const StripeData& stripe,
                                      const ItemsByUserId& test_items) const {
    const IdColumn ids = IdColumn::Decode(stripe.user_ids);
    std::vector<TestUser> users;
    std::vector<size_t> slots(ids.size(), SIZE_MAX);
    for (uint32_t user = 0; user < ids.size(); ++user) {
      const auto entry = test_items.find(ids[user].bits);
      if (entry == test_items.end()) continue;
      slots[user] = users.size();
      users.push_back({{stripe.index, user}, entry->second});
    }
    for (uint32_t column = 0; column < item_numbers_.size(); ++column) {
      VisitRatings(stripe.training.DecodeBlock(column), [&](uint32_t item, uint32_t user, float) {
        if (slots[user] == SIZE_MAX) return;
        users[slots[user]].training_items.push_back(item_numbers_[column][item]);
      });
    }
    return users;
  }

  static UserMetrics EvaluateUser(const TestUser& user, std::span<const float> features,
                                  const std::vector<ScoredRow>& ranking, const FactorRows& items) {
    RankingHits hits{.relevant_count = user.test_items.size()};
    for (size_t position = 0; position < ranking.size(); ++position) {
      if (std::ranges::count(user.test_items, ranking[position].row) > 0) {
        hits.positions.push_back(position);
      }
    }
    UserMetrics metrics{.ndcg = hits.ComputeNdcg(kCutoff)};
    for (const uint32_t item : user.test_items) {
      const uint32_t first = item - item % kTailGroupSize;
      if (item < items.size() / 20 || first + kTailGroupSize > items.size()) continue;
      const float score = ComputeDot(features, items.GetFeatures(item));
      const size_t position = std::ranges::count_if(
          std::views::iota(first, first + kTailGroupSize), [&](uint32_t other) {
            return other != item && ComputeDot(features, items.GetFeatures(other)) >= score &&
                   std::ranges::count(user.training_items, other) == 0;
          });
      metrics.tail_gain += RankingHits{{position}, 1}.ComputeNdcg(kCutoff);
      ++metrics.tail_count;
    }
    return metrics;
  }

  Executor& executor_;
  std::vector<RowPosition> items_;
  IdColumn item_ids_;
  std::vector<std::vector<uint32_t>> item_numbers_;  // By column and index.
  std::vector<TestUser> users_;
};

std::vector<StripeRows> TrainRows(const TrainingOptions& options,
                                  const std::shared_ptr<const SegmentData>& segment,
                                  Executor& executor) {
  BlockingEngine engine(options, segment, executor);
  for (PassSpec spec = CreateFirstPass(options, segment->summary, nullptr); !spec.is_final;) {
    spec = CreateNextPass(options, segment->summary, spec, engine.RunPass(spec));
  }
  return engine.TakeRows();
}

void PrintMetrics(std::string_view name, const std::vector<UserMetrics>& metrics,
                  const std::vector<UserMetrics>& baseline) {
  UserMetrics sum;
  double baseline_sum = 0;
  double squared_difference = 0;
  for (size_t user = 0; user < metrics.size(); ++user) {
    sum.ndcg += metrics[user].ndcg;
    sum.tail_gain += metrics[user].tail_gain;
    sum.tail_count += metrics[user].tail_count;
    baseline_sum += baseline[user].ndcg;
    squared_difference += std::pow(metrics[user].ndcg - baseline[user].ndcg, 2);
  }
  fmt::print("{}: {} users, ndcg {:.5f}, ratio {:.4f} +- {:.4f}, tail ndcg {:.4f}\n", name,
             metrics.size(), sum.ndcg / static_cast<double>(metrics.size()),
             sum.ndcg / baseline_sum, std::sqrt(squared_difference) / baseline_sum,
             sum.tail_gain / sum.tail_count);
  std::fflush(stdout);
}

void CompareOptions(const std::string& input, std::span<char*> option_texts) {
  ThreadPool pool(GetAvailableCpuCount());
  const auto segment = IngestSegment(
      {.options = {.objective = Objective::kPlays, .initialization = Initialization::kCore},
       .input = {.inputs = {input}}},
      pool);
  const Evaluator evaluator(*segment, input, pool);
  std::vector<UserMetrics> baseline;
  for (const char* text : option_texts) {
    TrainingOptions options{.objective = Objective::kPlays};
    Json::parse(text).get_to(options);
    const auto metrics = evaluator.EvaluateRows(TrainRows(options, segment, pool));
    if (baseline.empty()) baseline = metrics;
    PrintMetrics(text, metrics, baseline);
  }
}

}  // namespace
}  // namespace dsgd

int main(int argc, char** argv) {
  if (argc < 3) {
    fmt::print(stderr, "usage: generated_plays_quality SYNTHETIC_KEYS OPTIONS_JSON...\n");
    return 2;
  }
  dsgd::CompareOptions(std::string("synthetic:") + argv[1], {argv + 2, argv + argc});
}
