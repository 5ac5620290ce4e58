// A Disk in memory that loses what was not synced. It outlives the simulated processes that use it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "storage/disk.h"
#include "support/simulation/simulator.h"

namespace dsgd {

class SimulatedDisk : public Disk {
 public:
  explicit SimulatedDisk(Simulator& simulator) : simulator_(simulator) {}

  void WriteFile(const std::string& name, const Buffer& content) override {
    std::shared_ptr<File>& file = files_[name];
    if (!file) file = std::make_shared<File>();
    file->content = {};
    if (is_full_ || GetUsedBytes() + content.size() > capacity_bytes_) {
      throw Error(ErrorCode::kResourceExhausted, "no space left for {}", name);
    }
    file->content = Buffer::CopyFrom(content.data(), content.size());
  }

  void SyncFile(const std::string& name) override {
    File& file = *FindFile(name);
    if (!ignores_sync_) file.synced_content = file.content;
  }

  void RenameFile(const std::string& source, const std::string& target) override {
    files_[target] = FindFile(source);
    files_.erase(source);
  }

  void RemoveFile(const std::string& name) override { files_.erase(name); }

  void SyncDirectory() override { SyncDirectoryAt(""); }

  // A name with a slash is in a subdirectory; see SubdirectoryDisk.
  static bool IsInDirectory(const std::string& name, const std::string& prefix) {
    return name.starts_with(prefix) && name.find('/', prefix.size()) == std::string::npos;
  }
  void SyncDirectoryAt(const std::string& prefix) {
    if (ignores_sync_) return;
    const auto is_synced = [&](const auto& entry) { return IsInDirectory(entry.first, prefix); };
    std::erase_if(synced_files_, is_synced);
    std::ranges::copy_if(files_, std::inserter(synced_files_, synced_files_.end()), is_synced);
  }

  uint64_t GetFreeBytes() override {
    return is_full_ ? 0 : capacity_bytes_ - std::min(capacity_bytes_, GetUsedBytes());
  }

  Buffer ReadFile(const std::string& name) override {
    const File& file = *FindFile(name);
    if (fails_reads_) throw Error(ErrorCode::kIo, "cannot read {}", name);
    return file.content;
  }

  std::vector<FileEntry> ListFiles() override {
    if (fails_listing_) throw Error(ErrorCode::kIo, "cannot list the files");
    std::vector<FileEntry> entries;
    entries.reserve(files_.size());
    for (const auto& [name, file] : files_) entries.push_back({name, file->content.size()});
    return entries;
  }

  // Reverts unsynced changes. Now and then the names survive although the content does not.
  void LosePower() {
    if (simulator_.DrawBool(0.75)) files_ = synced_files_;
    synced_files_ = files_;
    for (const auto& [name, file] : files_) file->content = file->synced_content;
  }

  // Returns what a loss of power would leave of the file, which may be nothing.
  Buffer ReadDurableContent(const std::string& name) const {
    const auto file = synced_files_.find(name);
    return file == synced_files_.end() ? Buffer() : file->second->synced_content;
  }

  bool HasFile(const std::string& name) const { return files_.contains(name); }

  // The files that a loss of power would leave.
  using Image = std::map<std::string, Buffer>;
  Image GetDurableImage() const {
    Image image;
    for (const auto& [name, file] : synced_files_) image[name] = file->synced_content;
    return image;
  }

  // Replaces the disk with an older copy.
  void RestoreImage(const Image& image) {
    files_.clear();
    for (const auto& [name, content] : image)
      files_[name] = std::make_shared<File>(content, content);
    synced_files_ = files_;
  }

  // Replaces the disk with an empty one.
  void Erase() {
    files_.clear();
    synced_files_.clear();
  }

  // Durably flips one random bit of the file, unless it is empty.
  void CorruptFile(const std::string& name) {
    File& file = *FindFile(name);
    if (file.content.empty()) return;
    Buffer damaged = Buffer::CopyFrom(file.content.AsText());
    damaged.mutable_data()[simulator_.DrawInteger(damaged.size())] ^= std::byte{1}
                                                                      << simulator_.DrawInteger(8);
    file.content = file.synced_content = damaged;
  }

  uint64_t GetUsedBytes() const {
    uint64_t byte_count = 0;
    for (const auto& [name, file] : files_) byte_count += file->content.size();
    return byte_count;
  }

  void SetCapacity(uint64_t byte_count) { capacity_bytes_ = byte_count; }
  void SetFull(bool is_full) { is_full_ = is_full; }
  void SetFailsReads(bool fails_reads) { fails_reads_ = fails_reads; }
  void SetFailsListing(bool fails_listing) { fails_listing_ = fails_listing; }
  // A planted bug: syncs succeed without making anything durable.
  void SetIgnoresSync(bool ignores_sync) { ignores_sync_ = ignores_sync; }

 private:
  struct File {
    Buffer content;
    Buffer synced_content;
  };

  std::shared_ptr<File> FindFile(const std::string& name) const {
    const auto file = files_.find(name);
    if (file == files_.end()) throw Error(ErrorCode::kNotFound, "no file {}", name);
    return file->second;
  }

  Simulator& simulator_;
  std::map<std::string, std::shared_ptr<File>> files_;
  std::map<std::string, std::shared_ptr<File>> synced_files_;
  uint64_t capacity_bytes_ = UINT64_MAX;
  bool is_full_ = false;
  bool fails_reads_ = false;
  bool fails_listing_ = false;
  bool ignores_sync_ = false;
};

}  // namespace dsgd
