#include "coordinator/api/page/chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "coordinator/api/page/html.h"

namespace dsgd {
namespace {

constexpr double kLeft = 70;
constexpr double kTop = 10;
constexpr double kWidth = 260;
constexpr double kHeight = 100;

std::string RenderChart(const std::string& name, const std::vector<ChartPoint>& points,
                        std::string_view axis_name, std::optional<uint64_t> caption_position) {
  const auto caption = std::ranges::find(points, caption_position.value_or(points.back().position),
                                         &ChartPoint::position);
  const std::string caption_value =
      caption != points.end() ? fmt::format(": {:.5g}", caption->value) : "";
  const auto [low, high] = std::ranges::minmax(points | std::views::transform(&ChartPoint::value));
  const uint64_t first = points.front().position;
  const uint64_t last = points.back().position;
  const double step_width = kWidth / static_cast<double>(std::max<uint64_t>(1, last - first));
  std::string coordinates;
  std::string markers;
  for (const auto& [position, value, annotation] : points) {
    const double x = kLeft + step_width * static_cast<double>(position - first);
    const double y = kTop + kHeight * (high > low ? (high - value) / (high - low) : 0.5);
    coordinates += fmt::format("{:.1f},{:.1f} ", x, y);
    markers += fmt::format(
        R"(<circle cx="{:.1f}" cy="{:.1f}" {}><title>{} {}: {:.5g} {}</title></circle>)", x, y,
        annotation.empty() ? R"(r="2.5")" : R"(r="4" class="marked")", axis_name, position, value,
        annotation);
  }
  const auto render_value_label = [](double value, int y) {
    return fmt::format(R"(<text x="58" y="{}" text-anchor="end">{:.4g}</text>)", y, value);
  };
  const std::string value_labels = high > low
                                       ? render_value_label(high, 14) + render_value_label(low, 114)
                                       : render_value_label(high, 64);
  return fmt::format(
      R"(<figure><figcaption>{name}{value}</figcaption>)"
      R"(<svg width="340" height="135" viewBox="0 0 340 135" role="img" aria-label="{name} by {axis}">)"
      R"(<path d="M64 5V116H335"/><polyline points="{coordinates}"/>{markers}{value_labels})"
      R"(<text x="66" y="131">{axis} {first}</text>)"
      R"(<text x="335" y="131" text-anchor="end">{last}</text></svg></figure>)",
      fmt::arg("name", EscapeHtml(name)), fmt::arg("value", caption_value),
      fmt::arg("axis", axis_name), fmt::arg("coordinates", coordinates),
      fmt::arg("markers", markers), fmt::arg("value_labels", value_labels),
      fmt::arg("first", first), fmt::arg("last", last > first ? std::to_string(last) : ""));
}

}  // namespace

std::string RenderCharts(const ChartSeries& series, std::string_view axis_name,
                         std::optional<uint64_t> caption_position) {
  std::string html;
  for (const auto& [name, points] : series)
    html += RenderChart(name, points, axis_name, caption_position);
  return fmt::format(R"(<div class="charts">{}</div>)", html);
}

}  // namespace dsgd
