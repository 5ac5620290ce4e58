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
  float GetTrendScale(size_t row) const { return trend_scales.empty() ? 1 : trend_scales[row]; }
  // Writes the features without the trend, and returns the end of the output.
  float* CopyTrainedFactors(size_t row, float* output) const;

  const IdColumn* ids = nullptr;
  size_t first_id = 0;
  std::span<const float> features;  // `rank` values per row.
  std::span<const float> biases;
  // A row's trained factors are its features divided by this. It may be empty if all are 1.
  std::span<const float> trend_scales;
};

// The number and a hash of a part's rows, in order. It does not depend on the batches' sizes.
struct PartSummary {
  void AddRows(const FactorBatch& batch);
  void AddIds(const IdColumn& ids);                    // For a summary that omits the factors.
  void AddTrendScales(std::span<const float> scales);  // For one that has nothing else.

  uint64_t row_count = 0;
  uint64_t hash = 0;
};

using PartSummaries = std::array<PartSummary, 2>;  // By Side.

struct FactorRow {
  std::vector<float> features;
  float bias = 0;
  float trend_scale = 1;  // As in FactorBatch.
};

// What readers and writers of parts need from model.json.
struct ModelInfo {
  static ModelInfo Parse(const Json& metadata);

  IdType GetIdType(Side side) const {
    return side == Side::kUsers ? dataset.user_id_type : dataset.item_id_type;
  }
  bool HasTrendScales(Side side) const { return side == Side::kItems && trend_exponent > 0; }

  std::string digest;
  uint64_t seed = 0;
  Objective objective = Objective::kRatings;
  uint32_t rank = 0;
  double global_bias = 0;
  DatasetSummary dataset;
  double trend_exponent = 0;
};

using BatchVisitor = std::function<void(const FactorBatch&)>;

// Thread-safe. A method returns rows of the version that GetMetadata describes, or throws.
class FactorSource {
 public:
  virtual ~FactorSource() = default;

  // The content of model.json.
  const Json& GetMetadata() const { return *metadata_; }
  const ModelInfo& GetInfo() const { return info_; }
  uint32_t GetPartCount() const { return info_.dataset.grid_size; }

  // Visits the rows of `part` in order, in batches that fit in the CPU's cache. Unless `needed_ids`
  // is empty, it may skip rows with other ids. It may detect damage only after the last visit.
  virtual void ScanPart(Side side, uint32_t part, const std::set<IdView>& needed_ids,
                        const BatchVisitor& visit) const = 0;

  // Returns the users and items of `part` without reading them. The default is their mean.
  virtual uint64_t EstimateRowCount(uint32_t /*part*/) const {
    return (info_.dataset.user_count + info_.dataset.item_count) / GetPartCount();
  }

 protected:
  // A subclass calls it in its constructor.
  void SetMetadata(const Json& metadata);

 private:
  std::shared_ptr<const Json> metadata_;
  ModelInfo info_;
};

// Returns the directory that latest.json names, if `location` is the root of a versioned
// publication, and otherwise `location`. Throws kCorruption if that directory has another digest.
std::string FindModelDirectory(const std::string& location,
                               const std::vector<std::string>& roots = {});

// Opens the result of FindModelDirectory, local or on S3. Throws kNotFound if it has no model.json.
// Both functions open only files under `roots`; see ResolveLocation.
std::unique_ptr<FactorSource> OpenModelDirectory(const std::string& location,
                                                 const std::vector<std::string>& roots = {});

// As OpenModelDirectory, but throws MakeUnverifiedError for a directory without checksums unless
// `allows_unverified`.
std::unique_ptr<FactorSource> OpenVerifiedModelDirectory(const std::string& location,
                                                         bool allows_unverified);

// The result borrows the strings of `texts`.
template <typename Texts>
std::set<IdView> ViewIds(const Texts& texts) {
  std::set<IdView> ids;
  for (const std::string& text : texts) ids.insert(IdView::FromText(text));
  return ids;
}

// Returns the rows of those `ids` that the model has. The keys borrow their text from `ids`.
std::map<IdView, FactorRow> FindRows(const FactorSource& source, Side side,
                                     const std::set<IdView>& ids, Executor& executor);

struct RebuiltShard {
  Buffer encoded;
  bool is_exact = true;  // Whether Shard::ReadFactors returns the source's values bit for bit.
  PartSummaries summary;
};

// `check_cancellation` runs before each batch of rows, and may throw.
RebuiltShard RebuildShard(const FactorSource& source, uint32_t stripe,
                          const std::function<void()>& check_cancellation = {});

// Returns the encoded shards of `source`, for a warm start. Throws as VerifyStripes.
std::vector<Buffer> RebuildShards(const FactorSource& source, Executor& executor);

}  // namespace dsgd
