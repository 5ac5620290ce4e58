// For LD_PRELOAD: the process's first question about failed writes of a file gets EIO.
#include <sys/types.h>

#include <atomic>
#include <cerrno>

extern "C" int sync_file_range(int /*descriptor*/, off_t /*offset*/, off_t /*size*/,
                               unsigned /*flags*/) {
  static std::atomic_flag has_failed;
  errno = EIO;
  return has_failed.test_and_set() ? 0 : -1;
}
