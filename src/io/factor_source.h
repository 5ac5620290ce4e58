// Read access to the rows of one model version, wherever it is stored.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "base/id.h"
#include "base/json.h"
#include "model/dataset.h"
#include "model/shard.h"

namespace dsgd {

// One or more consecutive rows of one part, as float32 in the input's units. It is valid during one
// visit.
struct FactorBatch {
  size_t size() const { return biases.size(); }
  size_t GetRank() const { return features.size() / biases.size(); }
  IdView GetId(size_t row) const { return (*ids)[first_id + row]; }
  std::span<const float> GetFeatures(size_t row) const {
    return features.subspan(row * GetRank(), GetRank());
  }

  const IdColumn* ids = nullptr;
  size_t first_id = 0;
  std::span<const float> features;  // `rank` values per row.
  std::span<const float> biases;
};

// The number and a hash of a part's rows, in order. It does not depend on the batches' sizes.
struct PartSummary {
  void AddRows(const FactorBatch& batch);

  uint64_t row_count = 0;
  uint64_t hash = 0;
};

using PartSummaries = std::array<PartSummary, 2>;  // By Side.

struct FactorRow {
  std::vector<float> features;
  float bias = 0;
};

// What scoring needs from model.json.
struct ModelInfo {
  static ModelInfo Parse(const Json& metadata);

  Objective objective = Objective::kRatings;
  uint32_t rank = 0;
  double global_bias = 0;
  DatasetSummary dataset;
};

using BatchVisitor = std::function<void(const FactorBatch&)>;

// Thread-safe. A method returns rows of the version that GetMetadata describes, or throws.
class FactorSource {
 public:
  virtual ~FactorSource() = default;

  // The content of model.json.
  virtual const Json& GetMetadata() const = 0;
  virtual uint32_t GetPartCount() const = 0;

  // Visits the rows of `part` in order, in batches that fit in the CPU's cache. Unless `needed_ids`
  // is empty, it may skip rows with other ids. It may detect damage only after the last visit.
  virtual void ScanPart(Side side, uint32_t part, const std::set<IdView>& needed_ids,
                        const BatchVisitor& visit) const = 0;
};

// Returns the directory that latest.json names, if `location` is the root of a versioned
// publication, and otherwise `location`.
std::string FindModelDirectory(const std::string& location);

// Opens the result of FindModelDirectory, local or on S3. Throws kNotFound if it has no model.json.
std::unique_ptr<FactorSource> OpenModelDirectory(const std::string& location);

// Returns the rows of those `ids` that the model has. The keys borrow their text from `ids`.
std::map<IdView, FactorRow> FindRows(const FactorSource& source, Side side,
                                     const std::set<IdView>& ids, Executor& executor);

struct RebuiltShard {
  Buffer encoded;
  bool is_exact = true;  // Whether Shard::ReadFactors returns the source's values bit for bit.
  PartSummaries summary;
};

RebuiltShard RebuildShard(const FactorSource& source, uint32_t stripe);

// Returns the encoded shards of `source`, for a warm start. Throws as VerifyStripes.
std::vector<Buffer> RebuildShards(const FactorSource& source, Executor& executor);

}  // namespace dsgd
