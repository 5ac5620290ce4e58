// The input of a query, which has no ingest to add up the skipped rows of its splits.
#pragma once

#include <mutex>
#include <set>

#include "io/content_evidence.h"
#include "io/input_source.h"

namespace dsgd {

// ReadSplit throws kInvalidInput once all splits together exceed max_skipped_rows, or once
// all have been read and their times have no single format.
class QueryInput : public InputSource {
 public:
  // It ignores options.user_groups.
  QueryInput(InputOptions options, Objective objective, const AllowedRoots& roots = {});

  InputListing ListSplits() const override;
  SplitSummary ReadSplit(const InputSplit& split,
                         const std::function<void(const RatingBatch&)>& consume) const override;

  // A split that was read several times counts once.
  uint64_t GetSkippedRowCount() const;
  // Appends a warning that names `option` if any row was skipped.
  void AddSkippedRowWarning(std::string_view option, std::vector<std::string>& warnings) const;
  // For a table of groups that has been read. Throws as RequireIntegerTableIds, unless the model's
  // `id_type` allows text.
  void CheckTableIds(IdType id_type) const;

 private:
  std::shared_ptr<const InputSource> source_;
  const uint64_t max_skipped_rows_;
  mutable std::mutex mutex_;
  mutable std::set<std::string> counted_descriptors_;
  mutable std::set<std::string> listed_descriptors_;
  mutable ContentEvidence evidence_;
  mutable uint64_t skipped_row_count_ = 0;
};

}  // namespace dsgd
