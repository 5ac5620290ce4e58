#include "node/progress_trace.h"

#include <unistd.h>

#include <chrono>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/json.h"

namespace dsgd {
namespace {

// `describe` returns the fields that are particular to an event's type.
template <typename Event>
std::function<void(const Event&)> OpenTrace(const NodeConfig& config, const char* suffix,
                                            Json (*describe)(const Event&)) {
  if (config.trace_file.empty()) return {};
  const std::filesystem::path path = (config.directory / config.trace_file) += suffix;
  auto file = std::make_shared<std::ofstream>(path, std::ios::app);
  if (!*file) throw Error(ErrorCode::kIo, "cannot open trace_file {}", path.string());
  return [file, describe, pid = getpid()](const Event& event) {
    Json line = {{"time", ToSeconds(std::chrono::system_clock::now().time_since_epoch())},
                 {"pid", pid},
                 {"job_id", event.job_id},
                 {"run", {event.run_term, event.run_sequence}},
                 {"generation", event.generation},
                 {"pass", event.pass}};
    line.update(describe(event));
    *file << line.dump() << '\n' << std::flush;
  };
}

Json DescribeProgress(const ProgressEvent& event) {
  return {{"segment", event.segment},
          {"is_owner", event.is_owner},
          {"standbys", event.standbys},
          {"rotates", event.rotates},
          {"previous_steps", event.previous_sub_epochs},
          {"finished_steps", event.finished_sub_epochs},
          {"computed_steps", event.computed_sub_epochs}};
}

Json DescribeVisit(const VisitEvent& event) {
  Json fields = {{"grid_size", event.grid.size},
                 {"part_count", event.part.count},
                 {"column", event.part.column},
                 {"part", event.part.index},
                 {"position", event.position}};
  if (event.is_visit) {
    fields["end_position"] = event.end_position;
    fields["audit_end_position"] = event.audit_end_position;
  }
  return fields;
}

}  // namespace

std::function<void(const ProgressEvent&)> OpenProgressTrace(const NodeConfig& config) {
  return OpenTrace(config, "", DescribeProgress);
}

std::function<void(const VisitEvent&)> OpenVisitTrace(const NodeConfig& config) {
  return OpenTrace(config, ".visits", DescribeVisit);
}

}  // namespace dsgd
