// Line charts as inline SVG.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace dsgd {

struct ChartPoint {
  uint64_t position = 0;  // An epoch or a version number.
  double value = 0;
  std::string annotation;  // HTML. A point that has one is drawn as a ring.
};

// By name. Each series has at least one point, in ascending order of position.
using ChartSeries = std::map<std::string, std::vector<ChartPoint>>;

// Returns one chart per series. `axis_name` says what a position is. A caption shows the value at
// `caption_position` if the series has one there. The default is its last position.
std::string RenderCharts(const ChartSeries& series, std::string_view axis_name,
                         std::optional<uint64_t> caption_position = {});

}  // namespace dsgd
