// The checks of an input that need all of its rows. Each split reports what its rows show, and the
// sum decides, so no verdict depends on how the rows are divided among splits and workers.
// Each check throws kInvalidInput, naming the option to set.
#pragma once

#include <cstdint>
#include <string>

#include "base/id.h"
#include "io/content_evidence.pb.h"

namespace dsgd {

using proto::input::ContentEvidence;

// `evidence` has no times of the same input yet.
void AddTimeEvidence(const proto::input::TimeEvidence& times, ContentEvidence& evidence);

// Records how the file at `location` spells `ids`.
void AddIdSpellings(const IdColumn& ids, const std::string& location,
                    proto::input::IdEvidence& evidence);

// The order of calls does not affect `sum`.
void MergeContentEvidence(const ContentEvidence& evidence, ContentEvidence& sum);

// Requires that exactly one format fits all times of each input.
void CheckTimeFormats(const ContentEvidence& sum);

// Requires that no column of integer ids has text only in the last rows of files.
void CheckTrailers(const ContentEvidence& sum);

// Requires that no two files spell the ids of a column in ways that would split each id in two.
void CheckIdSpellings(const ContentEvidence& sum);

// Requires that no column that starts empty turns out to compete with the values.
void CheckUnusedColumns(const ContentEvidence& sum);

// For a training input in whose `row_count` rows no user repeats. Requires that they are few, or
// that a name or an option has selected the user column.
void CheckUniqueUsers(const ContentEvidence& sum, uint64_t row_count);

// For a table of groups and a model with integer ids. Throws kInvalidInput if an id does not fit
// `id_type`.
void RequireIntegerTableIds(const ContentEvidence& sum, IdType id_type);

}  // namespace dsgd
