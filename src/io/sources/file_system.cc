#include "io/sources/file_system.h"

#include <arrow/buffer.h>
#include <arrow/filesystem/localfs.h>
#include <arrow/filesystem/s3fs.h>
#include <arrow/io/file.h>
#include <arrow/memory_pool.h>
#include <arrow/util/io_util.h>
#include <arrow/util/thread_pool.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdlib>
#include <deque>
#include <mutex>

#include "base/thread_pool.h"
#include "io/pinned_path.h"
#include "io/sources/s3_http_client.h"
#include "io/sources/s3_retry_strategy.h"

namespace dsgd {
namespace {

constexpr double kS3ConnectTimeoutSeconds = 5;
constexpr double kS3StallTimeoutSeconds = 30;
constexpr int kMaxS3ConnectionCount = 1024;
constexpr size_t kConcurrentRequestCount = 64;

thread_local std::atomic<uint64_t>* thread_call_count = nullptr;

// Replaces Arrow's global I/O thread pool, whose threads would stay in an idle worker. A task that
// another task spawns runs after it rather than within it: each page of an S3 listing spawns the
// next, so the stack would otherwise grow with the listing. A task must not wait for one it spawns.
class InlineExecutor : public arrow::internal::Executor {
 public:
  // Arrow limits the S3 connections to this, and opens them on demand. Every caller needs one.
  int GetCapacity() override { return kMaxS3ConnectionCount; }

 private:
  arrow::Status SpawnReal(arrow::internal::TaskHints, arrow::internal::FnOnce<void()> task,
                          arrow::StopToken, StopCallback&&) override {
    thread_local std::deque<arrow::internal::FnOnce<void()>> tasks;  // The first one is running.
    tasks.push_back(std::move(task));
    if (tasks.size() > 1) return arrow::Status::OK();
    try {
      for (; !tasks.empty(); tasks.pop_front()) {
        std::move(tasks.front())();
        CountArrowCall();
      }
    } catch (...) {
      tasks.clear();
      throw;
    }
    return arrow::Status::OK();
  }
};

arrow::io::IOContext GetIoContext() {
  static InlineExecutor executor;
  return arrow::io::IOContext(arrow::system_memory_pool(), &executor);
}

// Returns the value of the first of `names` that is set and not empty.
std::string GetEnvironmentValue(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

std::shared_ptr<arrow::fs::FileSystem> CreateS3FileSystem() {
  if (!arrow::fs::IsS3Initialized()) {
    auto global_options = arrow::fs::S3GlobalOptions::Defaults();
    // A write to a closed connection would otherwise end a command instead of being retried.
    global_options.install_sigpipe_handler = true;
    ThrowIfFailed(arrow::fs::InitializeS3(global_options), "initializing S3");
  }
  InstallS3HttpClient();

  auto options = arrow::fs::S3Options::Defaults();
  options.region = GetEnvironmentValue({"AWS_REGION", "AWS_DEFAULT_REGION"});
  options.endpoint_override = GetEnvironmentValue({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"});
  // libcurl does not read SSL_CERT_FILE itself. See net/tls_environment.h for its default.
  options.tls_ca_file_path = GetEnvironmentValue({"AWS_CA_BUNDLE", "SSL_CERT_FILE"});
  options.connect_timeout = kS3ConnectTimeoutSeconds;
  options.request_timeout = kS3StallTimeoutSeconds;
  options.retry_strategy = std::make_shared<JitteredRetryStrategy>();
  options.background_writes = false;
  return GetValueOrThrow(arrow::fs::S3FileSystem::Make(options, GetIoContext()), "opening S3");
}

}  // namespace

arrow::Result<arrow::fs::FileInfo> FileSystemPath::GetInfo() const {
  ARROW_ASSIGN_OR_RAISE(auto info, file_system->GetFileInfo(path));
  info.set_path(location);
  return info;
}

arrow::Result<arrow::fs::FileInfoVector> FileSystemPath::ListEntries(bool is_recursive,
                                                                     bool may_be_missing) const {
  arrow::fs::FileSelector selector;
  selector.base_dir = path;
  selector.recursive = is_recursive;
  selector.allow_not_found = may_be_missing;
  ARROW_ASSIGN_OR_RAISE(auto entries, file_system->GetFileInfo(selector));
  for (auto& entry : entries) entry.set_path(location + entry.path().substr(path.size()));
  return entries;
}

arrow::Result<std::shared_ptr<arrow::io::RandomAccessFile>> FileSystemPath::OpenFile() const {
  if (IsS3Location(location)) return file_system->OpenInputFile(path);
  const PinnedPath pinned_path(path);
  const int descriptor = pinned_path.OpenEntry(O_RDONLY);
  if (descriptor < 0)
    return arrow::internal::IOErrorFromErrno(errno, "Failed to open local file '", path, "'");
  return arrow::io::ReadableFile::Open(descriptor, arrow::system_memory_pool());
}

FileSystemPath OpenFileSystem(const std::string& location, const std::vector<std::string>& roots) {
  const std::string resolved = ResolveLocation(location, roots);
  if (IsS3Location(resolved)) {
    static const auto s3_file_system = CreateS3FileSystem();
    return {s3_file_system, resolved.substr(kS3Prefix.size()), resolved};
  }
  return {std::make_shared<arrow::fs::LocalFileSystem>(GetIoContext()), resolved, resolved};
}

void FinalizeS3() {
  if (arrow::fs::IsS3Initialized()) ARROW_WARN_NOT_OK(arrow::fs::FinalizeS3(), "finalizing S3");
}

std::string ReadWholeFile(const std::string& location, const std::vector<std::string>& roots) {
  return OpenFileSystem(location, roots).ReadContent();
}

std::string FileSystemPath::ReadContent() const {
  auto file = GetValueOrThrow(OpenFile(), location);
  while (true) {
    const int64_t size = GetValueOrThrow(file->GetSize(), location);
    auto content = file->ReadAt(0, size);
    // S3 gives the size and the content in two requests, between which the object may be replaced.
    if (IsS3Location(location)) file = GetValueOrThrow(OpenFile(), location);
    if (GetValueOrThrow(file->GetSize(), location) == size) {
      return GetValueOrThrow(std::move(content), location)->ToString();
    }
  }
}

// The destructor of an open stream would publish the truncated object, so a stream that cannot be
// aborted, as without s3:AbortMultipartUpload, lives until the process exits.
void AbortStream(const std::shared_ptr<arrow::io::OutputStream>& stream) {
  if (stream->Abort().ok()) return;
  static std::mutex mutex;
  static auto& streams = *new std::vector<std::shared_ptr<arrow::io::OutputStream>>();
  const std::lock_guard lock(mutex);
  streams.push_back(stream);
}

int64_t WriteAtomically(
    const std::string& location,
    const std::function<void(const std::shared_ptr<arrow::io::OutputStream>&)>& write_content) {
  const FileSystemPath file = OpenFileSystem(location);
  const bool is_local = !IsS3Location(location);  // An S3 object appears atomically by itself.
  std::string written_path = file.path;
  if (is_local) written_path.insert(written_path.rfind('/') + 1, ".");
  const auto stream = GetValueOrThrow(file.file_system->OpenOutputStream(written_path), location);
  int64_t size = 0;
  try {
    write_content(stream);
    size = GetValueOrThrow(stream->Tell(), location);
    ThrowIfFailed(stream->Close(), location);
  } catch (...) {
    AbortStream(stream);
    throw;
  }
  if (is_local) ThrowIfFailed(file.file_system->Move(written_path, file.path), location);
  return size;
}

Error MakeArrowError(const arrow::Status& status, std::string_view context, ErrorCode code) {
  if (status.IsOutOfMemory()) {
    code = ErrorCode::kResourceExhausted;
  } else if (const int number = arrow::internal::ErrnoFromStatus(status); number != 0) {
    code = number == ENOENT || number == ENOTDIR ? ErrorCode::kNotFound : ErrorCode::kIo;
  } else if (status.IsIOError() && status.message().find("AWS Error ") != std::string::npos) {
    code = ErrorCode::kIo;  // Arrow marks a failed S3 request only in the text.
  }
  std::string detail = status.detail() ? " " + status.detail()->ToString() : "";
  if (status.message().find("(HTTP status 400) during Head") != std::string::npos) {
    detail +=
        " S3 names no cause in a reply to HEAD; check that the session token "
        "(AWS_SESSION_TOKEN) has not expired, and that AWS_REGION is the bucket's region";
  }
  return {code, "{}: {}{}", context, status.message(), detail};
}

bool IsAccessDenied(const arrow::Status& status) {
  const int number = arrow::internal::ErrnoFromStatus(status);
  return number == EACCES || number == EPERM ||
         status.message().find("AWS Error ACCESS_DENIED") != std::string::npos;
}

void CountArrowCall() {
  if (thread_call_count != nullptr) ++*thread_call_count;
}

ReleaseHandle SetArrowCallCounter(std::atomic<uint64_t>& call_count) {
  thread_call_count = &call_count;
  return MakeReleaseHandle([] { thread_call_count = nullptr; });
}

void RunRequestsInParallel(size_t count, const std::function<void(size_t)>& request) {
  thread_local bool is_nested = false;
  if (count <= 1 || is_nested) {
    for (size_t index = 0; index < count; ++index) request(index);
    return;
  }
  ThreadPool pool(std::min(count, kConcurrentRequestCount));
  RunParallelFor(pool, count, [&request, call_count = thread_call_count](size_t index) {
    thread_call_count = call_count;
    is_nested = true;
    const ReleaseHandle nesting = MakeReleaseHandle([] { is_nested = false; });
    request(index);
  });
}

void ThrowIfFailed(const arrow::Status& status, std::string_view context, ErrorCode code) {
  CountArrowCall();
  if (!status.ok()) throw MakeArrowError(status, context, code);
}

}  // namespace dsgd
