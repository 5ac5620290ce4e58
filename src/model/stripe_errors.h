// The sums of errors that a stripe's blocks add to during a pass.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "model/report_statistics.h"

namespace dsgd {

// A stripe's statistics until FinishStripe. Its blocks run in a fixed order, so these sums are
// reproducible without fixed point.
struct StripeErrors {
  static StripeErrors Read(const std::string& statistics, size_t group_count) {
    StripeErrors errors{.groups = std::vector<ErrorPowers>(group_count)};
    if (statistics.empty()) return errors;
    const auto group_bytes = std::as_writable_bytes(std::span(errors.groups));
    DSGD_CHECK(statistics.size() == sizeof(Sums) + group_bytes.size());
    std::memcpy(&errors.sums, statistics.data(), sizeof(Sums));
    std::ranges::copy(std::as_bytes(std::span(statistics)).subspan(sizeof(Sums)),
                      group_bytes.begin());
    return errors;
  }
  void Write(std::string& statistics) const {
    statistics.assign(reinterpret_cast<const char*>(&sums), sizeof(Sums));
    statistics.append(reinterpret_cast<const char*>(groups.data()), std::span(groups).size_bytes());
  }

  struct Sums {
    double training = 0;
    double validation = 0;
    int64_t fixed_point_training = 0;  // A further part of `training`, summed in any order.
  };
  Sums sums;
  std::vector<ErrorPowers> groups;
};

}  // namespace dsgd
