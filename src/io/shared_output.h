// A model directory that several processes write together: on a shared file system, or on S3.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/json.h"
#include "io/factor_source.h"
#include "io/input_source.h"
#include "io/model_output.h"
#include "model/shard.h"

namespace dsgd {

// Throws kPermissionDenied unless everything that a SharedOutput at `location` writes is under
// `roots`. That includes a hidden sibling of a local directory. Returns the resolved location.
std::string ResolveOutputLocation(const std::string& location, const AllowedRoots& roots);

struct Publication {
  std::string location;    // It may be a VersionedLocation.
  std::string attempt_id;  // That of a later attempt compares greater.
  Json metadata;           // The content of model.json; null for the Check of an untrained model.
  uint32_t top_k = 0;      // Unless it is 0, each stripe also needs a WriteRankingPart.
  std::string model;
  uint64_t version = 0;
  uint64_t last_version = 0;   // The highest number that the cluster has given to `model`.
  uint64_t keep_versions = 0;  // Under a versioned location; 0 keeps all.
  // Allows what can mislead a reader: replacing a directory, deleting the version that latest.json
  // has just named, and writing latest.json on an S3 server without conditional copies.
  bool overwrites = false;
  std::string catalog_id;
  std::string eligibility_id;  // Identifies the items that may be recommended; empty for all.
  std::function<void()> report_progress = [] {
  };  // Commit calls it for each version that it deletes.
  // Of the catalog's `keep_versions` newest versions. The root may hold versions that the catalog
  // lacks, and those must not displace the newest directory with each of these digests.
  std::vector<std::string> kept_digests;
};

// One attempt to write a model. Any process may make any call, in the order Prepare, WriteStripe
// for every stripe, Commit. WriteStripe may be repeated; after a failed or interrupted Prepare or
// Commit, start a later attempt. The files equal those of WriteModel.
//
// A call may be delayed for any time, at any point, and then changes nothing that a later attempt
// has committed. For that, an attempt may go beyond Prepare only if no later one had started when
// Prepare returned.
class SharedOutput {
 public:
  // It changes nothing at the location.
  static std::unique_ptr<SharedOutput> Open(Publication publication, const AllowedRoots& roots);

  virtual ~SharedOutput() = default;

  // Throws kConflict or kPermissionDenied if Prepare would refuse the location. It leaves no file.
  virtual void Check() = 0;
  // Fences earlier attempts and removes what they left.
  virtual void Prepare() = 0;
  // Throws unless this process can write to the directory that Prepare has created.
  virtual void Probe() = 0;
  virtual void WriteStripe(uint32_t stripe, const Shard& shard) = 0;
  virtual void WriteRankingPart(uint32_t stripe, const RankingTableSchema& schema,
                                const RankingProducer& produce_batches) = 0;
  // Writes a blob of the version's trained pairs to GetPairDirectory. The location is versioned.
  virtual void WritePairBlob(const Digest& digest, const Buffer& content) = 0;
  // Checks that every part exists, and makes the model visible. Under a versioned location, it
  // then updates latest.json and deletes the versions that are not retained. Once the model is
  // visible, a failure to delete something is no error: it is returned as a warning.
  virtual std::vector<std::string> Commit() = 0;
  // Fences this attempt and removes its files from a local directory. Parts on S3 stay.
  virtual void Discard() = 0;
};

}  // namespace dsgd
