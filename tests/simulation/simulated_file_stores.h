// File stores that pass each operation through an interceptor.
#pragma once

#include <arrow/buffer.h>
#include <arrow/io/memory.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "base/error.h"
#include "io/export/file_store.h"

namespace dsgd {

// It may delay `run`, or throw before or after it. `name` is the same in each attempt.
using OperationInterceptor =
    std::function<void(const std::string& name, const std::function<void()>& run)>;

template <typename Operation>
auto RunIntercepted(const OperationInterceptor& intercept, const char* kind,
                    const std::filesystem::path& path, const Operation& operation) {
  const std::string name = fmt::format("{} {}", kind, path.filename().string());
  if constexpr (std::is_void_v<decltype(operation())>) {
    intercept(name, operation);
  } else {
    decltype(operation()) result{};
    intercept(name, [&] { result = operation(); });
    return result;
  }
}

inline std::string CollectContent(const WriteContent& write_content) {
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  write_content(sink);
  return sink->Finish().ValueOrDie()->ToString();
}

// The local file system, without syncs.
class SimulatedDirectoryStore : public DirectoryStore {
 public:
  SimulatedDirectoryStore(OperationInterceptor intercept, bool has_exchange)
      : intercept_(std::move(intercept)), has_exchange_(has_exchange) {}

  std::vector<StoredEntry> ListEntries(const std::string& path, bool is_recursive) override {
    auto entries = RunIntercepted(intercept_, "list", path,
                                  [&] { return DirectoryStore::ListEntries(path, is_recursive); });
    std::ranges::sort(entries, {}, &StoredEntry::relative_path);
    return entries;
  }
  bool HasFile(const std::string& path) override {
    return RunIntercepted(intercept_, "stat", path, [&] { return DirectoryStore::HasFile(path); });
  }
  std::string ReadFile(const std::string& path) override {
    return RunIntercepted(intercept_, "read", path, [&] { return DirectoryStore::ReadFile(path); });
  }
  int64_t WriteFile(const std::string& path, const WriteContent& write_content) override {
    return RunIntercepted(intercept_, "write", "", [&] {
      const std::string content = CollectContent(write_content);
      if (!(std::ofstream(path) << content)) throw MakeSystemError(path);
      return std::ssize(content);
    });
  }
  void RemoveTree(const std::string& path) override {
    // The first file is a step of its own, so that a fault can leave a partial tree.
    for (const StoredEntry& entry : ListEntries(path, /*is_recursive=*/true)) {
      if (entry.is_directory) continue;
      intercept_("unlink", [&] { std::filesystem::remove(path + "/" + entry.relative_path); });
      break;
    }
    intercept_("remove", [&] { DirectoryStore::RemoveTree(path); });
  }
  void CreateDirectory(const std::string& path) override {
    RunIntercepted(intercept_, "mkdir", path, [&] { std::filesystem::create_directories(path); });
  }
  void SyncDirectory(const std::string& path) override {
    RunIntercepted(intercept_, "sync", path, [&] {
      if (!std::filesystem::exists(path)) DirectoryStore::SyncDirectory(path);
    });
  }
  bool RenameEntry(const std::string& source, const std::string& target) override {
    return RunIntercepted(intercept_, "rename", source,
                          [&] { return DirectoryStore::RenameEntry(source, target); });
  }
  bool ExchangeEntries(const std::string& first, const std::string& second) override {
    return has_exchange_ && RunIntercepted(intercept_, "exchange", first, [&] {
             return DirectoryStore::ExchangeEntries(first, second);
           });
  }

 private:
  const OperationInterceptor intercept_;
  const bool has_exchange_;
};

class SimulatedObjectStore : public ObjectStore {
 public:
  explicit SimulatedObjectStore(OperationInterceptor intercept)
      : intercept_(std::move(intercept)) {}

  std::vector<StoredEntry> ListEntries(const std::string& path, bool is_recursive) override {
    return RunIntercepted(intercept_, "list", path, [&] {
      std::vector<StoredEntry> entries;
      for (const auto& [key, content] : objects) {
        if (!key.starts_with(path + "/")) continue;
        const std::string name = key.substr(path.size() + 1);
        const size_t end = is_recursive ? std::string::npos : name.find('/');
        if (!entries.empty() && entries.back().relative_path == name.substr(0, end)) continue;
        entries.push_back({name.substr(0, end), end != std::string::npos, std::ssize(content)});
      }
      return entries;
    });
  }
  bool HasFile(const std::string& path) override {
    return RunIntercepted(intercept_, "stat", path, [&] { return objects.contains(path); });
  }
  std::string ReadFile(const std::string& path) override {
    return RunIntercepted(intercept_, "read", path, [&] { return objects.at(path); });
  }
  int64_t WriteFile(const std::string& path, const WriteContent& write_content) override {
    return RunIntercepted(intercept_, "put", path, [&] {
      return std::ssize(objects[path] = CollectContent(write_content));
    });
  }
  void RemoveTree(const std::string& path) override {
    for (const StoredEntry& entry : ListEntries(path, /*is_recursive=*/true)) {
      RemoveObject(path + "/" + entry.relative_path);
    }
  }
  void RequireWritable(const std::string& path) override {
    RunIntercepted(intercept_, "probe", path, [] {});
  }
  // An object's content serves as its ETag.
  std::string ReadEntityTag(const std::string& path) override {
    return RunIntercepted(intercept_, "stat", path, [&] { return GetContent(path); });
  }
  bool CopyObject(const std::string& source, const std::string& target,
                  const std::optional<std::string>& target_tag) override {
    const std::string content =
        RunIntercepted(intercept_, "copy", target, [&] { return objects.at(source); });
    const auto write_target = [&] {
      if (target_tag && *target_tag != GetContent(target)) return false;
      objects.insert_or_assign(target, content);
      return true;
    };
    return target_tag ? RunIntercepted(intercept_, "finish-copy", target, write_target)
                      : write_target();
  }
  bool RemoveObject(const std::string& path) override {
    RunIntercepted(intercept_, "delete", path, [&] { objects.erase(path); });
    return true;
  }

  std::map<std::string, std::string> objects;  // By location.

 private:
  std::string GetContent(const std::string& path) const {
    return objects.contains(path) ? objects.at(path) : "";
  }

  const OperationInterceptor intercept_;
};

}  // namespace dsgd
