// Test data with a planted signal, and models in exported form.
#pragma once

#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "model/shard.h"
#include "support/first_pass.h"
#include "unit/model/test_grid.h"

namespace dsgd {

// Ratings are 3 + a rank-2 signal of deviation 1 + noise of deviation 0.2. For plays, users prefer
// the items of their own cluster out of 5. A tenth of the pairs is held out.
inline TestData GenerateData(Objective objective, uint32_t user_count, uint32_t item_count,
                             uint32_t draws_per_user) {
  std::mt19937 random(7);
  std::normal_distribution<float> normal;
  std::vector<float> factors(size_t{2} * (user_count + item_count));
  for (float& factor : factors) factor = normal(random);
  TestData data;
  std::vector<bool> has_rating(item_count);
  for (uint32_t user = 0; user < user_count; ++user) {
    std::set<uint32_t> items;
    for (uint32_t draw = 0; draw < draws_per_user; ++draw) {
      uint32_t item = random() % item_count;
      if (objective == Objective::kPlays && random() % 8 != 0) {
        item = (item / 5 * 5 + user % 5) % item_count;
      }
      if (!items.insert(item).second) continue;
      const float* left = &factors[size_t{2} * user];
      const float* right = &factors[size_t{2} * (user_count + item)];
      const float rating =
          3 + 0.7F * (left[0] * right[0] + left[1] * right[1]) + 0.2F * normal(random);
      const float value =
          objective == Objective::kPlays ? static_cast<float>(1 + random() % 20) : rating;
      const bool is_held_out = draw > 0 && has_rating[item] && random() % 10 == 0;
      (is_held_out ? data.validation : data.training).push_back({user, item, value});
      has_rating[item] = true;
    }
  }
  return data;
}

struct ExportedRow {
  std::vector<float> features;
  float bias = 0;
};

struct TestModel {
  TestModel(std::vector<Buffer> encoded_shards, Json model_metadata)
      : shards(std::move(encoded_shards)), metadata(std::move(model_metadata)) {
    for (const Buffer& encoded : shards) {
      const Shard shard = Shard::Decode(encoded);
      for (const Side side : {Side::kUsers, Side::kItems}) {
        const IdColumn& ids = shard.GetTable(side).ids;
        for (size_t index = 0; index < ids.size(); ++index) {
          ExportedRow& row = (side == Side::kUsers ? users : items)[ids[index].bits];
          row.features.resize(shard.header.rank);
          shard.ReadFactors(side, index, row.features, {&row.bias, 1});
        }
      }
    }
  }

  double ComputeScore(uint32_t user, uint32_t item) const {
    const ExportedRow& left = users.at(user);
    const ExportedRow& right = items.at(item);
    return std::inner_product(left.features.begin(), left.features.end(), right.features.begin(),
                              metadata["global_bias"].get<double>() + left.bias + right.bias);
  }

  double ComputeRmse(const std::vector<TestRating>& ratings) const {
    double sum = 0;
    for (const TestRating& rating : ratings) {
      sum += std::pow(ComputeScore(rating.user, rating.item) - rating.value, 2);
    }
    return std::sqrt(sum / static_cast<double>(ratings.size()));
  }

  double GetMetric(const char* name) const {
    return metadata.at("metrics").at("validation").at(name).get<double>();
  }

  std::vector<Buffer> shards;
  Json metadata;
  std::map<uint32_t, ExportedRow> users;
  std::map<uint32_t, ExportedRow> items;
};

inline TestModel TrainModel(const TrainingOptions& options, const TestGrid& grid,
                            size_t thread_count = 1, const Json& warm_start_metadata = nullptr) {
  TestTrainer trainer(options, grid,
                      CreateFirstPassFromJson(options, grid.summary, warm_start_metadata),
                      thread_count);
  Json metadata = trainer.RunToEnd();
  return {trainer.EncodeShards(), std::move(metadata)};
}

inline double ComputeItemCosine(const TestModel& left, const TestModel& right) {
  std::array<double, 3> sums{};
  for (const auto& [id, row] : left.items) {
    for (size_t k = 0; k < row.features.size(); ++k) {
      const float other = right.items.at(id).features[k];
      sums[0] += row.features[k] * other;
      sums[1] += row.features[k] * row.features[k];
      sums[2] += other * other;
    }
  }
  return sums[0] / std::sqrt(sums[1] * sums[2]);
}

inline std::string ComputeDigest(const std::vector<Buffer>& shards) {
  std::vector<Digest> digests;
  digests.reserve(shards.size());
  for (const Buffer& shard : shards) digests.push_back(Digest::Compute(shard.AsText()));
  return ComputeModelDigest(digests).ToHex();
}

inline TestGrid AddInitialShards(TestGrid grid, const std::vector<Buffer>& shards) {
  for (StripeData& stripe : grid.stripes) {
    stripe.initial_shard = shards[stripe.index];
    if (stripe.alignment_shard.empty()) stripe.alignment_shard = stripe.initial_shard;
  }
  return grid;
}

}  // namespace dsgd
