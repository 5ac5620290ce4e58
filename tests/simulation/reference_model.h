// The expected result of a job: a fault-free run of one segment, without coordinator or network.
#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/json.h"
#include "io/input_source.h"

namespace dsgd {

struct ReferenceModel {
  // `warm_start` may be null. Throws Error if the job must fail.
  static ReferenceModel Train(const TrainingOptions& options,
                              std::shared_ptr<const InputSource> source, uint64_t min_item_pairs,
                              const ReferenceModel* warm_start);

  std::vector<Buffer> shards;
  std::string digest;
  Json metadata;
  uint64_t dislike_count = 0;
  std::vector<uint64_t> training_counts;  // By epoch.
};

}  // namespace dsgd
