#include "node/progress_trace.h"

#include <unistd.h>

#include <chrono>
#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>

#include "base/json.h"

namespace dsgd {

std::function<void(const ProgressEvent&)> OpenProgressTrace(const NodeConfig& config) {
  if (config.trace_file.empty()) return {};
  const std::filesystem::path path = config.directory / config.trace_file;
  auto file = std::make_shared<std::ofstream>(path, std::ios::app);
  if (!*file) throw Error(ErrorCode::kIo, "cannot open trace_file {}", path.string());
  return [file, pid = getpid()](const ProgressEvent& event) {
    const Json line = {{"time", ToSeconds(std::chrono::system_clock::now().time_since_epoch())},
                       {"pid", pid},
                       {"job_id", event.job_id},
                       {"run", {event.run_term, event.run_sequence}},
                       {"generation", event.generation},
                       {"segment", event.segment},
                       {"is_owner", event.is_owner},
                       {"standbys", event.standbys},
                       {"pass", event.pass},
                       {"rotates", event.rotates},
                       {"previous_steps", event.previous_sub_epochs},
                       {"finished_steps", event.finished_sub_epochs},
                       {"computed_steps", event.computed_sub_epochs}};
    *file << line.dump() << '\n' << std::flush;
  };
}

}  // namespace dsgd
