#pragma once

#include <ctime>

#include "base/event_loop.h"

namespace dsgd {

inline Duration ReadClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

inline Duration GetProcessCpuTime() { return ReadClock(CLOCK_PROCESS_CPUTIME_ID); }
inline Duration GetThreadCpuTime() { return ReadClock(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace dsgd
