// Reads a file or an object in blocks, so that memory does not depend on its size.
#pragma once

#include <functional>
#include <string_view>

namespace dsgd {

using BlockVisitor = std::function<void(std::string_view)>;

// Passes the consecutive blocks of one version of the content, on each call. Throws kIo if that
// version is no longer available. Thread-safe.
using ContentReader = std::function<void(const BlockVisitor&)>;

}  // namespace dsgd
