#include "io/export/file_store.h"

#include <arrow/io/file.h>
#include <arrow/util/io_util.h>
#include <arrow/util/key_value_metadata.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>

#include "io/mount_check.h"
#include "io/pinned_path.h"
#include "io/sources/file_system.h"
#include "io/sources/s3_http_client.h"
#include "storage/disk.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

Error MakeRenameError(const std::string& source, const std::string& target, int error_number) {
  return {error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo,
          "cannot rename {} to {}: {}", source, target,
          std::generic_category().message(error_number)};
}

// Returns 0 or an errno.
int RenamePinnedPath(const PinnedPath& source, const PinnedPath& target, unsigned flags) {
  if (source.GetErrorNumber() != 0) return source.GetErrorNumber();
  if (target.GetErrorNumber() != 0) return target.GetErrorNumber();
  return renameat2(AT_FDCWD, source.GetPath().c_str(), AT_FDCWD, target.GetPath().c_str(), flags) ==
                 0
             ? 0
             : errno;
}

class S3Store : public ObjectStore {
 public:
  std::vector<StoredEntry> ListEntries(const std::string& directory, bool is_recursive) override {
    const auto listing =
        OpenFileSystem(directory).ListEntries(is_recursive, /*may_be_missing=*/true);
    ThrowIfRefused(listing.status(), directory);
    std::vector<StoredEntry> entries;
    for (const auto& entry : *listing) {
      entries.push_back(
          {entry.path().substr(directory.size() + 1), entry.IsDirectory(), entry.size()});
    }
    return entries;
  }

  bool HasFile(const std::string& location) override {
    return GetValueOrThrow(OpenFileSystem(location).GetInfo(), location).IsFile();
  }

  int64_t WriteFile(const std::string& location, const WriteContent& write_content) override {
    return WriteAtomically(location, write_content);
  }

  void RemoveTree(const std::string& directory) override {
    const FileSystemPath base = OpenFileSystem(directory);
    const arrow::Status status = base.file_system->DeleteDir(base.path);
    // Some servers go on listing a prefix that has no objects.
    if (arrow::internal::ErrnoFromStatus(status) == ENOENT) return;
    ThrowIfRefused(status, "cannot delete " + directory);
  }

  // It starts an upload and aborts it.
  void RequireWritable(const std::string& directory) override {
    const FileSystemPath probe = OpenFileSystem(directory + "/.dsgd-probe");
    const auto stream = probe.file_system->OpenOutputStream(probe.path);
    ThrowIfRefused(stream.status(), directory);
    AbortStream(*stream);
  }

  std::string ReadEntityTag(const std::string& location) override {
    const auto file = OpenFileSystem(location).OpenFile();
    if (arrow::internal::ErrnoFromStatus(file.status()) == ENOENT) return "";
    ThrowIfRefused(file.status(), location);
    return GetValueOrThrow(GetValueOrThrow((*file)->ReadMetadata(), location)->Get("ETag"),
                           location);
  }

  bool CopyObject(const std::string& source, const std::string& target,
                  const std::optional<std::string>& target_tag) override {
    const FileSystemPath file = OpenFileSystem(source);
    const arrow::Status status = [&] {
      const ReleaseHandle precondition = target_tag ? SetS3CopyPrecondition(*target_tag) : nullptr;
      return file.file_system->CopyFile(file.path, OpenFileSystem(target).path);
    }();
    if (status.message().find("HTTP status 412") != std::string::npos) return false;
    if (target_tag && status.message().find("HTTP status 501") != std::string::npos) {
      return CopyObject(source, target, std::nullopt);  // The server has no conditional copy.
    }
    ThrowIfRefused(status, target);
    return true;
  }

  bool RemoveObject(const std::string& location) override {
    const FileSystemPath file = OpenFileSystem(location);
    const arrow::Status status = file.file_system->DeleteFile(file.path);
    if (IsAccessDenied(status)) return false;
    if (!status.ok() && HasFile(location)) ThrowIfFailed(status, "cannot delete " + location);
    return true;
  }

 private:
  // A failure that no retry can change is kPermissionDenied.
  static void ThrowIfRefused(const arrow::Status& status, const std::string& context) {
    if (IsAccessDenied(status) || status.message().find("NO_SUCH_BUCKET") != std::string::npos) {
      throw Error(ErrorCode::kPermissionDenied, "{}: {}", context, status.message());
    }
    ThrowIfFailed(status, context);
  }
};

}  // namespace

WriteContent MakeTextWriter(std::string text) {
  return [text = std::move(text)](const auto& sink) {
    ThrowIfFailed(sink->Write(text), "cannot write the metadata");
  };
}

WriteContent MakeBufferWriter(Buffer content) {
  return [content = std::move(content)](const auto& sink) {
    ThrowIfFailed(sink->Write(content.AsText()), "cannot write the blob");
  };
}

bool HaveSameContent(const std::string& first_path, const std::string& second_path) {
  constexpr std::streamsize kBlockBytes = 1 << 20;
  std::ifstream first(first_path, std::ios::binary);
  std::ifstream second(second_path, std::ios::binary);
  std::string first_block(kBlockBytes, '\0');
  std::string second_block = first_block;
  while (first && second) {
    first.read(first_block.data(), kBlockBytes);
    second.read(second_block.data(), kBlockBytes);
    if (first.gcount() != second.gcount() || first_block != second_block) return false;
  }
  return first.eof() && second.eof();
}

std::string FileStore::ReadFile(const std::string& location) { return ReadWholeFile(location); }

DirectoryStore& DirectoryStore::GetDefault() {
  static DirectoryStore& store = *new DirectoryStore();  // It outlives every thread.
  return store;
}

ObjectStore& ObjectStore::GetDefault() {
  static ObjectStore& store = *new S3Store();
  return store;
}

std::vector<StoredEntry> DirectoryStore::ListEntries(const std::string& directory,
                                                     bool is_recursive) {
  std::vector<StoredEntry> entries;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored;
    entries.push_back({entry->path().lexically_relative(directory), entry->is_directory(ignored)});
    if (!is_recursive) entry.disable_recursion_pending();
  }
  if (error && (error != std::errc::no_such_file_or_directory || !entries.empty())) {
    throw Error(ErrorCode::kIo, "cannot list {}: {}", directory, error.message());
  }
  return entries;
}

bool DirectoryStore::HasFile(const std::string& location) { return fs::exists(location); }

int64_t DirectoryStore::WriteFile(const std::string& location, const WriteContent& write_content) {
  const PinnedPath path(location);
  const int descriptor = path.OpenEntry(O_WRONLY | O_CREAT | O_TRUNC);
  if (descriptor < 0)
    ThrowIfFailed(arrow::internal::IOErrorFromErrno(errno, "cannot create the file"), location);
  const auto file = GetValueOrThrow(arrow::io::FileOutputStream::Open(descriptor), location);
  write_content(file);
  const int64_t size = GetValueOrThrow(file->Tell(), location);
  if (fdatasync(file->file_descriptor()) != 0) throw MakeSystemError("cannot sync " + location);
  ThrowIfFailed(file->Close(), location);
  return size;
}

void DirectoryStore::RemoveTree(const std::string& directory) {
  std::error_code ignored;
  fs::remove_all(PinnedPath(directory).GetPath(), ignored);
}

void DirectoryStore::RequireWritable(const std::string& directory) {
  RequireMountedFileSystem(directory);
  for (fs::path path = directory; access((path / ".").c_str(), W_OK) != 0;
       path = path.parent_path()) {
    if (const int number = errno; number != ENOENT) {
      const bool is_refusal = number == EACCES || number == EROFS || number == ENOTDIR;
      throw Error(is_refusal ? ErrorCode::kPermissionDenied : ErrorCode::kIo,
                  "cannot write to {}: {}", path.string(), std::generic_category().message(number));
    }
  }
}

void DirectoryStore::CreateDirectory(const std::string& directory) {
  if (access(directory.c_str(), F_OK) == 0) return;
  const std::string parent = fs::path(directory).parent_path();
  DirectoryStore::CreateDirectory(parent);
  const PinnedPath path(directory);
  errno = path.GetErrorNumber();
  if (errno != 0 || (mkdir(path.GetPath().c_str(), 0777) != 0 && errno != EEXIST)) {
    throw MakeSystemError("cannot create " + directory);
  }
  SyncPath(parent);
}

void DirectoryStore::SyncDirectory(const std::string& directory) { SyncPath(directory); }

bool DirectoryStore::RenameEntry(const std::string& source, const std::string& target) {
  const int error_number = RenamePinnedPath(PinnedPath(source), PinnedPath(target), 0);
  if (error_number == 0) return true;
  if (error_number == ENOTEMPTY || error_number == EEXIST) return false;
  throw MakeRenameError(source, target, error_number);
}

bool DirectoryStore::ExchangeEntries(const std::string& first, const std::string& second) {
  const int error_number = RenamePinnedPath(PinnedPath(first), PinnedPath(second), RENAME_EXCHANGE);
  if (error_number == 0) return true;
  if (error_number == EINVAL) return false;
  throw MakeRenameError(first, second, error_number);
}

}  // namespace dsgd
