#include "base/resident_size.h"

#include <unistd.h>

#include <fstream>

namespace dsgd {
namespace {

uint64_t ReadResidentBytes(bool includes_shared_pages) {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  uint64_t shared_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> shared_pages;
  return (resident_pages - (includes_shared_pages ? 0 : shared_pages)) * sysconf(_SC_PAGESIZE);
}

}  // namespace

uint64_t GetResidentBytes() { return ReadResidentBytes(/*includes_shared_pages=*/true); }

uint64_t GetPrivateResidentBytes() { return ReadResidentBytes(/*includes_shared_pages=*/false); }

}  // namespace dsgd
