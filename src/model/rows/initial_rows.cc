#include "model/rows/initial_rows.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "base/id.h"
#include "model/refit.h"
#include "model/rows/row_math.h"
#include "model/shard.h"

namespace dsgd {
namespace {

// The initial rows of one side of a stripe.
class InitialTable {
 public:
  InitialTable(const TrainingOptions& options, const StripeData& stripe,
               const DatasetSummary& summary, Side side)
      : objective_(options.objective),
        summary_(summary),
        side_(side),
        layout_(options.rank),
        key_(HashCounter(MixBits(options.seed), side == Side::kUsers ? 0x75 : 0x69)),
        ids_(IdColumn::Decode(side == Side::kUsers ? stripe.user_ids : stripe.item_ids)),
        rating_counts_(
            (side == Side::kUsers ? stripe.user_rating_counts : stripe.item_rating_counts)
                .AsSpan<uint64_t>()) {}

  // Unless `draws_rows`, a row gets zeros if `initial` lacks it or it has no training pair.
  Buffer CreateRows(const Shard& initial, bool draws_rows = true) const {
    const IdColumn& initial_ids = initial.GetTable(side_).ids;
    const float factor_scale = 1 / std::sqrt(initial.header.value_scale);
    Buffer rows = Buffer::Allocate(ids_.size() * layout_.row_bytes);
    std::vector<float> factors(layout_.padded_rank);
    size_t matched_count = 0;
    for (size_t index = 0; index < ids_.size(); ++index) {
      const InitialValues values = GetValues(index);
      std::byte* const row = rows.mutable_data() + index * layout_.row_bytes;
      RowState state = CreateState(index, values);
      if (matched_count < initial_ids.size() && initial_ids[matched_count] == ids_[index]) {
        // Only what an export contains is read, so a version and its export give the same rows.
        initial.ReadTrainedFactors(side_, matched_count++, {factors.data(), layout_.rank},
                                   {&state.bias, 1});
        for (float& factor : factors) factor *= factor_scale;
        state.bias /= initial.header.value_scale;
        state.factor_accumulator += values.warm_factor_accumulator;
        state.bias_accumulator += values.warm_bias_accumulator;
        if (!draws_rows && rating_counts_[index] == 0) std::ranges::fill(factors, 0);
      } else if (draws_rows) {
        DrawFactors(ids_[index].ComputeHash(key_), layout_.rank, values.factor_norm,
                    factors.data());
      } else {
        state.SetSquaredBound(ComputeSquaredBound(GetRangeSide(objective_, side_), 0));
        std::memset(row, 0, layout_.row_bytes);
        layout_.GetState(row) = state;
        continue;
      }
      WriteRow(state, factors, row);
    }
    if (matched_count != initial_ids.size()) {
      throw Error(ErrorCode::kCorruption, "the ids of the initial shard are not in stripe order");
    }
    return rows;
  }

  void BlendRows(float retained_share, Buffer& rows) const {
    const auto blend = [retained_share](float& random, float current) {
      random += retained_share * (current - random);
    };
    std::vector<float> factors(layout_.padded_rank);
    std::vector<float> current_factors(layout_.padded_rank);
    for (size_t index = 0; index < ids_.size(); ++index) {
      std::byte* const row = rows.mutable_data() + index * layout_.row_bytes;
      const InitialValues values = GetValues(index);
      DrawFactors(ids_[index].ComputeHash(key_), layout_.rank, values.factor_norm, factors.data());
      UnpackFactors(layout_, row, current_factors.data());
      for (size_t k = 0; k < layout_.rank; ++k) blend(factors[k], current_factors[k]);
      RowState state = CreateState(index, values);
      const RowState& current = layout_.GetState(row);
      blend(state.bias, current.bias);
      blend(state.factor_accumulator, current.factor_accumulator);
      blend(state.bias_accumulator, current.bias_accumulator);
      WriteRow(state, factors, row);
    }
  }

  // Gives each row the state of a warm start, or of a cold one if its `trained_counts` entry is 0.
  void RestartRows(std::span<const uint64_t> trained_counts, Buffer& rows) const {
    std::vector<float> factors(layout_.padded_rank);
    for (size_t index = 0; index < ids_.size(); ++index) {
      std::byte* const row = rows.mutable_data() + index * layout_.row_bytes;
      const InitialValues values = GetValues(index);
      RowState state = CreateState(index, values);
      if (trained_counts[index] > 0) {
        UnpackFactors(layout_, row, factors.data());
        state.bias = layout_.GetState(row).bias;
        state.factor_accumulator += values.warm_factor_accumulator;
        state.bias_accumulator += values.warm_bias_accumulator;
      } else {
        DrawFactors(ids_[index].ComputeHash(key_), layout_.rank, values.factor_norm,
                    factors.data());
      }
      WriteRow(state, factors, row);
    }
  }

 private:
  float GetRatingCount(size_t index) const {
    return static_cast<float>(std::max<uint64_t>(rating_counts_[index], 1));
  }

  InitialValues GetValues(size_t index) const {
    return GetDefinition(objective_).GetInitialValues(summary_, side_, GetRatingCount(index));
  }

  RowState CreateState(size_t index, const InitialValues& values) const {
    RowState state{0, 0, values.factor_accumulator, values.bias_accumulator};
    state.SetInverseSqrtCount(1 / std::sqrt(GetRatingCount(index)));
    return state;
  }

  void WriteRow(const RowState& state, const std::vector<float>& factors, std::byte* row) const {
    layout_.GetState(row) = state;
    PackFactors(layout_, GetRangeSide(objective_, side_), factors.data(), 1, row);
  }

  const Objective objective_;
  const DatasetSummary& summary_;
  const Side side_;
  const RowLayout layout_;
  const uint64_t key_;
  const IdColumn ids_;
  const std::span<const uint64_t> rating_counts_;
};

Shard DecodeInitialShard(const TrainingOptions& options, const Buffer& encoded) {
  if (encoded.empty()) return {};
  Shard shard = Shard::Decode(encoded);
  if (shard.header.rank != options.rank) {
    throw Error(ErrorCode::kInvalidArgument,
                "the initial model has rank {}, but the job has rank {}", shard.header.rank,
                options.rank);
  }
  return shard;
}

}  // namespace

void DrawFactors(uint64_t key, uint32_t rank, float norm, float* factors) {
  const float scale = norm * std::sqrt(3.0F / static_cast<float>(rank)) / 128;
  uint8_t bytes[kMaxRank];
  for (uint32_t word = 0; word * sizeof(uint64_t) < rank; ++word) {
    const uint64_t bits = HashCounter(key, word);
    std::memcpy(bytes + word * sizeof(bits), &bits, sizeof(bits));
  }
  for (uint32_t k = 0; k < rank; ++k) factors[k] = (static_cast<float>(bytes[k]) - 127.5F) * scale;
}

StripeRows CreateInitialRows(const TrainingOptions& options, const StripeData& stripe,
                             const DatasetSummary& summary) {
  const Shard initial = DecodeInitialShard(options, stripe.initial_shard);
  return {InitialTable(options, stripe, summary, Side::kUsers).CreateRows(initial),
          InitialTable(options, stripe, summary, Side::kItems).CreateRows(initial)};
}

StripeRows CreateColdRows(const TrainingOptions& options, const StripeData& stripe,
                          const DatasetSummary& summary, bool draws_users) {
  return {InitialTable(options, stripe, summary, Side::kUsers).CreateRows({}, draws_users),
          InitialTable(options, stripe, summary, Side::kItems).CreateRows({})};
}

Buffer CreateAlignmentRows(const TrainingOptions& options, const StripeData& stripe,
                           const DatasetSummary& summary, Side side) {
  const Shard initial =
      side == Side::kItems ? DecodeInitialShard(options, stripe.alignment_shard) : Shard();
  return InitialTable(options, stripe, summary, side).CreateRows(initial, /*draws_rows=*/false);
}

void BlendWithRandomRows(const TrainingOptions& options, const StripeData& stripe,
                         const DatasetSummary& summary, float retained_share, StripeRows& rows) {
  InitialTable(options, stripe, summary, Side::kUsers).BlendRows(retained_share, rows.users);
  InitialTable(options, stripe, summary, Side::kItems).BlendRows(retained_share, rows.items);
}

void RestartTrainedRows(const TrainingOptions& options, const StripeData& stripe,
                        const DatasetSummary& summary, StripeRows& rows) {
  const StripeData refit_stripe = CreateRefitStripe(stripe);
  InitialTable(options, refit_stripe, summary, Side::kUsers)
      .RestartRows(stripe.user_rating_counts.AsSpan<uint64_t>(), rows.users);
  InitialTable(options, refit_stripe, summary, Side::kItems)
      .RestartRows(stripe.item_rating_counts.AsSpan<uint64_t>(), rows.items);
}

StripeRows RestoreRows(const TrainingOptions& options, const StripeData& stripe) {
  const Shard shard = DecodeInitialShard(options, stripe.initial_shard);
  if (shard.users.ids.size() != stripe.GetUserCount() ||
      shard.items.ids.size() != stripe.GetItemCount()) {
    throw Error(ErrorCode::kCorruption,
                "the checkpoint of stripe {} has {} users and {} items, expected {} and {}",
                stripe.index, shard.users.ids.size(), shard.items.ids.size(), stripe.GetUserCount(),
                stripe.GetItemCount());
  }
  return {Buffer::CopyFrom(shard.users.rows.AsText()), Buffer::CopyFrom(shard.items.rows.AsText())};
}

}  // namespace dsgd
