// Arrow file systems for local paths and s3:// URIs, and Arrow's errors as exceptions.
#pragma once

#include <arrow/filesystem/filesystem.h>
#include <arrow/memory_pool.h>
#include <arrow/result.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/release_handle.h"
#include "io/location.h"

namespace dsgd {

// The code of most errors of the readers.
inline constexpr ErrorCode kInvalid = ErrorCode::kInvalidInput;

// The paths in the results of its methods are locations.
struct FileSystemPath {
  arrow::Result<arrow::fs::FileInfo> GetInfo() const;
  arrow::Result<arrow::fs::FileInfoVector> ListEntries(bool is_recursive,
                                                       bool may_be_missing = false) const;
  // It follows no symbolic link, since `path` had none when it was checked.
  arrow::Result<std::shared_ptr<arrow::io::RandomAccessFile>> OpenFile() const;
  std::string ReadContent() const;

  // It does all I/O on the calling thread and allocates from arrow::system_memory_pool().
  std::shared_ptr<arrow::fs::FileSystem> file_system;
  std::string path;      // An absolute path, or BUCKET/KEY; no trailing slash.
  std::string location;  // Resolved.
};

// Applies ResolveLocation and returns the file system that serves the result. S3 takes its
// endpoint, region and credentials from the standard AWS environment variables. Thread-safe.
FileSystemPath OpenFileSystem(const std::string& location,
                              const std::vector<std::string>& roots = {});

// Releases the S3 client, if one was created. No S3 location can be opened afterwards.
void FinalizeS3();

// Returns the content of the file at `location`.
std::string ReadWholeFile(const std::string& location, const std::vector<std::string>& roots = {});

// Ends `stream` without creating its S3 object.
void AbortStream(const std::shared_ptr<arrow::io::OutputStream>& stream);

// Writes a file that appears whole or not at all, and returns its size. It does not sync.
int64_t WriteAtomically(
    const std::string& location,
    const std::function<void(const std::shared_ptr<arrow::io::OutputStream>&)>& write_content);

// Returns "`context`: cause" for the failed `status`. A failure to access the file, which another
// machine might not have, is kNotFound or kIo.
// Lack of memory is kResourceExhausted. Any other failure, such as malformed content, has `code`.
Error MakeArrowError(const arrow::Status& status, std::string_view context, ErrorCode code);

// Returns whether the file system or S3 refused the operation for lack of permission.
bool IsAccessDenied(const arrow::Status& status);

// The first increments `call_count` while the calling thread holds the result of the second.
// ThrowIfFailed calls it, as do each I/O task of a file system and each reply of S3.
void CountArrowCall();
ReleaseHandle SetArrowCallCounter(std::atomic<uint64_t>& call_count);

// As RunParallelFor, for calls that mostly wait for storage. They count as the caller's Arrow
// calls.
void RunRequestsInParallel(size_t count, const std::function<void(size_t)>& request);

// Throws MakeArrowError unless `status` is OK.
void ThrowIfFailed(const arrow::Status& status, std::string_view context,
                   ErrorCode code = ErrorCode::kIo);

template <typename T>
T GetValueOrThrow(arrow::Result<T> result, std::string_view context,
                  ErrorCode code = ErrorCode::kIo) {
  ThrowIfFailed(result.status(), context, code);
  return std::move(result).ValueUnsafe();
}

}  // namespace dsgd
