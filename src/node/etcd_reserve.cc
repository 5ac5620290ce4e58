#include "node/etcd_reserve.h"

#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <set>

#include "meta/etcd_directory.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kEtcdGrowthBytes = 512 << 20;
// A rejoin or a recovery makes one copy of a member's directory, and a defragmentation another.
constexpr uint64_t kEtcdCopyCount = 2;

std::optional<dev_t> FindDevice(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? std::optional(status.st_dev) : std::nullopt;
}

// Leaves out the files that are removed meanwhile.
uint64_t SumFileSizes(const fs::path& directory) {
  uint64_t byte_count = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error); entry != fs::end(entry);
       entry.increment(error)) {
    if (const uint64_t size = entry->file_size(error); !error) byte_count += size;
  }
  return byte_count;
}

// Discarded directories are never copied. A replacement grows to about the size of the previous
// one.
uint64_t MeasureMemberBytes(const fs::path& meta_directory) {
  const EtcdDirectory member(meta_directory);
  return std::max(SumFileSizes(member.GetPath()), SumFileSizes(member.GetPreviousPath()));
}

}  // namespace

SpaceReserve MakeEtcdReserve(const NodeConfig& config, const std::string& subdirectory) {
  const fs::path own_directory = config.GetDataDirectory();
  std::set<fs::path> directories;
  for (const MetaNodeAddress& node : config.meta_nodes) {
    directories.insert(node.name == config.name ? own_directory : own_directory / ".." / node.name);
  }
  if (!config.etcd_endpoints.empty()) directories.clear();
  return {"etcd", [target_directory = own_directory / subdirectory, directories] {
            std::optional<uint64_t> byte_count;
            for (const fs::path& directory : directories) {
              std::optional<dev_t> device = FindDevice(directory / "meta");
              if (!device) device = FindDevice(directory);  // etcd has not started yet.
              if (!device || device != FindDevice(target_directory)) continue;
              byte_count = byte_count.value_or(kEtcdGrowthBytes) +
                           kEtcdCopyCount * MeasureMemberBytes(directory / "meta");
            }
            return byte_count.value_or(0);
          }};
}

}  // namespace dsgd
