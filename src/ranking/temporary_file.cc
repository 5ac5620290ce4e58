#include "ranking/temporary_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.h"

namespace dsgd {
namespace {

// Calls pread or pwrite until all of `bytes` are transferred. Returns false on failure.
template <typename Transfer, typename Byte>
bool TransferAll(Transfer transfer, int descriptor, uint64_t offset, std::span<Byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count =
        transfer(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) return false;
    offset += count;
    bytes = bytes.subspan(count);
  }
  return true;
}

}  // namespace

std::string GetTemporaryDirectory() {
  const char* variable = std::getenv("TMPDIR");
  return variable != nullptr && *variable != '\0' ? variable : "/tmp";
}

TemporaryFile::TemporaryFile() {
  const std::string directory = GetTemporaryDirectory();
  description_ = fmt::format("a temporary file in {} (TMPDIR)", directory);
  std::string path = directory + "/dsgd-XXXXXX";
  descriptor_ = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor_ < 0) throw MakeSystemError("cannot create " + description_);
  unlink(path.c_str());
}

TemporaryFile::~TemporaryFile() { close(descriptor_); }

uint64_t TemporaryFile::Append(std::span<const std::byte> bytes) {
  const uint64_t offset = size_.fetch_add(bytes.size());
  if (!TransferAll(pwrite, descriptor_, offset, bytes)) {
    throw MakeSystemError("cannot write " + description_);
  }
  return offset;
}

void TemporaryFile::Read(uint64_t offset, std::span<std::byte> bytes) const {
  if (!TransferAll(pread, descriptor_, offset, bytes)) {
    throw MakeSystemError("cannot read " + description_);
  }
}

}  // namespace dsgd
