#include "node/detached_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/error.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kTerminateTimeout = 3s;
constexpr auto kKillTimeout = 60s;

// Returns "" if the file cannot be read, as happens when its process has just exited.
std::string ReadText(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Returns the boot id and the start time of the process, or "" if it has exited.
std::string ReadStartTime(pid_t pid) {
  // The indices of fields 3, 20 and 22 of proc_pid_stat(5), counted from the end of the name.
  constexpr size_t kState = 0, kThreadCount = 17, kStartTime = 19;
  static const std::string kBootId = ReadText("/proc/sys/kernel/random/boot_id").substr(0, 36);
  const std::string text = ReadText(fmt::format("/proc/{}/stat", pid));
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTime) return "";
  // The main thread can be a zombie while other threads still hold the ports and locks.
  if (fields[kState] == "Z" && fields[kThreadCount] == "1") return "";
  return kBootId + "/" + fields[kStartTime];
}

void CloseInheritedDescriptorsOnExec() {
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
}

bool WaitForExit(std::vector<ProcessHandle>& processes, std::chrono::seconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::erase_if(processes, [](const ProcessHandle& process) { return !process.IsRunning(); });
    if (processes.empty() || std::chrono::steady_clock::now() > deadline) return processes.empty();
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

ProcessHandle ProcessHandle::Spawn(std::vector<std::string> arguments, const fs::path& log_path) {
  [[maybe_unused]] static const bool kIsPrepared = (CloseInheritedDescriptorsOnExec(), true);
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = arguments[index].data();

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);  // Its signal mask is empty.
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);
  pid_t pid = 0;
  const int result =
      posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = result;
  if (result != 0) throw MakeSystemError("start " + arguments[0]);
  return {pid, ReadStartTime(pid)};
}

std::optional<ProcessHandle> ProcessHandle::Load(const fs::path& path) {
  ProcessHandle process(0, "");
  fs::path saved_path;
  std::ifstream(path) >> process.pid_ >> process.start_time_ >> saved_path;
  // A directory that was renamed while its nodes ran has nothing at the saved path.
  const bool is_copy = fs::exists(saved_path) && !fs::equivalent(saved_path, path);
  if (is_copy || !process.IsRunning()) return std::nullopt;
  return process;
}

void ProcessHandle::Save(const fs::path& path) const {
  std::ofstream file(path);
  file << pid_ << '\n' << start_time_ << '\n' << path << '\n';
  if (!file.flush()) throw MakeSystemError("write " + path.string());
}

bool ProcessHandle::IsRunning() const {
  return !start_time_.empty() && ReadStartTime(pid_) == start_time_;
}

std::vector<ProcessHandle> ProcessHandle::ListChildren() const {
  std::vector<ProcessHandle> children;
  std::istringstream stream(ReadText(fmt::format("/proc/{0}/task/{0}/children", pid_)));
  for (pid_t pid = 0; stream >> pid;) children.push_back({pid, ReadStartTime(pid)});
  if (!IsRunning()) children.clear();
  return children;
}

void ProcessHandle::SendSignal(int number) const {
  if (IsRunning()) kill(pid_, number);
}

void StopProcesses(std::vector<ProcessHandle> processes) {
  for (size_t index = 0; index < processes.size(); ++index) {
    std::ranges::copy(processes[index].ListChildren(), std::back_inserter(processes));
  }
  for (const ProcessHandle& process : processes) {
    process.SendSignal(SIGTERM);
    process.SendSignal(SIGCONT);
  }
  if (WaitForExit(processes, kTerminateTimeout)) return;
  for (const ProcessHandle& process : processes) process.SendSignal(SIGKILL);
  if (WaitForExit(processes, kKillTimeout)) return;
  throw Error(ErrorCode::kIo, "process {} has not exited {} s after SIGKILL",
              processes.front().GetPid(), kKillTimeout.count());
}

}  // namespace dsgd
