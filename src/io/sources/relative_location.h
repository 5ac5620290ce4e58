// Encodes a location as its difference from a similar one.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/validation.h"
#include "io/split.pb.h"

namespace dsgd {

inline proto::input::RelativeLocation EncodeRelativeLocation(std::string_view location,
                                                             std::string_view base) {
  proto::input::RelativeLocation relative;
  relative.set_prefix_size(std::ranges::mismatch(location, base).in1 - location.begin());
  location.remove_prefix(relative.prefix_size());
  base.remove_prefix(relative.prefix_size());
  relative.set_suffix_size(
      std::mismatch(location.rbegin(), location.rend(), base.rbegin(), base.rend()).first -
      location.rbegin());
  relative.set_infix(location.substr(0, location.size() - relative.suffix_size()));
  return relative;
}

inline std::string DecodeRelativeLocation(const proto::input::RelativeLocation& relative,
                                          const std::string& base) {
  RequireValid(size_t{relative.prefix_size()} + relative.suffix_size() <= base.size(), "a split",
               "previous location");
  return base.substr(0, relative.prefix_size()) + relative.infix() +
         base.substr(base.size() - relative.suffix_size());
}

}  // namespace dsgd
