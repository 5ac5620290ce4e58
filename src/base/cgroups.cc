#include "base/cgroups.h"

#include <algorithm>
#include <fstream>
#include <limits>

namespace dsgd {

std::vector<std::filesystem::path> ListCgroupDirectories(const std::filesystem::path& cgroup_file,
                                                         const std::filesystem::path& cgroup_root,
                                                         const std::string& controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream file(cgroup_file);
  // Each line is ID:CONTROLLERS:PATH, and version 2 lists no controllers.
  for (std::string id, controllers, path; std::getline(file, id, ':') &&
                                          std::getline(file, controllers, ':') &&
                                          std::getline(file, path);) {
    if (!controllers.empty() &&
        ("," + controllers + ",").find("," + controller + ",") == std::string::npos) {
      continue;
    }
    for (auto group = std::filesystem::path(path).relative_path();; group = group.parent_path()) {
      directories.push_back(cgroup_root / controllers / group);
      if (group.empty()) break;
    }
  }
  return directories;
}

double GetCpuQuota(const std::filesystem::path& cgroup_file,
                   const std::filesystem::path& cgroup_root) {
  double cpu_count = std::numeric_limits<double>::infinity();
  for (const auto& directory : ListCgroupDirectories(cgroup_file, cgroup_root, "cpu")) {
    double quota = 0;  // "max" in version 2, and -1 in version 1, if there is none.
    double period = 0;
    std::ifstream(directory / "cpu.max") >> quota >> period;
    std::ifstream(directory / "cpu.cfs_quota_us") >> quota;
    std::ifstream(directory / "cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) cpu_count = std::min(cpu_count, quota / period);
  }
  return cpu_count;
}

}  // namespace dsgd
