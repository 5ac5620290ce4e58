// Writes models and ranking tables from one process, to a local directory or to S3.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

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
    WriteFile(GetRankingPartName(stripe, schema.model_digest, top_k_),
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
        staging_prefix_(fmt::format(".{}.dsgd-partial-", target_.filename().string())),
        staging_(store_, target_.parent_path() / (staging_prefix_ + writer_id_)) {
    layout_.RequireReplaceableTarget(store_, target_);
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
    staging_.ReplaceTarget(target_);
  }

 private:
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
  const std::string staging_prefix_;
  const StagingDirectory staging_;
  std::optional<DirectoryLock> lock_;
};

// Writes in place. model.json comes last and marks the model as complete. It works without
// s3:DeleteObject unless an interrupted export left parts that this one does not overwrite.
class S3Output : public FileOutput {
 public:
  S3Output(std::string location, const ExportIdentity& identity)
      : FileOutput(identity), location_(std::move(location)), files_(ListFiles()) {
    if (files_.contains(layout_.commit_file)) {
      layout_.RequireSameExport(store_, location_, identity);
      is_repeated_export_ = true;
      return;
    }
    OutputLayout::RequireUnclaimed(location_, files_, std::nullopt);
    store_.RequireWritable(location_);  // A missing bucket or permission fails before training.
    // Parts without model.json are what an interrupted export left.
    std::erase_if(files_,
                  [&](const auto& file) { return store_.RemoveObject(GetPath(file.first)); });
    if (!files_.empty()) files_ = ListFiles();  // A denial may have followed the deletion itself.
    for (const auto& [path, size] : files_) stale_paths_.insert(path);
  }

  void WriteFile(const std::string& relative_path, const WriteContent& write_content) override {
    {
      const std::lock_guard lock(mutex_);
      if (is_repeated_export_ && files_.contains(relative_path)) return;
      // Another writer may have committed a model while this one was trained.
      if (!has_started_) RequireUnchangedFiles();
      has_started_ = true;
    }
    const int64_t size = store_.WriteFile(GetPath(relative_path), write_content);
    const std::lock_guard lock(mutex_);
    files_[relative_path] = size;
    stale_paths_.erase(relative_path);
  }

  void Commit(const std::string& metadata_text) override {
    RequireUnchangedFiles();
    if (!stale_paths_.empty()) {
      throw Error(ErrorCode::kConflict,
                  "the output {} holds {} of an interrupted export, and removing it needs "
                  "s3:DeleteObject; grant that or choose a new prefix",
                  location_, *stale_paths_.begin());
    }
    WriteFile(layout_.commit_file, MakeTextWriter(metadata_text));
  }

 private:
  std::string GetPath(const std::string& relative_path) const {
    return location_ + "/" + relative_path;
  }

  FileSizes ListFiles() const { return layout_.ListFiles(store_, location_); }

  // S3 has no lock, but a second writer starts by writing or deleting parts.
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
  std::mutex mutex_;  // Guards the fields below.
  FileSizes files_;   // What the prefix should hold.
  std::set<std::string> stale_paths_;
  bool has_started_ = false;
};

}  // namespace

std::unique_ptr<ModelOutput> plugin::OpenModelOutput(const std::string& location,
                                                     const ExportIdentity& identity) {
  const std::string resolved = ResolveLocation(location, {});
  if (IsS3Location(resolved)) return std::make_unique<S3Output>(resolved, identity);
  return std::make_unique<LocalOutput>(resolved, identity);
}

}  // namespace dsgd
