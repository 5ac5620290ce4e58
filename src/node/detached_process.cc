#include "node/detached_process.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "base/number_parser.h"
#include "base/release_handle.h"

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

// Both fields are empty if the process has exited.
struct ProcessStatus {
  std::string start_time;  // With the boot id.
  std::string session_id;
};

ProcessStatus ReadProcessStatus(pid_t pid) {
  // The indices of fields 3, 6, 20 and 22 of proc_pid_stat(5), counted from the end of the name.
  constexpr size_t kState = 0, kSessionId = 3, kThreadCount = 17, kStartTime = 19;
  static const std::string kBootId = ReadText("/proc/sys/kernel/random/boot_id").substr(0, 36);
  const std::string text = ReadText(fmt::format("/proc/{}/stat", pid));
  std::istringstream stream(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
  if (fields.size() <= kStartTime) return {};
  // The main thread can be a zombie while other threads still hold the ports and locks.
  if (fields[kState] == "Z" && fields[kThreadCount] == "1") return {};
  return {kBootId + "/" + fields[kStartTime], fields[kSessionId]};
}

std::string ReadStartTime(pid_t pid) { return ReadProcessStatus(pid).start_time; }

ReleaseHandle CloseOnRelease(int descriptor) {
  return MakeReleaseHandle([descriptor] { close(descriptor); });
}

// Runs in the child of a fork, so it calls only async-signal-safe functions. It exits if the parent
// closes `start_socket` without having written a byte.
[[noreturn]] void ExecuteWhenRecorded(char* const* arguments, int log, int start_socket) {
  setsid();
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  char byte = 0;
  if (read(start_socket, &byte, 1) == 1) execv(arguments[0], arguments);
  const int error_number = errno;
  send(start_socket, &error_number, sizeof(error_number), MSG_NOSIGNAL);
  _exit(EXIT_FAILURE);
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

ProcessHandle ProcessHandle::Spawn(std::vector<std::string> arguments, const fs::path& log_path,
                                   const fs::path& pid_path) {
  [[maybe_unused]] static const bool kIsPrepared = (CloseInheritedDescriptorsOnExec(), true);
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index)
    pointers[index] = arguments[index].data();

  const int log = open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (log < 0) throw MakeSystemError("open " + log_path.string());
  const ReleaseHandle log_file = CloseOnRelease(log);
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw MakeSystemError("create a socket pair");
  }
  const ReleaseHandle parent_socket = CloseOnRelease(sockets[0]);
  const pid_t pid = fork();
  close(sockets[pid == 0 ? 0 : 1]);
  if (pid == 0) ExecuteWhenRecorded(pointers.data(), log, sockets[1]);
  if (pid < 0) throw MakeSystemError("start " + arguments[0]);

  ProcessHandle process(pid, ReadStartTime(pid));
  process.Save(pid_path);
  send(sockets[0], "", 1, MSG_NOSIGNAL);
  // A successful exec closes the socket.
  if (int error_number = 0; read(sockets[0], &error_number, sizeof(error_number)) > 0) {
    errno = error_number;
    throw MakeSystemError("start " + arguments[0]);
  }
  return process;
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

std::vector<ProcessHandle> ProcessHandle::ListSessionMembers(
    const std::vector<ProcessHandle>& leaders) {
  std::set<std::string> session_ids;
  for (const ProcessHandle& leader : leaders) {
    // The kernel reuses a pid only once its session is empty.
    const std::string start_time = ReadStartTime(leader.pid_);
    if (start_time.empty() || start_time == leader.start_time_) {
      session_ids.insert(std::to_string(leader.pid_));
    }
  }
  std::vector<ProcessHandle> members;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    pid_t pid = 0;
    if (!ParseWholeText(entry.path().filename().native(), pid)) continue;
    const ProcessStatus status = ReadProcessStatus(pid);
    if (session_ids.contains(status.session_id)) members.push_back({pid, status.start_time});
  }
  return members;
}

void ProcessHandle::SendSignal(int number) const {
  if (IsRunning()) kill(pid_, number);
}

void StopProcesses(const std::vector<ProcessHandle>& processes) {
  // A node may start etcd after a listing, so the sessions are listed until they are empty.
  while (true) {
    std::vector<ProcessHandle> members = ProcessHandle::ListSessionMembers(processes);
    if (members.empty()) return;
    for (const ProcessHandle& member : members) {
      // A worker takes SIGTERM alone as a notice, and two of them could be merged into one.
      for (const int number : {SIGTERM, SIGINT, SIGCONT}) member.SendSignal(number);
    }
    if (WaitForExit(members, kTerminateTimeout)) continue;
    for (const ProcessHandle& member : members) member.SendSignal(SIGKILL);
    if (WaitForExit(members, kKillTimeout)) continue;
    throw Error(ErrorCode::kIo, "process {} has not exited {} s after SIGKILL",
                members.front().GetPid(), kKillTimeout.count());
  }
}

}  // namespace dsgd
