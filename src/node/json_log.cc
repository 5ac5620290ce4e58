#include "node/json_log.h"

#include <fmt/chrono.h>
#include <spdlog/formatter.h>

#include <nlohmann/json.hpp>

namespace dsgd {
namespace {

class JsonLogFormatter : public spdlog::formatter {
 public:
  explicit JsonLogFormatter(std::string node_name) : node_name_(std::move(node_name)) {}

  void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
    const auto time = std::chrono::floor<std::chrono::milliseconds>(record.time);
    const nlohmann::ordered_json value = {
        {"time", fmt::format("{:%FT%T}Z", time)},
        {"level", fmt::to_string(spdlog::level::to_string_view(record.level))},
        {"node", node_name_},
        {"message", fmt::to_string(record.payload)}};
    output.append(
        value.dump(-1, ' ', /*ensure_ascii=*/true, nlohmann::json::error_handler_t::replace) +
        "\n");
  }

  std::unique_ptr<formatter> clone() const override { return MakeJsonLogFormatter(node_name_); }

 private:
  std::string node_name_;
};

}  // namespace

std::unique_ptr<spdlog::formatter> MakeJsonLogFormatter(std::string node_name) {
  return std::make_unique<JsonLogFormatter>(std::move(node_name));
}

}  // namespace dsgd
