#include "io/arrow_library.h"

#include <dlfcn.h>
#include <sys/utsname.h>

#include <atomic>
#include <cstdlib>
#include <string_view>

#include "base/error.h"
#include "io/model_layout.h"

namespace dsgd {
namespace {

constexpr const char* kLibraryName = "libdsgd_arrow.so";

// Instance roles are opt-in, because the lookup stalls on hosts outside EC2. This runs before
// main, since setenv is unsafe once threads exist.
[[maybe_unused]] const int kMetadataDefault = setenv("AWS_EC2_METADATA_DISABLED", "true", 0);

std::atomic<const ArrowLibrary*> loaded_library = nullptr;

}  // namespace

// Searches the executable's RPATH. Concurrent calls are safe: dlopen loads a library once.
const ArrowLibrary& GetArrowLibrary() {
  if (const ArrowLibrary* library = loaded_library) return *library;
  void* handle = dlopen(kLibraryName, RTLD_LAZY);
  const auto* entry = static_cast<const ArrowLibrary*>(
      handle == nullptr ? nullptr : dlsym(handle, "kDsgdArrowPlugin"));
  if (entry == nullptr) {
    utsname host{};  // A job's error does not otherwise name the worker.
    uname(&host);
    throw Error(ErrorCode::kIo,
                "cannot load {}, which must be beside the dsgd executable or in the bundle's lib "
                "directory, on the host {}: {}",
                kLibraryName, host.nodename, dlerror());
  }
  if (std::string_view(entry->version) != DSGD_VERSION) {
    throw Error(ErrorCode::kIo, "{} has version {}, but this process has version {}; restart it",
                kLibraryName, entry->version, DSGD_VERSION);
  }
  loaded_library = entry;
  return *entry;
}

S3ShutdownGuard::~S3ShutdownGuard() {
  if (const ArrowLibrary* library = loaded_library) library->finalize_s3();
}

std::string FindModelDirectory(const std::string& location, const std::vector<std::string>& roots) {
  return GetArrowLibrary().find_model_directory(location, roots);
}

std::unique_ptr<FactorSource> OpenModelDirectory(const std::string& location,
                                                 const std::vector<std::string>& roots) {
  auto source = GetArrowLibrary().open_model_directory(location, roots);
  if (source->GetMetadata().contains(kRefreshKey)) {
    throw Error(ErrorCode::kInvalidInput,
                "{} holds only the rows of a refresh; name its model, and pass this as --refresh "
                "to a query",
                location);
  }
  return source;
}

std::unique_ptr<ModelOutput> ModelOutput::Open(const std::string& location,
                                               const ExportIdentity& identity) {
  return GetArrowLibrary().open_model_output(location, identity);
}

}  // namespace dsgd
