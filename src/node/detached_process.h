// Processes that outlive the command that started them.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace dsgd {

// Names one process. Unlike a pid, it never comes to name another.
class ProcessHandle {
 public:
  // Starts a process in its own session, with its output appended to `log_path` and no other
  // descriptor of the caller. The program runs only once `pid_path` records it, so a caller that is
  // killed leaves no unrecorded process.
  static ProcessHandle Spawn(std::vector<std::string> arguments,
                             const std::filesystem::path& log_path,
                             const std::filesystem::path& pid_path);

  // Returns the process that Spawn recorded at this very path, if it is still running. A copy of
  // the file names no process.
  static std::optional<ProcessHandle> Load(const std::filesystem::path& path);

  // Returns the running processes of the sessions that `leaders` lead, or led until just now.
  static std::vector<ProcessHandle> ListSessionMembers(const std::vector<ProcessHandle>& leaders);

  pid_t GetPid() const { return pid_; }
  // A paused process is running. One that has exited is not, even before it is reaped.
  bool IsRunning() const;
  void SendSignal(int number) const;

 private:
  ProcessHandle(pid_t pid, std::string start_time)
      : pid_(pid), start_time_(std::move(start_time)) {}

  void Save(const std::filesystem::path& path) const;

  pid_t pid_;
  std::string start_time_;
};

// Ends `processes` and all that they have started, paused or not, and waits until they have exited.
// Workers hand nothing over.
void StopProcesses(const std::vector<ProcessHandle>& processes);

}  // namespace dsgd
