// The destination of a model, or of a ranking table: a local directory or an s3:// prefix. Readers
// see a whole one there or none.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/id.h"
#include "base/json.h"
#include "io/factor_source.h"
#include "model/shard.h"

namespace dsgd {

// Selects the stripes whose index modulo `count` is `index`.
struct ExportShard {
  // Throws kInvalidArgument unless `text` is "I/N" with 0 <= I < N.
  static ExportShard Parse(std::string_view text);

  // Returns the "shard" field of model.json, which is null for a whole model.
  Json ToJson() const { return count > 1 ? Json{{"index", index}, {"count", count}} : Json(); }

  uint32_t index = 0;
  uint32_t count = 1;
};

enum class OutputKind : uint8_t { kModel, kRankingTable };

// What is known about an export before it is written.
struct ExportIdentity {
  std::string digest;  // Empty if the model is not trained yet.
  ExportShard shard;
  OutputKind kind = OutputKind::kModel;
  size_t top_k = 0;   // Of a ranking table.
  std::string query;  // The model and all other options that determine the rows of a ranking table.
  bool overwrites = false;  // Whether it may replace a local directory that has other content.
};

struct RankingTableSchema {
  IdType id_type = IdType::kInt64;
  IdType item_id_type = IdType::kInt64;
  std::string model_digest;
  bool has_fallback_column = false;
};

// One row group. The list of row r is at [offsets[r], offsets[r + 1]) of `items` and `scores`.
struct RankingBatch {
  bool HasEmptyRanking() const { return std::ranges::adjacent_find(offsets) != offsets.end(); }

  IdColumn ids;
  std::vector<int32_t> offsets = {0};
  IdColumn items;
  std::vector<float> scores;
  std::vector<bool> fallbacks;  // By row: whether it has the mean user's ranking.
};

using RankingConsumer = std::function<void(const RankingBatch&)>;
using RankingProducer = std::function<void(const RankingConsumer&)>;

class ModelOutput {
 public:
  // Fails at once, with kConflict or kIo, if `location` is not writable or holds anything but a
  // model. A local model is replaced on commit if `identity.overwrites`, and otherwise must have
  // the same bytes. S3 has no atomic rename, so a model there is refused unless it has `identity`,
  // in which case only its missing parts are written.
  static std::unique_ptr<ModelOutput> Open(const std::string& location,
                                           const ExportIdentity& identity = {});

  // Discards what was written but not committed.
  virtual ~ModelOutput() = default;

  // Announces the content of model.json, before the first WriteModelPart. Throws kConflict if an S3
  // prefix holds, or is reserved for, other content.
  virtual void PrepareModel(const Json& /*metadata*/) {}

  // Each of these writes one durable Parquet file, whose bytes are a function of the arguments.
  // Thread-safe. A ranking part holds each batch that `produce_batches` passes to its argument.
  virtual void WriteModelPart(uint32_t stripe, const Shard& shard, Side side,
                              const ModelInfo& model) = 0;
  virtual void WriteRankingPart(uint32_t stripe, const RankingTableSchema& schema,
                                const RankingProducer& produce_batches) = 0;

  // Writes model.json, or a table's empty marker, and makes the output visible.
  virtual void Commit(const std::string& metadata_text) = 0;
};

}  // namespace dsgd
