#include "base/resident_size.h"

#include <unistd.h>

#include <fstream>

namespace dsgd {

uint64_t GetResidentBytes() {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace dsgd
