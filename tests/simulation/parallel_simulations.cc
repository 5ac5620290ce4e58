#include "simulation/parallel_simulations.h"

#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <system_error>

#include "base/json.h"

namespace dsgd {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SimulationRecord, violations, path_counts, trace_hash)

namespace {

// An exception must end the child, instead of returning to the test.
[[noreturn]] void RunChild(const SimulationOptions& options, std::FILE* record_file) noexcept {
  std::fputs(Json(RunSimulation(options)).dump().c_str(), record_file);
  std::exit(EXIT_SUCCESS);  // Flushes `record_file`, and lets LeakSanitizer run.
}

}  // namespace

ParallelSimulations::~ParallelSimulations() {
  for (const Child& child : children_) {
    kill(child.pid, SIGKILL);
    waitpid(child.pid, nullptr, 0);
  }
}

void ParallelSimulations::Start(const SimulationOptions& options) {
  std::FILE* const record_file = std::tmpfile();
  if (record_file == nullptr) throw std::system_error(errno, std::generic_category(), "tmpfile");
  Child child{.record_file = {record_file, [](std::FILE* file) { std::fclose(file); }}};
  std::fflush(nullptr);  // Otherwise the child would write the buffered output again.
  child.pid = fork();
  if (child.pid < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child.pid == 0) RunChild(options, record_file);
  children_.push_back(std::move(child));
}

SimulationRecord ParallelSimulations::WaitForOldest() {
  const Child child = std::move(children_.front());
  children_.pop_front();
  int status = 0;
  if (waitpid(child.pid, &status, 0) < 0 || status != 0 ||
      std::fseek(child.record_file.get(), 0, SEEK_SET) != 0) {
    return {.violations = {fmt::format("the simulation failed with wait status {}", status)}};
  }
  return Json::parse(child.record_file.get()).get<SimulationRecord>();
}

}  // namespace dsgd
