// The models that the quality gate has refused (journal/design/candidates.md). A candidate has no
// number, and nothing reads it before it is promoted, but its blobs are kept as a version's are.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/release_handle.h"
#include "blob/blob_directory.h"
#include "coordinator/catalog/model_version.h"
#include "coordinator/records/transfer_request.h"
#include "meta/meta_store.h"

namespace dsgd {

// What a job commits if it passes the gate.
struct Candidate {
  ModelVersion version;  // Its number is 0, and committed_at_ms is the time of the job's end.
  std::optional<uint64_t> keep_versions;
  std::optional<TransferRequest> publication;
};

// It holds at most one candidate per model. State changes in memory when its transaction is queued,
// and the caller commits `writes` before it returns to the loop.
class CandidateStore {
 public:
  CandidateStore(BlobDirectory& blobs, const KeyValueMap& snapshot);

  // Returns null unless the model's candidate is that of `job_id`.
  const Candidate* FindCandidate(const std::string& model, const std::string& job_id) const;
  bool HasCandidate(const std::string& model) const { return entries_.contains(model); }

  // Replaces the model's candidate. The blobs of `candidate` are durable.
  void AddCandidate(Candidate candidate, std::vector<MetaWrite>& writes);
  void ExpireCandidate(const std::string& model, std::vector<MetaWrite>& writes);

  // Returns the entries of `dsgd model candidates`, by the model's name.
  Json ListCandidates() const;
  std::set<std::string> ListDatasetIds() const;
  // Names the candidates that have a blob without a copy, since no repair can end for them.
  std::vector<std::string> ListWarnings() const;
  // Whether one of its blobs has no copy on a live node.
  bool LacksBlob(const Candidate& candidate) const;

 private:
  struct Entry {
    Candidate candidate;
    ReleaseHandle reference;
  };

  void InsertCandidate(Candidate candidate);
  bool EraseCandidate(const std::string& model);  // Returns false if the model has none.

  BlobDirectory& blobs_;
  std::map<std::string, Entry> entries_;  // By model.
};

}  // namespace dsgd
