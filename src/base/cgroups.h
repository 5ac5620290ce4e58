#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace dsgd {

// Returns the directories of this process's cgroups and of their ancestors: those of version 2, and
// those of version 1 that have `controller`.
std::vector<std::filesystem::path> ListCgroupDirectories(const std::filesystem::path& cgroup_file,
                                                         const std::filesystem::path& cgroup_root,
                                                         const std::string& controller);

// Returns the CPUs that the lowest quota of this process's cgroups allows, or infinity. The
// parameters are for tests.
double GetCpuQuota(const std::filesystem::path& cgroup_file = "/proc/self/cgroup",
                   const std::filesystem::path& cgroup_root = "/sys/fs/cgroup");

}  // namespace dsgd
