#include "io/export/staging_directory.h"

#include <algorithm>

#include "base/error.h"
#include "io/export/output_layout.h"

namespace dsgd {
namespace {

// With the target's name, these name a directory that may still be needed, and one that is not.
constexpr std::string_view kPreviousPrefix = "previous-";
constexpr std::string_view kRetiredPrefix = "retired-";

}  // namespace

void StagingDirectory::ReplaceTarget(const std::filesystem::path& target, bool overwrites) const {
  const std::filesystem::path output = GetOutputPath();
  for (const StoredEntry& entry : store_.ListEntries(output, /*is_recursive=*/false)) {
    if (entry.is_directory) store_.SyncDirectory(output / entry.relative_path);
  }
  store_.SyncDirectory(output);
  const bool is_renamed = store_.RenameEntry(output, target);
  if (!is_renamed && !overwrites) throw MakeOverwriteError(target);
  if (!is_renamed && !store_.ExchangeEntries(output, target)) {
    store_.RenameEntry(target, (path_ / kPreviousPrefix) += target.filename());
    if (!store_.RenameEntry(output, target)) {
      throw Error(ErrorCode::kIo, "another process has written {}", target.string());
    }
  }
  store_.SyncDirectory(target.parent_path());
}

void StagingDirectory::CompleteTarget(const std::filesystem::path& target) const {
  const std::filesystem::path output = GetOutputPath();
  for (const StoredEntry& table : store_.ListEntries(output, /*is_recursive=*/false)) {
    if (!table.is_directory) continue;
    const std::filesystem::path name = table.relative_path;
    if (!store_.HasFile(target / name)) {
      store_.SyncDirectory(output / name);
      store_.RenameEntry(output / name, target / name);
    }
    for (const StoredEntry& part : store_.ListEntries(output / name, /*is_recursive=*/false)) {
      const std::filesystem::path path = name / part.relative_path;
      if (!store_.HasFile(target / path) || store_.HasFile(GetDifferenceMarkerPath(path))) {
        store_.RenameEntry(output / path, target / path);
      }
    }
    store_.SyncDirectory(target / name);
  }
  store_.SyncDirectory(target);
  store_.SyncDirectory(target.parent_path());  // The attempt that created it may have crashed.
  store_.SyncDirectory(output);  // Throws if this writer was fenced, and so listed nothing.
}

std::filesystem::path StagingDirectory::GetDifferenceMarkerPath(std::string relative_path) const {
  std::ranges::replace(relative_path, '/', '-');
  return path_ / ("differs-" + relative_path);
}

void StagingDirectory::RetireDirectory(const std::filesystem::path& directory) const {
  store_.RenameEntry(directory, (path_ / kRetiredPrefix) += directory.filename());
}

void StagingDirectory::Remove(const std::string& remover_id) const {
  const std::string name = path_.filename();
  const StagingDirectory removed(
      store_,
      path_.parent_path() / fmt::format("{}{}{}", name.substr(0, name.rfind(kRemoverSeparator)),
                                        kRemoverSeparator, remover_id));
  try {
    if (!store_.RenameEntry(path_, removed.path_)) {
      throw Error(ErrorCode::kIo, "cannot remove {}, since {} exists", path_.string(),
                  removed.path_.string());
    }
  } catch (const Error& error) {
    if (error.GetCode() == ErrorCode::kNotFound) return;
    throw;
  }
  for (const StoredEntry& entry : store_.ListEntries(removed.path_, /*is_recursive=*/false)) {
    if (!entry.relative_path.starts_with(kPreviousPrefix)) continue;
    const std::filesystem::path previous = removed.path_ / entry.relative_path;
    const std::string target_name = entry.relative_path.substr(kPreviousPrefix.size());
    // A directory is retired before it is deleted, so that no part of one is ever restored.
    if (!store_.RenameEntry(previous, path_.parent_path() / target_name)) {
      removed.RetireDirectory(previous);
    }
  }
  store_.RemoveTree(removed.path_);
}

}  // namespace dsgd
