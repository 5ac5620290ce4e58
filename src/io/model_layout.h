// The names in a model directory and in a ranking table (docs/formats.md).
//
// A part's name identifies its model, so a reader that has listed one model cannot open a part of
// the model that replaces it.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/shard.h"

namespace dsgd {

inline constexpr const char* kMetadataFileName = "model.json";

// The key in model.json that marks the output of `dsgd refresh`, which is not a whole model.
inline constexpr const char* kRefreshKey = "refresh";
// The metadata of a model with a refresh applied has the dataset of that refresh here.
inline constexpr const char* kRefreshEventsKey = "refresh_events";

// Beside the directories of a versioned publication; it names the newest one.
inline constexpr const char* kLatestFileName = "latest.json";

inline std::string GetTableName(Side side) { return fmt::format("{}.parquet", GetSideName(side)); }

// Returns the path of a stripe's part, relative to the model directory. An empty `model_digest`
// gives the path that releases before 0.4.0 wrote.
inline std::string GetPartPath(Side side, uint32_t stripe, std::string_view model_digest) {
  return fmt::format("{}/part-{:05}{}{:.16}.parquet", GetTableName(side), stripe,
                     model_digest.empty() ? "" : "-", model_digest);
}

// Marks a ranking table as complete. It is empty, since Polars refuses a directory with any other
// file that is not Parquet.
inline constexpr const char* kRankingMarkerName = "_SUCCESS";

// The ranking table inside a published model directory.
inline constexpr const char* kRecommendationsName = "recommendations.parquet";

// Distinguishes the tables of one model. `eligibility_id` is as in Publication.
inline std::string FormatRankingLabel(size_t top_k, std::string_view eligibility_id = "") {
  return fmt::format("top{}{}{}", top_k, eligibility_id.empty() ? "" : "of", eligibility_id);
}

// The name differs from those of other programs' parts, since a writer removes stale ones.
inline std::string GetRankingPartName(uint32_t stripe, std::string_view model_digest,
                                      std::string_view label) {
  return fmt::format("ranking-{:05}-{:.16}-{}.parquet", stripe, model_digest, label);
}

}  // namespace dsgd
