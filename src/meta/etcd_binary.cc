#include "meta/etcd_binary.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

#include "base/error.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

// The supervisor reads and rewrites etcd's raft log. Add a version only after `make test-etcd`
// passes with it.
constexpr EtcdVersion kOldestVersion{3, 4};
constexpr EtcdVersion kNewestVersion{3, 5};

// Before 3.4.14, --force-new-cluster panics on a log that has added a learner. Before 3.5.6, a kill
// during a write or a defragmentation can leave the database inconsistent with the log.
uint32_t GetMinimumPatchNumber(EtcdVersion version) { return version == kOldestVersion ? 14 : 6; }

// Returns 0 if `number` does not start with "MAJOR.MINOR.PATCH".
uint32_t ParsePatchNumber(std::string_view number) {
  const std::vector<std::string_view> fields = absl::StrSplit(number, absl::ByAnyChar(".-+"));
  uint32_t patch_number = 0;
  return fields.size() > 2 && absl::SimpleAtoi(fields[2], &patch_number) ? patch_number : 0;
}

// Otherwise etcd would keep this process's sockets open. Async-signal-safe.
void CloseInheritedDescriptors() {
  constexpr int kCloseRangeSyscall = 436;  // Since Linux 5.9.
  if (syscall(kCloseRangeSyscall, STDERR_FILENO + 1, ~0U, 0) == 0) return;
  const int limit = getdtablesize();
  for (int descriptor = STDERR_FILENO + 1; descriptor < limit; ++descriptor) close(descriptor);
}

// Returns the first line that `binary --version` prints.
std::string ReadVersionLine(const fs::path& binary) {
  const int output = memfd_create("etcd-version", MFD_CLOEXEC);
  if (output < 0) throw MakeSystemError("memfd_create");
  const absl::Cleanup close_output = [output] { close(output); };
  const fs::path output_path = fmt::format("/proc/self/fd/{}", output);
  const pid_t child = SpawnEtcd({binary, "--version"}, output_path);
  TEMP_FAILURE_RETRY(waitpid(child, nullptr, 0));
  std::string line;
  std::getline(std::ifstream(output_path), line);
  return line;
}

}  // namespace

std::optional<EtcdVersion> EtcdVersion::Parse(std::string_view text) {
  const std::vector<std::string_view> fields = absl::StrSplit(text, '.');
  EtcdVersion version;
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[0], &version.major) ||
      !absl::SimpleAtoi(fields[1], &version.minor)) {
    return std::nullopt;
  }
  return version;
}

std::string EtcdVersion::ToString() const { return fmt::format("{}.{}", major, minor); }

EtcdVersion ReadSupportedEtcdVersion(const fs::path& binary) {
  if (access(binary.c_str(), X_OK) != 0 || !fs::is_regular_file(binary)) {
    throw Error(ErrorCode::kInvalidArgument, "etcd_binary {} is not an executable file",
                binary.string());
  }
  const std::string line = ReadVersionLine(binary);
  std::string_view number = line;
  const std::optional<EtcdVersion> version =
      absl::ConsumePrefix(&number, "etcd Version: ") ? EtcdVersion::Parse(number) : std::nullopt;
  if (!version || version < kOldestVersion || version > kNewestVersion) {
    throw Error(ErrorCode::kInvalidArgument,
                "etcd_binary {} must be etcd {} to {}, but its --version prints {:?}",
                binary.string(), kOldestVersion.ToString(), kNewestVersion.ToString(),
                line.substr(0, 200));
  }
  if (ParsePatchNumber(number) < GetMinimumPatchNumber(*version)) {
    throw Error(ErrorCode::kInvalidArgument,
                "etcd_binary {} is etcd {}, which can lose data or fail to recover after a crash; "
                "use {}.{} or later",
                binary.string(), number.substr(0, 200), version->ToString(),
                GetMinimumPatchNumber(*version));
  }
  return *version;
}

pid_t SpawnEtcd(std::vector<std::string> arguments, const fs::path& output_path) {
  std::vector<char*> argument_pointers;
  argument_pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
  argument_pointers.push_back(nullptr);
  std::string thread_limit = "GOMAXPROCS=4";
  const std::array<char*, 2> environment = {thread_limit.data(), nullptr};
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) throw MakeSystemError("fork");
  if (child > 0) return child;

  const int output = open(output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent &&
      dup2(output, STDOUT_FILENO) >= 0 && dup2(output, STDERR_FILENO) >= 0) {
    CloseInheritedDescriptors();
    execve(argument_pointers[0], argument_pointers.data(), environment.data());
  }
  _exit(127);
}

}  // namespace dsgd
