// An LD_PRELOAD library that stops the process after it has opened the directory
// $LISTING_HOOK_DIRECTORY for the first time, before it reads any entry.
#include <dirent.h>
#include <dlfcn.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <string_view>

extern "C" DIR* opendir(const char* name) {
  static const auto open_directory =
      reinterpret_cast<decltype(&opendir)>(dlsym(RTLD_NEXT, "opendir"));
  static std::atomic<bool> has_stopped = false;
  DIR* const directory = open_directory(name);
  const char* const hook_directory = std::getenv("LISTING_HOOK_DIRECTORY");
  if (hook_directory != nullptr && std::string_view(name).starts_with(hook_directory) &&
      !has_stopped.exchange(true)) {
    std::raise(SIGSTOP);
  }
  return directory;
}
