#include "model/held_out_users.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <utility>
#include <vector>

#include "base/buffer_concatenation.h"
#include "base/validation.h"
#include "model/core/core_sample.h"
#include "model/objectives/objective.h"
#include "model/rows/row_math.h"
#include "model/sampled_users.h"

namespace dsgd {
namespace {

constexpr std::string_view kComparisonBlobPrefix = "dsgd validated users 1";

// Followed by the output of ConcatenateBuffers.
struct ComparisonPreamble {
  std::array<char, 48> prefix{};
  std::array<uint64_t, 2> section_sizes{};
};
static_assert(sizeof(ComparisonPreamble) == GetPaddedBufferSize(1));

// A copy has no earlier solution to be averaged with.
SolverParameters SetFullLearningRate(SolverParameters parameters) {
  parameters.learning_rate = 1;
  return parameters;
}

StripeData CreateCopyStripe(const StripeData& stripe) {
  return {.index = stripe.index,
          .user_rating_counts = stripe.refit_user_rating_counts,
          .training = stripe.refit};
}

}  // namespace

bool MaySampleHoldout(const TrainingOptions& options) {
  return options.refit && IsValidatedByRanking(options.objective) &&
         options.validation_fraction == 0 && options.early_stopping_epochs == 0 &&
         !NeedsCore(options) && options.validation_user_fraction != 1;
}

double ChooseHoldoutFraction(const TrainingOptions& options, uint64_t candidate_count) {
  // The items lose this share of the held-out plays at most, and the smaller one if the sample is
  // large enough.
  constexpr double kMaxFraction = 0.05;
  constexpr double kPreferredFraction = 0.01;
  constexpr double kMinUserCount = 4096;
  constexpr double kPreferredUserCount = 8192;
  if (!MaySampleHoldout(options) || candidate_count == 0) return 0;
  if (options.validation_user_fraction) return *options.validation_user_fraction;
  const auto count = static_cast<double>(candidate_count);
  if (kMaxFraction * count < kMinUserCount) return 0;
  const double user_count =
      std::clamp<double>(kPreferredFraction * count, kPreferredUserCount, kRankedUserCount);
  return std::min(user_count / count, kMaxFraction);
}

FinalUserEpoch::FinalUserEpoch(const SolverParameters& parameters, uint32_t grid_size)
    : UserEpoch(parameters, grid_size, /*is_refit=*/false),
      row_bytes_(RowLayout(parameters.rank).row_bytes),
      users_(parameters, grid_size, /*is_refit=*/false),
      copies_(SetFullLearningRate(parameters), grid_size, /*is_refit=*/false) {}

uint64_t FinalUserEpoch::RunWave(const StripeData& stripe, std::span<const WaveColumn> columns,
                                 const std::byte* table, std::byte* user_rows,
                                 std::string& statistics, Executor& executor) const {
  if (std::string ignored; !stripe.held_out_users.empty()) {
    copies_.RunWave(CreateCopyStripe(stripe), columns, table,
                    user_rows + stripe.GetUserCount() * row_bytes_, ignored, executor);
  }
  return users_.RunWave(stripe, columns, table, user_rows, statistics, executor);
}

uint64_t FinalUserEpoch::RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                                  std::byte* item_rows, std::string& statistics,
                                  Executor& executor) const {
  if (std::string ignored; !stripe.held_out_users.empty()) {
    copies_.RunBlock(CreateCopyStripe(stripe), column,
                     user_rows + stripe.GetUserCount() * row_bytes_, item_rows, ignored, executor);
  }
  return users_.RunBlock(stripe, column, user_rows, item_rows, statistics, executor);
}

void AppendUserCopies(const RowLayout& layout, const StripeData& stripe, StripeRows& rows) {
  const auto counts = stripe.refit_user_rating_counts.AsSpan<uint64_t>();
  if (counts.empty()) return;
  Buffer extended = Buffer::Allocate(rows.users.size() + counts.size() * layout.row_bytes);
  std::byte* copy = std::copy_n(rows.users.data(), rows.users.size(), extended.mutable_data());
  for (size_t index = 0; index < counts.size(); ++index, copy += layout.row_bytes) {
    std::fill_n(copy, layout.row_bytes, std::byte{0});
    RowState& state = layout.GetState(copy);
    state.SetSquaredBound(ComputeSquaredBound(kSolverRangeSide, 0));
    state.SetInverseSqrtCount(1 / std::sqrt(static_cast<float>(counts[index])));
  }
  rows.users = std::move(extended);
}

void CommitUserCopies(const RowLayout& layout, const StripeData& stripe, StripeRows& rows) {
  const size_t user_bytes = stripe.GetUserCount() * layout.row_bytes;
  if (rows.users.size() <= user_bytes) return;
  std::byte* const users = rows.users.mutable_data();
  for (std::byte* copy = users + user_bytes;
       const uint32_t user : stripe.held_out_users.AsSpan<uint32_t>()) {
    std::byte* const row = users + user * layout.row_bytes;
    copy = std::swap_ranges(row, row + layout.row_bytes, copy);
  }
  rows.validated_users = Buffer::CopyFrom(rows.users.AsText().substr(user_bytes));
  rows.users = rows.users.Slice(0, user_bytes);
}

std::string_view GetValidatedRow(const RowLayout& layout, const StripeData& stripe,
                                 const StripeRows& rows, uint32_t user) {
  const auto users = stripe.held_out_users.AsSpan<uint32_t>();
  const auto position = std::ranges::lower_bound(users, user);
  const bool is_held_out = position != users.end() && *position == user;
  const size_t index = is_held_out ? position - users.begin() : user;
  return (is_held_out ? rows.validated_users : rows.users)
      .AsText()
      .substr(index * layout.row_bytes, layout.row_bytes);
}

StripeData CreateValidatedStripe(StripeData stripe) {
  if (!stripe.earlier_item_rating_counts.empty())
    stripe.item_rating_counts = stripe.earlier_item_rating_counts;
  return stripe;
}

Buffer ComparisonBlob::Encode(const Buffer& trained_pairs, std::span<const StripeData> stripes,
                              std::span<const Buffer> rows, uint32_t rank) {
  Shard shard{
      .header = {.rank = rank, .row_bytes = static_cast<uint32_t>(RowLayout(rank).row_bytes)}};
  for (const StripeData& stripe : stripes) {
    const IdColumn ids = IdColumn::Decode(stripe.user_ids);
    for (const uint32_t user : stripe.held_out_users.AsSpan<uint32_t>())
      shard.users.ids.Append(ids[user]);
  }
  std::string bytes;
  for (const Buffer& stripe_rows : rows) bytes += stripe_rows.AsText();
  shard.users.rows = Buffer::CopyFrom(bytes);
  const Buffer encoded = shard.Encode();
  ComparisonPreamble preamble{.section_sizes = {trained_pairs.size(), encoded.size()}};
  std::ranges::copy(kComparisonBlobPrefix, preamble.prefix.begin());
  return ConcatenateBuffers(
      std::vector{Buffer::CopyFrom(&preamble, sizeof(preamble)), trained_pairs, encoded});
}

ComparisonBlob ComparisonBlob::Decode(const Buffer& blob) {
  if (!blob.AsText().starts_with(kComparisonBlobPrefix)) return {.trained_pairs = blob};
  ComparisonPreamble preamble;
  std::memcpy(&preamble, blob.Slice(0, sizeof(preamble)).data(), sizeof(preamble));
  std::vector<Buffer> sections = SplitBuffers(
      blob.Slice(sizeof(preamble), blob.size() - sizeof(preamble)), preamble.section_sizes);
  return {std::move(sections[0]), std::move(sections[1])};
}

}  // namespace dsgd
