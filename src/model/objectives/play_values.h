// The stored value of a play count: sqrt(log(1 + |plays|)), with the sign of `plays`.
#pragma once

#include <span>

namespace dsgd {

// Converts finite counts in place. It uses only exactly rounded operations, since the last bit of
// std::log1p depends on the C library.
void ConvertPlayCounts(std::span<float> values);

}  // namespace dsgd
