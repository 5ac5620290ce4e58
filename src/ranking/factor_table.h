// All rows of one side of a model, in memory and indexed by id.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>

#include "base/executor.h"
#include "io/factor_source.h"
#include "ranking/id_index.h"
#include "scoring/score.h"

namespace dsgd {

// The order of the rows is unspecified.
class FactorTable {
 public:
  static constexpr uint32_t kNoRow = IdIndex::kNoRow;

  FactorTable(const FactorSource& model, Side side, Executor& executor,
              const std::set<IdView>& omitted_ids = {});
  FactorTable(const FactorTable&) = delete;
  FactorTable& operator=(const FactorTable&) = delete;

  size_t size() const { return ids_.size(); }
  IdView GetId(size_t row) const { return ids_[row]; }
  const IdColumn& GetIds() const { return ids_; }
  FactorRows GetRows() const { return {rank_, features_.AsSpan<float>(), biases_}; }
  float GetBias(size_t row) const { return biases_[row]; }
  std::span<const float> GetFeatures(size_t row) const { return GetRows().GetFeatures(row); }

  // Returns the row of each id, or kNoRow.
  std::vector<uint32_t> FindRows(const IdColumn& ids) const { return index_->FindRows(ids); }

 private:
  size_t rank_;
  IdColumn ids_;
  Buffer features_;
  std::vector<float> biases_;
  std::optional<IdIndex> index_;
};

}  // namespace dsgd
