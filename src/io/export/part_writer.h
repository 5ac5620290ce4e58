// Writes the Parquet parts of models and ranking tables (docs/formats.md).
#pragma once

#include <memory>

#include "io/model_output.h"

namespace arrow::io {
class OutputStream;
}

namespace dsgd {

// The key in a part's footer whose value is the digest of its model.
inline constexpr const char* kPartDigestKey = "dsgd.digest";
// The key of FormatPartChecksum.
inline constexpr const char* kPartChecksumKey = "dsgd.checksum";
// The key of FormatPartChecksum for the ids alone, since release 0.5.0.
inline constexpr const char* kPartIdChecksumKey = "dsgd.id_checksum";
// The key of FormatPartChecksum for the column trend_scale, if the part has it.
inline constexpr const char* kPartTrendChecksumKey = "dsgd.trend_checksum";

// These implement the methods of ModelOutput. `sink` stays open. The memory of the first does not
// depend on the number of rows.
void WriteModelPart(uint32_t stripe, const Shard& shard, Side side, const ModelInfo& model,
                    const std::shared_ptr<arrow::io::OutputStream>& sink);
void WriteRankingPart(const RankingTableSchema& schema, const RankingProducer& produce_batches,
                      const std::shared_ptr<arrow::io::OutputStream>& sink);

}  // namespace dsgd
