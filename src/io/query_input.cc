#include "io/query_input.h"

#include "base/error.h"
#include "base/proto.h"

namespace dsgd {

QueryInput::QueryInput(InputOptions options, Objective objective, const AllowedRoots& roots)
    : max_skipped_rows_(options.max_skipped_rows) {
  options.user_groups.clear();
  source_ = OpenInputSource(options, objective, roots);
}

InputListing QueryInput::ListSplits() const {
  InputListing listing = source_->ListSplits();
  const std::lock_guard lock(mutex_);
  for (const InputSplit& split : listing.splits) listed_descriptors_.insert(split.descriptor);
  return listing;
}

SplitSummary QueryInput::ReadSplit(const InputSplit& split,
                                   const std::function<void(const RatingBatch&)>& consume) const {
  SplitSummary summary = source_->ReadSplit(split, consume);
  const std::lock_guard lock(mutex_);
  if (!counted_descriptors_.insert(split.descriptor).second) return summary;
  MergeContentEvidence(ParseProto<ContentEvidence>(summary.content_evidence), evidence_);
  if (counted_descriptors_.size() == listed_descriptors_.size()) {
    CheckTimeFormats(evidence_);
    CheckIdSpellings(evidence_);
    CheckUnusedColumns(evidence_);
  }
  skipped_row_count_ += summary.skipped_row_count;
  if (summary.skipped_row_count == 0 || skipped_row_count_ <= max_skipped_rows_) return summary;
  throw Error(ErrorCode::kInvalidInput, "{} (more than max_skipped_rows={} rows are malformed)",
              summary.first_skip_reason, max_skipped_rows_);
}

uint64_t QueryInput::GetSkippedRowCount() const {
  const std::lock_guard lock(mutex_);
  return skipped_row_count_;
}

void QueryInput::CheckTableIds(IdType id_type) const {
  const std::lock_guard lock(mutex_);
  if (id_type != IdType::kString) RequireIntegerTableIds(evidence_, id_type);
}

void QueryInput::AddSkippedRowWarning(std::string_view option,
                                      std::vector<std::string>& warnings) const {
  if (const uint64_t count = GetSkippedRowCount(); count > 0) {
    warnings.push_back(fmt::format("skipped {} malformed rows of the {} input", count, option));
  }
}

}  // namespace dsgd
