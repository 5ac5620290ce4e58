// Writes models and ranking tables from one process, to a local directory or to S3.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <random>
#include <set>

#include "base/error.h"
#include "io/arrow_library.h"
#include "io/export/output_layout.h"
#include "io/export/part_writer.h"
#include "io/export/staging_directory.h"
#include "io/location.h"
#include "io/model_layout.h"
#include "io/model_verification.h"
#include "io/mount_check.h"
#include "io/versioned_location.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

class FileOutput : public ModelOutput {
 public:
  explicit FileOutput(const ExportIdentity& identity)
      : layout_(CreateLayout(identity.kind)), top_k_(identity.top_k) {}

  void WriteModelPart(uint32_t stripe, const Shard& shard, Side side,
                      const ModelInfo& model) final {
    WriteFile(GetPartPath(side, stripe, model.digest),
              [&](const auto& sink) { dsgd::WriteModelPart(stripe, shard, side, model, sink); });
  }

  void WriteRankingPart(uint32_t stripe, const RankingTableSchema& schema,
                        const RankingProducer& produce_batches) final {
    WriteFile(GetRankingPartName(stripe, schema.model_digest, FormatRankingLabel(top_k_)),
              [&](const auto& sink) { dsgd::WriteRankingPart(schema, produce_batches, sink); });
  }

  // Writes one durable file. Thread-safe.
  virtual void WriteFile(const std::string& relative_path, const WriteContent& write_content) = 0;

 protected:
  const OutputLayout layout_;

 private:
  const size_t top_k_;
};

// An advisory lock on a directory, which the kernel releases when the process dies.
class DirectoryLock {
 public:
  explicit DirectoryLock(const fs::path& directory)
      : descriptor_(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)),
        is_held_(descriptor_ >= 0 && flock(descriptor_, LOCK_EX | LOCK_NB) == 0) {}
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock() {
    if (descriptor_ >= 0) close(descriptor_);
  }

  bool IsHeld() const { return is_held_; }

 private:
  int descriptor_;
  bool is_held_;
};

// Writes into a hidden sibling of the target, which one rename then publishes.
class LocalOutput : public FileOutput {
 public:
  LocalOutput(fs::path target, const ExportIdentity& identity)
      : FileOutput(identity),
        target_(std::move(target)),
        overwrites_(identity.overwrites),
        staging_prefix_(fmt::format(".{}.dsgd-partial-", target_.filename().string())),
        staging_(store_, target_.parent_path() / (staging_prefix_ + writer_id_)) {
    RequireMountedFileSystem(target_);
    layout_.RequireReplaceableTarget(store_, target_);
    // Commit decides for a model with the same digest, so that a repeated export succeeds.
    if (!overwrites_ && store_.HasFile(target_ / layout_.commit_file) &&
        !HasDigest(identity.digest)) {
      throw MakeOverwriteError(target_);
    }
    std::error_code error;
    fs::create_directories(staging_.GetPath(), error);
    if (error) {
      throw Error(ErrorCode::kIo, "cannot create the output {}: {}", target_.string(),
                  error.message());
    }
    lock_.emplace(staging_.GetPath());
    fs::create_directory(staging_.GetOutputPath());
    for (const std::string& directory : layout_.directories) {
      fs::create_directory(staging_.GetOutputPath() / directory);
    }
    RemoveAbandonedStaging();
  }

  ~LocalOutput() override { RemoveStaging(staging_.GetPath()); }

  void WriteFile(const std::string& relative_path, const WriteContent& write_content) override {
    store_.WriteFile(staging_.GetOutputPath() / relative_path, write_content);
  }

  void Commit(const std::string& metadata_text) override {
    WriteFile(layout_.commit_file, MakeTextWriter(metadata_text));
    layout_.RequireReplaceableTarget(store_, target_);
    // The digest and the top-k do not determine a table. A reader opens parts by name, so it would
    // mix two tables whose parts have equal names.
    const std::optional<std::string> suffix = FindRankingSuffix();
    if (suffix) ReplaceRankingSuffix("", *suffix);
    if (IsAlreadyAtTarget()) return;
    if (suffix)
      ReplaceRankingSuffix(*suffix, "-" + Digest::Compute(writer_id_).ToHex().substr(0, 8));
    staging_.ReplaceTarget(target_, overwrites_);
  }

 private:
  bool HasDigest(const std::string& digest) const {
    return !digest.empty() &&
           ParseJsonText(store_.ReadFile(target_ / layout_.metadata_file)).at("digest") == digest;
  }

  std::vector<std::string> ListRankingStems(const fs::path& directory) const {
    std::vector<std::string> stems;
    for (const auto& [path, size] : layout_.ListFiles(store_, directory)) {
      if (path.starts_with("ranking-")) stems.push_back(fs::path(path).stem());
    }
    return stems;
  }

  // Returns nothing unless the target has ranking parts with this digest and top-k.
  std::optional<std::string> FindRankingSuffix() const {
    const std::vector<std::string> stems = ListRankingStems(staging_.GetOutputPath());
    for (const std::string& other : ListRankingStems(target_)) {
      for (const std::string& stem : stems) {
        if (other == stem || other.starts_with(stem + "-")) return other.substr(stem.size());
      }
    }
    return std::nullopt;
  }

  void ReplaceRankingSuffix(const std::string& old_suffix, const std::string& new_suffix) const {
    const fs::path directory = staging_.GetOutputPath();
    for (const std::string& stem : ListRankingStems(directory)) {
      const std::string name = stem.substr(0, stem.size() - old_suffix.size()) + new_suffix;
      store_.RenameEntry(directory / (stem + ".parquet"), directory / (name + ".parquet"));
    }
  }

  // Exchanging equal directories would only give a concurrent reader a partial listing.
  bool IsAlreadyAtTarget() const {
    const FileSizes files = layout_.ListFiles(store_, staging_.GetOutputPath());
    return files == layout_.ListFiles(store_, target_) &&
           std::ranges::all_of(files, [&](const auto& file) {
             return HaveSameContent(staging_.GetOutputPath() / file.first, target_ / file.first);
           });
  }

  // Removes what killed processes left. A writer locks its directory while it is still empty.
  void RemoveAbandonedStaging() const {
    std::error_code ignored;
    for (const auto& entry : fs::directory_iterator(target_.parent_path(), ignored)) {
      if (!entry.path().filename().string().starts_with(staging_prefix_)) continue;
      if (!fs::is_empty(entry, ignored) && DirectoryLock(entry).IsHeld()) RemoveStaging(entry);
    }
  }

  void RemoveStaging(const fs::path& path) const {
    try {
      StagingDirectory(store_, path).Remove(writer_id_);
    } catch (const Error& error) {
      fmt::print(stderr, "warning: {}\n", error.what());  // The next writer tries again.
    }
  }

  DirectoryStore& store_ = DirectoryStore::GetDefault();
  const std::string writer_id_ = std::to_string(std::random_device()());
  const fs::path target_;
  const bool overwrites_;
  const std::string staging_prefix_;
  const StagingDirectory staging_;
  std::optional<DirectoryLock> lock_;
};

// Writes in place. model.json comes last and marks the model as complete. S3 may execute a request
// long after its sender has gone, so no part is ever deleted, and a claim reserves the prefix for
// one content, as for a publication. A delayed write then repeats bytes that are there already.
class S3Output : public FileOutput {
 public:
  S3Output(std::string location, const ExportIdentity& identity)
      : FileOutput(identity), location_(std::move(location)), files_(ListFiles()) {
    if (files_.contains(layout_.commit_file)) {
      layout_.RequireSameExport(store_, location_, identity);
      is_repeated_export_ = true;
      return;
    }
    OutputLayout::RequireDigestInNames(location_, files_, "");
    if (identity.kind == OutputKind::kRankingTable) SetClaimPrefix(identity.query, identity.top_k);
    store_.RequireWritable(location_);  // A missing bucket or permission fails before training.
    for (const auto& [path, size] : files_) {
      if (!path.starts_with(kClaimPrefix)) stale_paths_.insert(path);
    }
  }

  void PrepareModel(const Json& metadata) override {
    if (is_repeated_export_) {
      RequireSameMetadata(store_, location_, metadata);
    } else {
      SetClaimPrefix(RemoveChecksum(metadata).dump(), 0);
    }
    OutputLayout::RequireDigestInNames(location_, files_, metadata.at("digest"));
  }

  void WriteFile(const std::string& relative_path, const WriteContent& write_content) override {
    {
      const std::lock_guard lock(mutex_);
      if (is_repeated_export_ && files_.contains(relative_path)) return;
      if (!has_started_) {
        // Another writer may have committed a model while this one was trained.
        RequireUnchangedFiles();
        if (!is_repeated_export_) ClaimPrefix();
      }
      has_started_ = true;
    }
    const int64_t size = store_.WriteFile(GetPath(relative_path), write_content);
    const std::lock_guard lock(mutex_);
    files_[relative_path] = size;
    stale_paths_.erase(relative_path);
  }

  void Commit(const std::string& metadata_text) override {
    RequireUnchangedFiles();
    if (!stale_paths_.empty()) throw MakeUnrecordedFileError(location_, *stale_paths_.begin());
    WriteFile(layout_.commit_file, MakeTextWriter(metadata_text));
    RequireUnchangedFiles();  // Reads the commit back.
    // A claim has no effect beside the commit file, so a failure to remove it is no error.
    for (const auto& [path, size] : files_) {
      try {
        if (path.starts_with(kClaimPrefix)) store_.RemoveObject(GetPath(path));
      } catch (const Error& error) {
        fmt::print(stderr, "warning: {}\n", error.what());
      }
    }
  }

 private:
  std::string GetPath(const std::string& relative_path) const {
    return location_ + "/" + relative_path;
  }

  FileSizes ListFiles() const { return layout_.ListFiles(store_, location_); }

  void SetClaimPrefix(std::string_view content_id, size_t top_k) {
    claim_prefix_ = FormatClaimPrefix(content_id, FormatRankingLabel(top_k));
    OutputLayout::RequireUnclaimed(location_, files_, claim_prefix_);
  }

  // Of two writers that each write a claim and then list, at least one sees the other's.
  void ClaimPrefix() {
    const std::string path = claim_prefix_ + "export";
    const bool is_new = !files_.contains(path);
    files_[path] = store_.WriteFile(GetPath(path), MakeTextWriter(""));
    try {
      RequireUnchangedFiles();
    } catch (const Error&) {
      if (is_new) store_.RemoveObject(GetPath(path));
      throw;
    }
  }

  // S3 has no lock, but a second writer starts by writing a claim.
  void RequireUnchangedFiles() const {
    if (ListFiles() != files_) {
      throw Error(ErrorCode::kConflict,
                  "another process has changed the output {}; give each export, and each --shard, "
                  "its own prefix",
                  location_);
    }
  }

  ObjectStore& store_ = ObjectStore::GetDefault();
  const std::string location_;
  bool is_repeated_export_ = false;
  std::string claim_prefix_;
  std::mutex mutex_;                   // Guards the fields below.
  FileSizes files_;                    // What the prefix should hold.
  std::set<std::string> stale_paths_;  // Of an interrupted export, and not yet overwritten.
  bool has_started_ = false;
};

}  // namespace

std::unique_ptr<ModelOutput> plugin::OpenModelOutput(const std::string& location,
                                                     const ExportIdentity& identity) {
  if (VersionedLocation::Parse(location)) {
    throw Error(ErrorCode::kInvalidArgument,
                "--output is {}, but only a publication expands {{version}}; name a directory, or "
                "use `dsgd model publish`",
                location);
  }
  const std::string resolved = ResolveLocation(location, {});
  if (IsS3Location(resolved)) return std::make_unique<S3Output>(resolved, identity);
  return std::make_unique<LocalOutput>(resolved, identity);
}

}  // namespace dsgd
