// A job with a sampled holdout validates and refits in one training
// (journal/design/single-training.md).
//
// Only the users of StripeData::held_out_users lack pairs in StripeData::training. The last epoch
// solves the users, and also solves a copy of each held-out one from all its pairs. The copies are
// committed, and the other rows, which have never seen the held-out pairs, are validated.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "model/dataset.h"
#include "model/epochs/user_epoch.h"
#include "model/pass.h"
#include "model/shard.h"

namespace dsgd {

// Returns whether a job with `options` can have a sampled holdout. Early stopping and a core start
// may end with an item epoch, so those jobs train twice.
bool MaySampleHoldout(const TrainingOptions& options);

// Returns DatasetSummary::holdout_user_fraction for a job with `validation_after` in which
// `candidate_count` users have both training and held-out pairs.
double ChooseHoldoutFraction(const TrainingOptions& options, uint64_t candidate_count);

// The last epoch. It needs the rows that AppendUserCopies leaves.
class FinalUserEpoch final : public UserEpoch {
 public:
  FinalUserEpoch(const SolverParameters& parameters, uint32_t grid_size);

  // The pairs of the copies are in neither the statistics nor the result.
  uint64_t RunWave(const StripeData& stripe, std::span<const WaveColumn> columns,
                   const std::byte* table, std::byte* user_rows, std::string& statistics,
                   Executor& executor) const override;
  uint64_t RunBlock(const StripeData& stripe, uint32_t column, std::byte* user_rows,
                    std::byte* item_rows, std::string& statistics,
                    Executor& executor) const override;

 private:
  const size_t row_bytes_;
  const UserEpoch users_;
  const UserEpoch copies_;
};

// Appends a row of zeros to rows.users for each held-out user.
void AppendUserCopies(const RowLayout& layout, const StripeData& stripe, StripeRows& rows);

// Moves the held-out users' rows to rows.validated_users, and replaces them by their copies. It
// does nothing if there are no copies.
void CommitUserCopies(const RowLayout& layout, const StripeData& stripe, StripeRows& rows);

// Returns the validated row of the stripe's user with the index `user`, after CommitUserCopies.
std::string_view GetValidatedRow(const RowLayout& layout, const StripeData& stripe,
                                 const StripeRows& rows, uint32_t user);

// Returns `stripe` with the item counts from before the held-out rows. An item whose count is 0 is
// neither validated nor ranked.
StripeData CreateValidatedStripe(StripeData stripe);

// What a version keeps for the next job's comparison, in one blob per segment.
struct ComparisonBlob {
  // `rows` has the StripeRows::validated_users of each of `stripes`.
  static Buffer Encode(const Buffer& trained_pairs, std::span<const StripeData> stripes,
                       std::span<const Buffer> rows, uint32_t rank);
  // A blob that is not from Encode is returned as `trained_pairs`. Throws kCorruption.
  static ComparisonBlob Decode(const Buffer& blob);

  Buffer trained_pairs;    // As SegmentData::trained_pairs.
  Buffer validated_users;  // An encoded shard without items. Empty without a sampled holdout.
};

}  // namespace dsgd
