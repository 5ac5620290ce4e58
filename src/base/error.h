// Errors. Bad input and failed operations throw Error; a broken invariant aborts (DSGD_CHECK).
#pragma once

#include <fmt/format.h>

#include <exception>
#include <stdexcept>
#include <string>
#include <utility>

namespace dsgd {

enum class ErrorCode {
  kInvalidArgument,    // A wrong option or request.
  kInvalidInput,       // Missing, malformed or changed input data.
  kNotFound,           // An unknown job, model, version or id.
  kConflict,           // The request contradicts the current state.
  kPermissionDenied,   // Wrong credentials, or a path outside the configured roots.
  kUnavailable,        // No leader, quorum or reachable node; a retry may succeed.
  kResourceExhausted,  // Not enough memory or disk space.
  kCorruption,         // Stored or received bytes failed validation.
  kIo,                 // A system call or library call failed.
  kDiverged,           // Training produced non-finite values.
};

class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  Error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)),
        code_(code) {}

  ErrorCode GetCode() const { return code_; }

 private:
  ErrorCode code_;
};

// Converts the exception being handled to an Error. Call it only inside a catch block.
Error GetCurrentError();

// Returns an Error that describes errno after `operation` failed.
Error MakeSystemError(const std::string& operation);

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     const std::string& details = "");

}  // namespace dsgd

// Aborts if `condition` is false. The optional arguments are a format string and its values.
#define DSGD_CHECK(condition, ...)                                                   \
  do {                                                                               \
    if (!(condition)) [[unlikely]] {                                                 \
      ::dsgd::AbortOnFailedCheck(__FILE__, __LINE__,                                 \
                                 #condition __VA_OPT__(, fmt::format(__VA_ARGS__))); \
    }                                                                                \
  } while (false)
