#include "coordinator/catalog/candidate_store.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "base/timestamp.h"
#include "coordinator/records/stored_record.h"

namespace dsgd {
namespace {

constexpr const char* kCandidatePrefix = "catalog/candidates/";

MetaWrite EncodeCandidate(const Candidate& candidate) {
  Json record = {{"manifest", candidate.version.ToManifest()},
                 {"keep_versions", candidate.keep_versions}};
  if (const auto& publication = candidate.publication) {
    record["publication"] = {{"location", publication->location},
                             {"top_k", publication->top_k},
                             {"overwrite", publication->overwrites}};
    record["publication"].update(publication->restrictions.ToJson());
  }
  return {kCandidatePrefix + candidate.version.model, EncodeRecord(std::move(record))};
}

Candidate DecodeCandidate(const Json& record) {
  Candidate candidate{.version = ModelVersion::FromManifest(record.at("manifest")),
                      .keep_versions = ReadNullable<uint64_t>(record, "keep_versions")};
  if (const auto publication = ReadNullable<Json>(record, "publication")) {
    candidate.publication = {.model = candidate.version.model,
                             .location = publication->at("location"),
                             .top_k = publication->at("top_k"),
                             .keep_versions = candidate.keep_versions.value_or(0),
                             .overwrites = publication->at("overwrite"),
                             .restrictions = ItemRestrictions::Parse(*publication)};
  }
  return candidate;
}

}  // namespace

CandidateStore::CandidateStore(BlobDirectory& blobs, const KeyValueMap& snapshot) : blobs_(blobs) {
  LoadRecords(snapshot, kCandidatePrefix,
              [this](const Json& record) { InsertCandidate(DecodeCandidate(record)); });
  // Their repairs then make retained copies of retained blobs.
  for (const auto& [model, entry] : entries_)
    blobs_.KeepRetainedBlobs(entry.candidate.version.ListBlobs());
}

const Candidate* CandidateStore::FindCandidate(const std::string& model,
                                               const std::string& job_id) const {
  const auto entry = entries_.find(model);
  if (entry == entries_.end() || entry->second.candidate.version.job_id != job_id) return nullptr;
  return &entry->second.candidate;
}

void CandidateStore::AddCandidate(Candidate candidate, std::vector<MetaWrite>& writes) {
  writes.push_back(EncodeCandidate(candidate));
  EraseCandidate(candidate.version.model);
  InsertCandidate(std::move(candidate));
}

// The directory deletes a released blob only after the queued transactions have committed.
void CandidateStore::ExpireCandidate(const std::string& model, std::vector<MetaWrite>& writes) {
  if (EraseCandidate(model)) writes.push_back({kCandidatePrefix + model});
}

// Writes that the catalog has lost may have promoted it, so its retained copies stay.
bool CandidateStore::EraseCandidate(const std::string& model) {
  const auto entry = entries_.find(model);
  if (entry == entries_.end()) return false;
  const std::vector<Digest> digests = entry->second.candidate.version.ListBlobs();
  entries_.erase(entry);
  if (blobs_.MayHaveRetainedCopies(digests)) blobs_.KeepRetainedBlobs(digests);
  return true;
}

Json CandidateStore::ListCandidates() const {
  Json candidates = Json::array();
  for (const auto& [model, entry] : entries_) {
    const ModelVersion& version = entry.candidate.version;
    candidates.push_back({{"model", model},
                          {"job_id", version.job_id},
                          {"digest", version.digest},
                          {"created_at", FormatTimestamp(version.committed_at_ms)},
                          {"validation", version.validation}});
  }
  return candidates;
}

std::set<std::string> CandidateStore::ListDatasetIds() const {
  std::set<std::string> ids;
  for (const auto& [model, entry] : entries_) ids.insert(entry.candidate.version.dataset_id);
  return ids;
}

bool CandidateStore::LacksBlob(const Candidate& candidate) const {
  return blobs_.CountUnderReplicatedVersionShards() > 0 &&
         !blobs_.AreReadable(candidate.version.ListBlobs());
}

std::vector<std::string> CandidateStore::ListWarnings() const {
  std::vector<std::string> warnings;
  for (const auto& [model, entry] : entries_) {
    const ModelVersion& version = entry.candidate.version;
    if (!LacksBlob(entry.candidate)) continue;
    warnings.push_back(fmt::format(
        "the candidate of {0} has a shard without a copy on a running node; start its holders, or "
        "run `dsgd model delete {1} --job {0}`",
        version.job_id, model));
  }
  return warnings;
}

void CandidateStore::InsertCandidate(Candidate candidate) {
  Entry& entry = entries_[candidate.version.model];
  entry.reference =
      blobs_.AddVersionReference(candidate.version.ListBlobs(), candidate.version.committed_at_ms);
  entry.candidate = std::move(candidate);
}

}  // namespace dsgd
