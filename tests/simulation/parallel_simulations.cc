#include "simulation/parallel_simulations.h"

#include <gmock/gmock.h>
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

std::map<std::string, uint64_t> ExpectSimulationsToPass(
    uint64_t count, const std::function<SimulationOptions(uint64_t index)>& get_options) {
  constexpr uint64_t kProcessCount = 4;
  std::map<std::string, uint64_t> path_counts;
  ParallelSimulations simulations;
  for (uint64_t index = 0, next_index = 0; index < count; ++index) {
    while (next_index < std::min(index + kProcessCount, count))
      simulations.Start(get_options(next_index++));
    const SimulationRecord record = simulations.WaitForOldest();
    EXPECT_THAT(record.violations, testing::IsEmpty()) << "seed " << get_options(index).seed;
    for (const auto& [path, path_count] : record.path_counts) path_counts[path] += path_count;
  }
  return path_counts;
}

std::map<std::string, uint64_t> ExpectSeedsToPass(uint64_t count,
                                                  const SimulationOptions& first_options) {
  return ExpectSimulationsToPass(count, [&](uint64_t index) {
    SimulationOptions options = first_options;
    options.seed += index;
    return options;
  });
}

}  // namespace dsgd
