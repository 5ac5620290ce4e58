// A publication to an S3 prefix. It writes in place, with model.json last.
//
// The write of a part cannot be fenced, so a prefix only ever takes one content: a claim reserves
// it until model.json exists. A delayed write then repeats bytes that are there already.
// latest.json is the only object that changes. It is copied from a staged object, which Prepare
// writes and the next attempt deletes, and only if it still has the ETag that Commit has read.
//
// Under a root, ranking parts with restrictions are copied from staged objects too, while their
// claim exists. So a later attempt, whose restrictions may have changed, can revoke that claim.
#include <algorithm>
#include <set>
#include <utility>

#include "base/error.h"
#include "io/export/shared_file_output.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/model_writer.h"

namespace dsgd {
namespace {

constexpr const char* kStagedLatestPrefix = ".dsgd-latest-";
constexpr std::string_view kStagedPartPrefix = ".dsgd-part-";
// Follows the attempt id in the name of a claim whose ranking parts are staged.
constexpr std::string_view kRevocableMarker = "-revocable";
// Replaces the attempt id in the record of a revoked claim. Its ranking label is never used again,
// since a delayed call may still delete those parts.
constexpr std::string_view kRevokedMarker = "revoked";
// S3 copies at most 5 GiB, which allows 100 bytes for each recommendation of a part.
constexpr uint64_t kMaxStagedRecommendationCount = 50'000'000;
constexpr const char* kWrongEntityTag = R"("00000000000000000000000000000000")";

class SharedPrefix : public SharedFileOutput {
 public:
  SharedPrefix(ObjectStore& store, Publication publication)
      : SharedFileOutput(store, std::move(publication)), store_(store) {}

  void Check() override {
    store_.RequireWritable(target_);
    ListOwnFiles();
    if (!root_) return;
    root_->RequireAcceptance();
    RequireConditionalCopy();
  }

  void Prepare() override {
    if (root_) {
      Discard();
      root_->RequireAcceptance();
      RequireConditionalCopy();
      RevokeEarlierClaims();
    }
    if (!ListOwnFiles().contains(kMetadataFileName)) ClaimPrefix();
    if (root_) StageLatest();
  }

  // The name determines the content, so a delayed write repeats the same bytes.
  void Probe() override { store_.RequireWritable(target_); }

  void WritePairBlob(const Digest& digest, const Buffer& content) override {
    store_.WriteFile(GetPairDirectory(target_) + "/" + digest.ToHex(), MakeBufferWriter(content));
  }

  std::vector<std::string> Commit() override {
    const FileSizes files = layout_.ListFiles(store_, target_);
    if (!ListForeignPaths(files).empty()) {
      throw Error(ErrorCode::kConflict, "another process has written parts to {}", target_);
    }
    CompleteTables(files);
    if (!files.contains(kMetadataFileName)) {
      WriteMetadata();
    } else if (!HasSameMetadata(store_, target_, publication_.metadata)) {
      RequireSameModel(store_, files);
      WriteFile(kMetadataFileName, MakeTextWriter(FormatMetadataFile(publication_.metadata)));
    }
    if (!layout_.ListFiles(store_, target_).contains(kMetadataFileName)) {
      throw Error(ErrorCode::kIo, "{} was written but is missing", GetPath(kMetadataFileName));
    }
    if (root_) UpdateLatest();
    std::vector<std::string> warnings;
    RunCleanup(warnings, [&] {
      // A claim that cannot be removed has no effect beside model.json.
      for (const auto& [path, size] : files) {
        if (path.starts_with(kClaimPrefix)) store_.RemoveObject(GetPath(path));
      }
      if (!root_) return;
      Discard();
      for (const std::string& directory : root_->ListExpiredPairDirectories()) {
        RunCleanup(warnings, [&] { store_.RemoveTree(directory); });
        publication_.report_progress();
      }
      const std::vector<std::string> expired_directories = root_->ListExpiredDirectories();
      for (const std::string& directory : expired_directories) {
        RunCleanup(warnings, [&] {
          RemoveObject(directory + "/" + kMetadataFileName);
          store_.RemoveTree(directory);
        });
        publication_.report_progress();
      }
      // The record of a deleted directory must not claim an export that takes its name.
      if (expired_directories.empty()) return;
      StageLatest();
      UpdateLatest();
      Discard();
    });
    return warnings;
  }

  void Discard() override {
    if (!root_) return;
    const std::string& directory = root_->GetDirectory();
    for (const StoredEntry& entry : store_.ListEntries(directory, /*is_recursive=*/false)) {
      const std::string path = directory + "/" + entry.relative_path;
      const std::string own_part_prefix = GetStagedPartPath("");
      if ((entry.relative_path.starts_with(kStagedLatestPrefix) && path <= GetStagedLatestPath()) ||
          (entry.relative_path.starts_with(kStagedPartPrefix) &&
           path.substr(0, own_part_prefix.size()) <= own_part_prefix)) {
        RemoveObject(path);
      }
    }
  }

 private:
  std::string GetPath(const std::string& relative_path) const {
    return target_ + "/" + relative_path;
  }

  std::string GetStagedLatestPath() const {
    return fmt::format("{}/{}{}", target_.substr(0, target_.rfind('/')), kStagedLatestPrefix,
                       publication_.attempt_id);
  }

  std::string GetStagedPartPath(std::string_view name) const {
    return fmt::format("{}/{}{}-{}", root_->GetDirectory(), kStagedPartPrefix,
                       publication_.attempt_id, name);
  }

  bool IsClaimRevocable() const {
    if (!root_ || publication_.eligibility_id.empty()) return false;
    const Json& dataset = publication_.metadata.at("dataset");
    return dataset.at("user_count").get<uint64_t>() / dataset.at("grid_size").get<uint64_t>() *
               publication_.top_k <=
           kMaxStagedRecommendationCount;
  }

  // All attempts that write the same bytes share it.
  std::string GetClaimPrefix(std::string_view ranking_label) const {
    return FormatClaimPrefix(RemoveChecksum(publication_.metadata).dump(), ranking_label);
  }

  std::string GetRevocationName(std::string_view ranking_label) const {
    return fmt::format("{}{}{}", GetClaimPrefix(ranking_label), kRevokedMarker,
                       root_->GetClaimSuffix());
  }

  std::string GetClaimPath() const {
    return GetPath(GetClaimPrefix(GetRankingLabel()) + publication_.attempt_id +
                   std::string(IsClaimRevocable() ? kRevocableMarker : "") +
                   (root_ ? root_->GetClaimSuffix() : ""));
  }

  // Throws kConflict if the prefix holds, or is claimed for, other content.
  FileSizes ListOwnFiles() const {
    FileSizes files = layout_.ListFiles(store_, target_);
    if (!files.contains(kMetadataFileName)) {
      RequireNoOtherClaim(files);
      if (files.empty()) return files;
      if (identity_.digest.empty()) throw MakeUnrecordedFileError(target_, files.begin()->first);
      if (const auto paths = ListForeignPaths(files); !paths.empty()) {
        throw MakeUnrecordedFileError(target_, paths.front());
      }
      return files;
    }
    RequireSameModel(store_, files);
    // A table cannot be added atomically.
    if (publication_.top_k > 0 && !files.contains(GetRankingMarkerPath())) {
      throw MakeOtherTopKError();
    }
    return files;
  }

  void RequireNoOtherClaim(FileSizes files) const {
    for (const std::string& label : ListRevokedLabels(files)) {
      if (label == GetRankingLabel()) {
        throw Error(
            ErrorCode::kConflict,
            "an unfinished publication to {} with these eligible items was replaced by one with "
            "others; repeat that one, or publish a new {{version}} from `dsgd model rollback`",
            target_);
      }
      files.erase(GetRevocationName(label));
    }
    OutputLayout::RequireUnclaimed(target_, files, GetClaimPrefix(GetRankingLabel()));
  }

  // Returns "" unless `path` is a claim for this model.json.
  std::string ParseClaimLabel(const std::string& path) const {
    if (!path.starts_with(kClaimPrefix)) return "";
    const size_t offset = GetClaimPrefix("").size() - 1;
    if (path.size() <= offset) return "";
    const std::string label = path.substr(offset, path.find('-', offset) - offset);
    return path.starts_with(GetClaimPrefix(label)) ? label : "";
  }

  std::set<std::string> ListRevokedLabels(const FileSizes& files) const {
    std::set<std::string> labels;
    for (const auto& [path, size] : files) {
      const std::string label = root_ ? ParseClaimLabel(path) : "";
      if (!label.empty() && path == GetRevocationName(label)) labels.insert(label);
    }
    return labels;
  }

  // Once a claim and then its staged parts are deleted, neither its parts nor its model.json can
  // arrive. A claim of the same label that is written later sees the revocation.
  void RevokeEarlierClaims() {
    FileSizes files = layout_.ListFiles(store_, target_);
    if (files.contains(kMetadataFileName) || ListRevokedLabels(files).contains(GetRankingLabel()))
      return;
    const std::string suffix = std::string(kRevocableMarker) + root_->GetClaimSuffix();
    bool has_revoked_claim = false;
    for (const auto& [path, size] : files) {
      const std::string label = ParseClaimLabel(path);
      if (label.empty() || label == GetRankingLabel() || !path.ends_with(suffix) ||
          path >= GetClaimPrefix(label) + publication_.attempt_id)
        continue;
      WriteFile(GetRevocationName(label),
                MakeTextWriter(FormatMetadataFile(publication_.metadata)));
      RemoveObject(GetPath(path));
      has_revoked_claim = true;
    }
    if (has_revoked_claim) files = layout_.ListFiles(store_, target_);
    const std::set<std::string> labels = ListRevokedLabels(files);
    if (labels.empty() || files.contains(kMetadataFileName)) return;
    RequireNoOtherClaim(files);
    Discard();
    files = layout_.ListFiles(store_, target_);
    bool has_marker = files.contains(GetRankingMarkerPath());
    for (const auto& [path, size] : files) {
      const auto has_label = [&](const std::string& label) {
        return path.ends_with("-" + label + ".parquet");
      };
      if (std::ranges::none_of(labels, has_label)) continue;
      // A table must not be marked as complete while it lacks parts.
      if (std::exchange(has_marker, false)) RemoveObject(GetPath(GetRankingMarkerPath()));
      RemoveObject(GetPath(path));
    }
  }

  // Of two writers that each write a claim and then list, at least one sees the other's.
  void ClaimPrefix() {
    store_.WriteFile(GetClaimPath(), MakeTextWriter(FormatMetadataFile(publication_.metadata)));
    try {
      if (ListOwnFiles().contains(kMetadataFileName)) store_.RemoveObject(GetClaimPath());
    } catch (const Error&) {
      store_.RemoveObject(GetClaimPath());
      throw;
    }
  }

  // Retention may delete a version's prefix, and a delayed copy then fails. Elsewhere a write is as
  // safe, and needs no s3:GetObject.
  void WriteMetadata() {
    if (root_) {
      store_.CopyObject(GetClaimPath(), GetPath(kMetadataFileName), std::nullopt);
    } else {
      WriteFile(kMetadataFileName, MakeTextWriter(FormatMetadataFile(publication_.metadata)));
    }
  }

  // The probe's names sort before every staged object, so any Discard removes what it leaves.
  void RequireConditionalCopy() {
    if (publication_.overwrites) return;
    const std::string source = fmt::format("{}/{}-probe-{}", root_->GetDirectory(),
                                           kStagedLatestPrefix, publication_.attempt_id);
    const std::string target = source + "-target";
    for (const std::string& path : {source, target})
      store_.WriteFile(path, MakeTextWriter("probe"));
    const bool is_copied = store_.CopyObject(source, target, kWrongEntityTag);
    for (const std::string& path : {source, target}) RemoveObject(path);
    if (!is_copied) return;
    throw Error(ErrorCode::kConflict,
                "the S3 server does not honor If-Match on a copy, so a request that it delays can "
                "set {} back; use another server, or pass --overwrite to accept that",
                root_->GetLatestPath());
  }

  void StageLatest() {
    store_.WriteFile(GetStagedLatestPath(), MakeTextWriter(root_->FormatNextLatest()));
  }

  // A refused copy is read back, since the repetition of a successful one fails its precondition.
  void UpdateLatest() {
    const std::string path = root_->GetLatestPath();
    const std::string entity_tag = store_.ReadEntityTag(path);
    root_->RequireAcceptance();
    const std::string content = root_->FormatNextLatest();
    // They differ if the delayed copy of an earlier attempt has arrived since Prepare.
    if (store_.ReadFile(GetStagedLatestPath()) == content &&
        (store_.CopyObject(GetStagedLatestPath(), path, entity_tag) ||
         store_.ReadFile(path) == content)) {
      return;
    }
    throw Error(ErrorCode::kIo, "{} changed during the publication", root_->GetDirectory());
  }

  void RemoveObject(const std::string& location) {
    if (store_.RemoveObject(location)) return;
    throw Error(ErrorCode::kPermissionDenied, "removing {} needs s3:DeleteObject", location);
  }

  void WriteFile(const std::string& relative_path, const WriteContent& write_content) override {
    const bool is_ranking_part =
        relative_path.starts_with(kRecommendationsName) && relative_path.ends_with(".parquet");
    if (!is_ranking_part || !IsClaimRevocable()) {
      store_.WriteFile(GetPath(relative_path), write_content);
      return;
    }
    const std::string staged_path =
        GetStagedPartPath(relative_path.substr(relative_path.find('/') + 1));
    store_.WriteFile(staged_path, write_content);
    try {
      // The repetition of a complete publication has no claim.
      if (!store_.HasFile(GetClaimPath()) && !ListOwnFiles().contains(kMetadataFileName))
        throw Error(ErrorCode::kIo, "the claim on {} was revoked", target_);
      store_.CopyObject(staged_path, GetPath(relative_path), std::nullopt);
    } catch (const Error&) {
      store_.RemoveObject(staged_path);
      throw;
    }
    store_.RemoveObject(staged_path);
  }

  ObjectStore& store_;
};

}  // namespace

std::unique_ptr<SharedOutput> OpenSharedPrefix(ObjectStore& store, Publication publication) {
  return std::make_unique<SharedPrefix>(store, std::move(publication));
}

}  // namespace dsgd
