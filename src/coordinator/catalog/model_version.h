// One version of a model, and the records that the catalog stores of it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/json.h"
#include "coordinator/catalog/known_items.h"
#include "model/metadata.h"

namespace dsgd {

struct ModelVersion {
  // Returns the entry of `dsgd model versions`.
  Json Describe() const;
  ModelMetadata ParseMetadata() const;
  // Returns its training and time options as one object.
  Json ReadOptions() const;
  // Returns the shards and the blobs of the known items.
  std::vector<Digest> ListBlobs() const;

  // A summary is a manifest without its large fields.
  Json ToSummary() const;
  Json ToManifest() const;
  static ModelVersion FromSummary(const Json& record);
  static ModelVersion FromManifest(const Json& record);

  std::string model;
  uint64_t number = 0;
  std::string digest;
  std::string job_id;
  Metrics validation;
  std::string metadata_text;  // model.json, as the release that committed the version wrote it.
  // The encoded ReadOptions, which the catalog sets. Summaries up to release 0.5.0 lack it.
  std::string options_text;
  std::vector<Digest> shards;
  // After an import or ReplaceShards: ComputeModelDigest(shards), which otherwise is `digest`.
  std::optional<std::string> imported_shard_digest;
  // Those that ReplaceShards has replaced. An earlier backup lists them, and their disks may
  // return.
  std::vector<Digest> replaced_shards;
  int64_t committed_at_ms = 0;
  // Lower versions are retired from this one's commit on: only existing leases can read them.
  uint64_t first_retained_number = 1;
  std::optional<uint64_t> rolled_back_to;
  std::string request_id;  // Of the rollback.
  KnownItems known_items;
  std::string dataset_id;    // Of its job's stored segments.
  bool is_promoted = false;  // It was committed from its job's candidate.
};

}  // namespace dsgd
