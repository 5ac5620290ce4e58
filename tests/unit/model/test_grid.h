// A one-segment grid built from ratings in memory, and a driver that runs its passes.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <tuple>
#include <vector>

#include "base/id.h"
#include "base/thread_pool.h"
#include "model/blocks/block_packer.h"
#include "model/objectives/objective.h"
#include "model/schedule/schedule.h"

namespace dsgd {

struct TestRating {
  uint32_t user;
  uint32_t item;
  float value;
};

struct TestData {
  std::vector<TestRating> training;
  std::vector<TestRating> validation;  // Of users and items that occur in `training`.
};

// User u is in stripe u % grid_size, and item i in column i % grid_size.
class TestGrid {
 public:
  TestGrid(Objective objective, const TestData& data, uint32_t grid_size) : stripes(grid_size) {
    summary.grid_size = grid_size;
    summary.training_count = data.training.size();
    summary.validation_count = data.validation.size();
    summary.user_count = IndexRows(data, &TestRating::user, &StripeData::user_ids,
                                   &StripeData::user_rating_counts, user_indices_);
    summary.item_count = IndexRows(data, &TestRating::item, &StripeData::item_ids,
                                   &StripeData::item_rating_counts, item_indices_);
    SummarizeValues(objective, data);
    BuildBlocks(objective, data.training, &StripeData::training);
    BuildBlocks(objective, data.validation, &StripeData::validation);
    if (objective == Objective::kPlays) SampleUsers(data);
  }

  DatasetSummary summary;
  std::vector<StripeData> stripes;

 private:
  uint64_t IndexRows(const TestData& data, uint32_t TestRating::* id, Buffer StripeData::* ids,
                     Buffer StripeData::* counts, std::vector<uint32_t>& indices) {
    std::vector<uint64_t> counts_by_id;
    for (const TestRating& rating : data.training) {
      if (rating.*id >= counts_by_id.size()) counts_by_id.resize(rating.*id + 1);
      ++counts_by_id[rating.*id];
    }
    indices.resize(counts_by_id.size());
    for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
      std::vector<uint64_t> stripe_ids;
      std::vector<uint64_t> stripe_counts;
      for (size_t value = stripe; value < counts_by_id.size(); value += stripes.size()) {
        if (counts_by_id[value] == 0) continue;
        indices[value] = stripe_ids.size();
        stripe_ids.push_back(value);
        stripe_counts.push_back(counts_by_id[value]);
      }
      stripes[stripe].index = stripe;
      stripes[stripe].*ids = IdColumn(stripe_ids).Encode();
      stripes[stripe].*counts = Buffer::FromVector(stripe_counts);
    }
    return counts_by_id.size() - std::ranges::count(counts_by_id, 0);
  }

  void SummarizeValues(Objective objective, const TestData& data) {
    double sum = 0;
    for (const TestRating& rating : data.training)
      sum += GetDefinition(objective).ToStoredValue(rating.value);
    summary.value_mean = sum / static_cast<double>(summary.training_count);
    sum = 0;
    for (const TestRating& rating : data.training) {
      sum += std::pow(GetDefinition(objective).ToStoredValue(rating.value) - summary.value_mean, 2);
    }
    summary.value_stddev = std::sqrt(sum / static_cast<double>(summary.training_count));
    for (const StripeData& stripe : stripes) {
      for (const uint64_t count : stripe.user_rating_counts.AsSpan<uint64_t>()) {
        summary.mean_sqrt_user_ratings +=
            std::sqrt(count) / static_cast<double>(summary.user_count);
      }
      for (const uint64_t count : stripe.item_rating_counts.AsSpan<uint64_t>()) {
        summary.weighted_item_ratings +=
            static_cast<double>(count * count) / static_cast<double>(summary.training_count);
      }
    }
  }

  void BuildBlocks(Objective objective, const std::vector<TestRating>& ratings,
                   BlockTable StripeData::* table) {
    const uint32_t size = stripes.size();
    std::vector<std::vector<TestRating>> blocks(size_t{size} * size);
    for (const TestRating& rating : ratings) {
      blocks[rating.user % size * size + rating.item % size].push_back(rating);
    }
    for (StripeData& stripe : stripes) {
      std::vector<BlockEntry> entries;
      std::vector<uint64_t> offsets = {0};
      for (uint32_t column = 0; column < size; ++column) {
        std::vector<TestRating>& block = blocks[stripe.index * size + column];
        std::ranges::sort(block, {}, [](const TestRating& rating) {
          return std::pair(rating.item, rating.user);
        });
        entries.resize(entries.size() + 2 * block.size());
        BlockWriter writer(entries.data() + offsets.back());
        for (const TestRating& rating : block) {
          writer.Append(item_indices_[rating.item], user_indices_[rating.user],
                        GetDefinition(objective).ToStoredValue(rating.value));
        }
        offsets.push_back(writer.GetEnd() - entries.data());
        entries.resize(offsets.back());
      }
      stripe.*table = PackBlocks({offsets, Buffer::FromVector(std::move(entries))});
    }
  }

  // Samples every user that has a validation rating.
  void SampleUsers(const TestData& data) {
    const uint32_t size = stripes.size();
    std::vector<std::vector<SampledUser>> users(size);
    std::vector<std::vector<SampledPair>> pairs(size);
    std::vector<int> slots(user_indices_.size(), -1);
    for (const TestRating& rating : data.validation) {
      if (slots[rating.user] >= 0) continue;
      users[rating.user % size].push_back({summary.sampled_user_count, user_indices_[rating.user]});
      slots[rating.user] = static_cast<int32_t>(summary.sampled_user_count++);
    }
    for (const bool is_validation : {false, true}) {
      for (const TestRating& rating : is_validation ? data.validation : data.training) {
        if (slots[rating.user] < 0) continue;
        pairs[rating.item % size].push_back(
            {static_cast<uint32_t>(slots[rating.user]), item_indices_[rating.item], is_validation});
      }
    }
    for (StripeData& stripe : stripes) {
      std::ranges::sort(pairs[stripe.index], {},
                        [](const SampledPair& pair) { return std::pair(pair.slot, pair.item); });
      stripe.sampled_users = Buffer::FromVector(users[stripe.index]);
      stripe.sampled_pairs = Buffer::FromVector(pairs[stripe.index]);
    }
  }

  std::vector<uint32_t> user_indices_;
  std::vector<uint32_t> item_indices_;
};

// Runs passes with a barrier after each sub-epoch.
class TestTrainer {
 public:
  // Starts at `first_pass`. If its index is not 0, the rows come from the initial shards.
  TestTrainer(const TrainingOptions& options, TestGrid grid, PassSpec first_pass,
              size_t thread_count = 1)
      : spec(std::move(first_pass)),
        options_(options),
        grid_(std::move(grid)),
        rows_(grid_.stripes.size()),
        pool_(thread_count) {
    if (spec.index == 0) return;
    const auto pass = Pass::Create(options_, grid_.summary, spec);
    for (const StripeData& stripe : grid_.stripes)
      rows_[stripe.index] = pass->RestoreStripe(stripe);
  }

  // Returns the statistics of each stripe.
  std::vector<std::string> RunPass() {
    const auto pass = Pass::Create(options_, grid_.summary, spec);
    const size_t size = rows_.size();
    std::vector<std::string> statistics(size);
    RunParallelFor(pool_, size,
                   [&](size_t index) { pass->BeginStripe(grid_.stripes[index], rows_[index]); });
    for (size_t step = 0; spec.rotates && step < size; ++step) {
      RunParallelFor(pool_, size, [&](size_t index) {
        const size_t column = (index + size - step) % size;
        pass->RunBlock(grid_.stripes[index], column, rows_[index].users.mutable_data(),
                       rows_[column].items.mutable_data(), statistics[index], pool_);
      });
    }
    RunParallelFor(pool_, size, [&](size_t index) {
      pass->FinishStripe(grid_.stripes[index], rows_[index], statistics[index]);
      if (spec.ranks_items)
        statistics[index] += pass->RankStripe(grid_.stripes[index], rows_[index].items);
    });
    const std::vector<std::string_view> views(statistics.begin(), statistics.end());
    spec = PassSpec::Decode(
        CreateNextPass(options_, grid_.summary, spec, MergeStatistics(views)).Encode());
    return statistics;
  }

  // Runs the remaining passes and returns the content of model.json.
  Json RunToEnd() {
    while (!spec.is_final) RunPass();
    return DescribeModel(options_, grid_.summary, spec);
  }

  std::vector<Buffer> EncodeShards() const {
    const auto pass = Pass::Create(options_, grid_.summary, spec);
    std::vector<Buffer> shards;
    shards.reserve(rows_.size());
    for (const StripeData& stripe : grid_.stripes) {
      shards.push_back(pass->EncodeShard(stripe, rows_[stripe.index]));
    }
    return shards;
  }

  PassSpec spec;

 private:
  TrainingOptions options_;
  TestGrid grid_;
  std::vector<StripeRows> rows_;
  ThreadPool pool_;
};

}  // namespace dsgd
