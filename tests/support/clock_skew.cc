// For LD_PRELOAD: the wall clock of the process is three hours ahead.
#include <dlfcn.h>

#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  constexpr time_t kSkewSeconds = 10'800;
  static const auto kReadClock =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = kReadClock(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += kSkewSeconds;
  return result;
}
