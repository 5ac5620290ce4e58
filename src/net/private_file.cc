#include "net/private_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <iterator>
#include <memory>

#include "base/error.h"

namespace dsgd {

std::string ReadConfigFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw Error(ErrorCode::kInvalidArgument, "{}", MakeSystemError("open " + path).what());
  return {std::istreambuf_iterator<char>(file), {}};
}

void WritePrivateFile(const std::string& path, std::string_view content) {
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) throw MakeSystemError("create " + path);
  const std::unique_ptr<FILE, int (*)(FILE*)> file(fdopen(descriptor, "w"), std::fclose);
  if (std::fwrite(content.data(), 1, content.size(), file.get()) != content.size() ||
      std::fflush(file.get()) != 0 || fdatasync(descriptor) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    const Error error = MakeSystemError("write " + path);
    unlink(temporary_path.c_str());
    throw Error(error);
  }
}

}  // namespace dsgd
