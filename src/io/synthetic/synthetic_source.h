// Lists and reads the splits of synthetic: inputs.
#pragma once

#include <functional>
#include <string>

#include "io/arrow_library.h"

namespace dsgd {

// Throws kInvalidArgument unless the synthetic `input` has rows that `options` can read.
void ValidateSyntheticInput(const std::string& input, const InputOptions& options);

// Appends the splits of `input`, and its identity to listing.fingerprint. Of an event log, only the
// days in the time window are listed. Each of its splits has one day, and a descriptor that does
// not depend on the other days.
void ListSyntheticSplits(const std::string& input, bool is_validation, const SourceSpec& source,
                         InputListing& listing);

// See InputSource::ReadSplit.
SplitSummary ReadSyntheticSplit(const proto::input::SplitDescriptor& split,
                                const SourceSpec& source,
                                const std::function<void(const RatingBatch&)>& consume);

}  // namespace dsgd
