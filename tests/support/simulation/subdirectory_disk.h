// A subdirectory of a simulated disk, which shares its capacity and its faults.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "support/simulation/simulated_disk.h"

namespace dsgd {

class SubdirectoryDisk : public Disk {
 public:
  // `prefix` is empty for the top directory, and otherwise ends with a slash.
  SubdirectoryDisk(SimulatedDisk& disk, std::string prefix)
      : disk_(disk), prefix_(std::move(prefix)) {}

  void WriteFile(const std::string& name, const Buffer& content) override {
    disk_.WriteFile(prefix_ + name, content);
  }
  void SyncFile(const std::string& name) override { disk_.SyncFile(prefix_ + name); }
  void RenameFile(const std::string& source, const std::string& target) override {
    disk_.RenameFile(prefix_ + source, prefix_ + target);
  }
  void RemoveFile(const std::string& name) override { disk_.RemoveFile(prefix_ + name); }
  void SyncDirectory() override { disk_.SyncDirectoryAt(prefix_); }
  Buffer ReadFile(const std::string& name) override { return disk_.ReadFile(prefix_ + name); }
  uint64_t GetFreeBytes() override { return disk_.GetFreeBytes(); }

  std::vector<FileEntry> ListFiles() override {
    std::vector<FileEntry> files;
    for (const FileEntry& file : disk_.ListFiles()) {
      if (!SimulatedDisk::IsInDirectory(file.name, prefix_)) continue;
      files.push_back({file.name.substr(prefix_.size()), file.size});
    }
    return files;
  }

 private:
  SimulatedDisk& disk_;
  const std::string prefix_;
};

}  // namespace dsgd
