// The operations on which outputs are built. The simulator replaces them, to inject a fault at
// each. Methods block, are thread-safe, and throw Error.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace arrow::io {
class OutputStream;
}

namespace dsgd {

using WriteContent = std::function<void(const std::shared_ptr<arrow::io::OutputStream>&)>;

WriteContent MakeTextWriter(std::string text);
WriteContent MakeBufferWriter(Buffer content);

// Returns whether two local files can be read and have equal bytes.
bool HaveSameContent(const std::string& first_path, const std::string& second_path);

struct StoredEntry {
  std::string relative_path;
  bool is_directory = false;
  int64_t size = 0;  // Of an S3 object.
};

// Its arguments are resolved locations.
class FileStore {
 public:
  virtual ~FileStore() = default;

  // A missing `directory` has no entries.
  virtual std::vector<StoredEntry> ListEntries(const std::string& directory, bool is_recursive) = 0;
  virtual bool HasFile(const std::string& location) = 0;
  virtual std::string ReadFile(const std::string& location);
  // Writes durable content and returns its size. It never creates a directory.
  virtual int64_t WriteFile(const std::string& location, const WriteContent& write_content) = 0;
  // It is not atomic.
  virtual void RemoveTree(const std::string& directory) = 0;
  // Throws kPermissionDenied if no file can be created in `directory`, which need not exist.
  virtual void RequireWritable(const std::string& directory) = 0;
};

// A POSIX file system.
class DirectoryStore : public FileStore {
 public:
  static DirectoryStore& GetDefault();

  std::vector<StoredEntry> ListEntries(const std::string& directory, bool is_recursive) override;
  bool HasFile(const std::string& location) override;
  int64_t WriteFile(const std::string& location, const WriteContent& write_content) override;
  // It leaves what it cannot remove, such as a file on NFS that a paused process has open.
  void RemoveTree(const std::string& directory) override;
  void RequireWritable(const std::string& directory) override;

  // Creates its parents too.
  virtual void CreateDirectory(const std::string& directory);
  virtual void SyncDirectory(const std::string& directory);
  // Returns false if `target` is a directory with entries. Throws kNotFound if `source` or the
  // parent of `target` is missing.
  virtual bool RenameEntry(const std::string& source, const std::string& target);
  // Returns false if the file system has no atomic exchange, as NFS.
  virtual bool ExchangeEntries(const std::string& first, const std::string& second);
};

// S3, where an object appears whole or not at all.
class ObjectStore : public FileStore {
 public:
  static ObjectStore& GetDefault();

  // Returns the ETag of an object, or "" if it is missing.
  virtual std::string ReadEntityTag(const std::string& location) = 0;
  // Fails if `source` is missing when the server receives the request. Returns false, without
  // copying, if `target_tag` is set and is not ReadEntityTag(target) when the server writes.
  virtual bool CopyObject(const std::string& source, const std::string& target,
                          const std::optional<std::string>& target_tag) = 0;
  // Returns false without s3:DeleteObject. A missing object is no error.
  virtual bool RemoveObject(const std::string& location) = 0;
};

}  // namespace dsgd
