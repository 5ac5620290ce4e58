// Included first in every file of an instrumented build. Under ASan, Abseil's hash tables change
// their layout and poison empty slots. Half of their code is in the uninstrumented library, which
// does neither, so the inline half must be configured as the library is.
#pragma once

#include <absl/base/config.h>

#pragma push_macro("ABSL_HAVE_ADDRESS_SANITIZER")
#undef ABSL_HAVE_ADDRESS_SANITIZER
#include <absl/container/flat_hash_map.h>
#pragma pop_macro("ABSL_HAVE_ADDRESS_SANITIZER")
