// A publication to a directory. Each attempt has a StagingDirectory, which the next one removes.
#include <algorithm>
#include <random>

#include "base/error.h"
#include "io/export/shared_file_output.h"
#include "io/export/staging_directory.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/model_writer.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagedPairPrefix = "pairs-";

class SharedDirectory : public SharedFileOutput {
 public:
  // All versions of a root share one staging prefix, since all write its latest.json.
  SharedDirectory(DirectoryStore& store, Publication publication)
      : SharedFileOutput(store, std::move(publication)),
        store_(store),
        parent_(fs::path(target_).parent_path()),
        staging_prefix_(fmt::format(
            ".{}.dsgd-publish-", root_ ? kLatestFileName : fs::path(target_).filename().string())),
        staging_(store, parent_ / (staging_prefix_ + publication_.attempt_id)) {}

  void Check() override {
    store_.RequireWritable(parent_);
    layout_.RequireReplaceableTarget(store_, target_);
    if (!root_ && !publication_.overwrites &&
        store_.HasFile(fs::path(target_) / kMetadataFileName) &&
        (identity_.digest.empty() || !HasPublishedModel())) {
      throw MakeOverwriteError(target_);
    }
    if (!root_) return RequireNoLostRanking();
    root_->RequireAcceptance();
    if (store_.HasFile(fs::path(target_) / kMetadataFileName)) {
      RequireSameModel(store_, layout_.ListFiles(store_, target_));
    }
  }

  void Prepare() override {
    Discard();
    Check();
    for (const std::string& directory : layout_.directories) {
      store_.CreateDirectory(staging_.GetOutputPath() / directory);
    }
    if (publication_.top_k > 0) {
      store_.CreateDirectory(staging_.GetOutputPath() / kRecommendationsName);
    }
  }

  void Probe() override { WriteAndRename(staging_.GetPath() / "probe", MakeTextWriter("")); }

  void WritePairBlob(const Digest& digest, const Buffer& content) override {
    WriteAndRename((staging_.GetPath() / kStagedPairPrefix) += digest.ToHex(),
                   MakeBufferWriter(content));
  }

  std::vector<std::string> Commit() override {
    CompleteTables(layout_.ListFiles(store_, staging_.GetOutputPath()));
    WriteFile(kMetadataFileName, MakeTextWriter(FormatMetadataFile(publication_.metadata)));
    Check();
    if (root_) CommitPairBlobs();
    FileSizes published_files = layout_.ListFiles(store_, target_);
    if (publication_.top_k == 0) {
      std::erase_if(published_files,
                    [](const auto& file) { return file.first.starts_with(kRecommendationsName); });
    }
    std::string suffix = FindRankingSuffix();
    bool has_other_ranking = false;
    for (const std::string& path : ListPartPaths()) {
      if (root_ || !IsRankingPart(path)) continue;
      published_files.erase(InsertSuffix(path, suffix));
      has_other_ranking |=
          store_.HasFile(staging_.GetDifferenceMarkerPath(InsertSuffix(path, suffix)));
    }
    // The digest determines neither the scores nor the excluded pairs. A reader opens parts by
    // name, so it would mix two tables whose parts have equal names.
    if (has_other_ranking)
      suffix = "-" + Digest::Compute(publication_.attempt_id).ToHex().substr(0, 8);
    RenameRankingParts(suffix);
    if (!has_other_ranking && HasPublishedModel() && ListForeignPaths(published_files).empty()) {
      staging_.CompleteTarget(target_);
    } else {
      // Under a root, Check has shown that the target has this model with a damaged model.json.
      staging_.ReplaceTarget(target_, publication_.overwrites || root_);
    }
    if (root_) UpdateLatest();
    std::vector<std::string> warnings;
    RunCleanup(warnings, [&] {
      if (!root_) return;
      for (const std::string& directory : root_->ListExpiredPairDirectories())
        RunCleanup(warnings, [&] { staging_.RetireDirectory(directory); });
      const std::vector<std::string> expired_directories = root_->ListExpiredDirectories();
      for (const std::string& directory : expired_directories) {
        RunCleanup(warnings, [&] { staging_.RetireDirectory(directory); });
        publication_.report_progress();
      }
      // The record of a deleted directory must not claim an export that takes its name.
      if (expired_directories.empty()) return;
      UpdateLatest();
    });
    RunCleanup(warnings, [&] {
      // A later attempt would have fenced this one, so greater ids are those of a lost cluster.
      for (const std::string& name : ListStagingNames()) {
        if (IsOfLaterAttempt(name)) staging_.RetireDirectory(parent_ / name);
      }
      Discard();
    });
    return warnings;
  }

  // It lists again, since a delayed attempt may have renamed a directory in order to remove it.
  void Discard() override {
    const std::string own_suffix =
        std::string(StagingDirectory::kRemoverSeparator) + publication_.attempt_id;
    std::set<std::string> removed_names;
    for (size_t count = SIZE_MAX;
         std::exchange(count, removed_names.size()) != removed_names.size();) {
      for (const std::string& name : ListStagingNames()) {
        if (IsOfLaterAttempt(name) || name.ends_with(own_suffix)) continue;
        StagingDirectory(store_, parent_ / name).Remove(publication_.attempt_id);
        removed_names.insert(name);
      }
    }
  }

 private:
  void CommitPairBlobs() {
    std::vector<StoredEntry> blobs = store_.ListEntries(staging_.GetPath(), /*is_recursive=*/false);
    std::erase_if(blobs, [](const StoredEntry& entry) {
      return !entry.relative_path.starts_with(kStagedPairPrefix);
    });
    if (blobs.empty()) return;
    const fs::path directory = GetPairDirectory(target_);
    store_.CreateDirectory(directory);
    for (const StoredEntry& blob : blobs) {
      store_.RenameEntry(staging_.GetPath() / blob.relative_path,
                         directory / blob.relative_path.substr(kStagedPairPrefix.size()));
    }
    store_.SyncDirectory(directory);
  }

  void UpdateLatest() {
    WriteAndRename(root_->GetLatestPath(), MakeTextWriter(root_->FormatNextLatest()));
    store_.SyncDirectory(parent_);
  }

  std::vector<std::string> ListStagingNames() const {
    std::vector<std::string> names;
    for (const StoredEntry& entry : store_.ListEntries(parent_, /*is_recursive=*/false)) {
      if (entry.relative_path.starts_with(staging_prefix_)) names.push_back(entry.relative_path);
    }
    return names;
  }

  // A staging directory belongs to its remover, if it has one.
  bool IsOfLaterAttempt(const std::string& name) const {
    const size_t index = name.rfind(StagingDirectory::kRemoverSeparator);
    const size_t id_index = index == std::string::npos
                                ? staging_prefix_.size()
                                : index + StagingDirectory::kRemoverSeparator.size();
    return name.substr(id_index) > publication_.attempt_id;
  }

  // Without a valid checksum in its model.json, Commit exchanges the directory with all its tables.
  void RequireNoLostRanking() const {
    const fs::path ranking_path = fs::path(target_) / kRecommendationsName;
    const fs::path metadata_path = fs::path(target_) / kMetadataFileName;
    if (publication_.top_k > 0 || !store_.HasFile(ranking_path) || !store_.HasFile(metadata_path))
      return;
    const Json metadata = ParseJsonText(store_.ReadFile(metadata_path));
    if (metadata.at("digest") != identity_.digest ||
        (HasChecksum(metadata) && !HasWrongChecksum(metadata)))
      return;
    throw Error(ErrorCode::kConflict,
                "{} is damaged or of an earlier release, so publishing this model again would "
                "delete {}; pass --top-k, remove that table, or choose another location",
                metadata_path.string(), ranking_path.string());
  }

  bool HasPublishedModel() const {
    return store_.HasFile(fs::path(target_) / kMetadataFileName) &&
           HasSameMetadata(store_, target_, publication_.metadata);
  }

  static bool IsRankingPart(const std::string& path) {
    return path.starts_with(kRecommendationsName) && path.ends_with(".parquet");
  }

  static std::string InsertSuffix(std::string path, const std::string& suffix) {
    return path.insert(path.rfind('.'), suffix);
  }

  // Returns the suffix of the published ranking parts with this digest and top-k, if they have one.
  std::string FindRankingSuffix() const {
    if (root_ || publication_.top_k == 0) return "";
    const std::string infix = fmt::format("-{:.16}-{}-", identity_.digest, GetRankingLabel());
    for (const StoredEntry& entry :
         store_.ListEntries(fs::path(target_) / kRecommendationsName, /*is_recursive=*/false)) {
      const std::string name = fs::path(entry.relative_path).stem();
      if (name.find(infix) != std::string::npos) return name.substr(name.rfind('-'));
    }
    return "";
  }

  void RenameRankingParts(const std::string& suffix) {
    for (const std::string& path : ListPartPaths()) {
      if (suffix.empty() || !IsRankingPart(path)) continue;
      store_.RenameEntry(staging_.GetOutputPath() / path,
                         staging_.GetOutputPath() / InsertSuffix(path, suffix));
    }
  }

  // Each writer compares its own parts with published ones, since Commit could not read them all.
  void WriteFile(const std::string& relative_path, const WriteContent& write_content) override {
    const fs::path path = staging_.GetOutputPath() / relative_path;
    WriteAndRename(path, write_content);
    const std::string published_name = IsRankingPart(relative_path)
                                           ? InsertSuffix(relative_path, FindRankingSuffix())
                                           : relative_path;
    const fs::path published_path = fs::path(target_) / published_name;
    if (relative_path != kMetadataFileName && store_.HasFile(published_path) &&
        !HaveSameContent(path, published_path)) {
      store_.WriteFile(staging_.GetDifferenceMarkerPath(published_name), MakeTextWriter(""));
    }
  }

  void WriteAndRename(const fs::path& path, const WriteContent& write_content) {
    if (!store_.HasFile(staging_.GetPath())) {
      throw Error(ErrorCode::kIo, "{} does not exist; every worker must mount the same {}",
                  staging_.GetPath().string(), parent_.string());
    }
    std::random_device device;
    const fs::path temporary = staging_.GetPath() / fmt::format("{}-{}.tmp", device(), device());
    store_.WriteFile(temporary, write_content);
    store_.RenameEntry(temporary, path);
  }

  DirectoryStore& store_;
  const fs::path parent_;
  const std::string staging_prefix_;
  const StagingDirectory staging_;
};

}  // namespace

std::unique_ptr<SharedOutput> OpenSharedDirectory(DirectoryStore& store, Publication publication) {
  return std::make_unique<SharedDirectory>(store, std::move(publication));
}

}  // namespace dsgd
