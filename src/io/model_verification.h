// Detects damage in a model directory. The model's digest cannot, since it also covers the
// optimizer's state, which a directory omits.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>

#include "base/error.h"
#include "base/json.h"
#include "io/factor_source.h"

namespace dsgd {

// Returns `metadata` with the key "checksum", which covers every key but "shard".
Json AddChecksum(Json metadata);
Json RemoveChecksum(Json metadata);

// False for a directory of a release before 0.4.0. Its parts have no checksums either.
bool HasChecksum(const Json& metadata);
bool HasWrongChecksum(const Json& metadata);

// True for a model that release 0.1.0 trained, whichever release wrote its directory.
bool HasHalfPrecisionRows(const Json& metadata);

// Returns the relative path of a part of the directory whose model.json is `metadata`.
std::string FindPartPath(const Json& metadata, Side side, uint32_t stripe);

// Returns the footer's checksum of a part whose rows have `summary`.
std::string FormatPartChecksum(const PartSummary& summary, Side side, uint32_t stripe);

// Returns the error for a directory without checksums, which needs --allow-unverified.
Error MakeUnverifiedError(const std::string& location);

// These throw kCorruption.
void VerifyMetadataChecksum(const Json& metadata);
void VerifyMetadata(const Json& metadata);
// Requires the row counts of `metadata`, and that no part is a copy of another.
void VerifyStripes(const Json& metadata, std::span<const PartSummaries> stripes);
// For a directory without checksums: requires that its release could have written the factors.
void VerifyQuantization(const Json& metadata, const FactorBatch& batch);

}  // namespace dsgd
