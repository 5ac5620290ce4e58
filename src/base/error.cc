#include "base/error.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <system_error>

namespace dsgd {

Error GetCurrentError() {
  try {
    throw;
  } catch (const Error& error) {
    return error;
  } catch (const std::bad_alloc&) {
    return {ErrorCode::kResourceExhausted, "out of memory"};
  } catch (const std::exception& error) {
    return {ErrorCode::kIo, "{}", error.what()};
  }
}

Error MakeSystemError(const std::string& operation) {
  const int number = errno;
  const bool is_exhausted = number == ENOSPC || number == EDQUOT || number == ENOMEM;
  return {is_exhausted ? ErrorCode::kResourceExhausted : ErrorCode::kIo, "{}: {}", operation,
          std::generic_category().message(number)};
}

void AbortOnFailedCheck(const char* file, int line, const char* condition,
                        const std::string& details) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, details);
  std::abort();
}

}  // namespace dsgd
