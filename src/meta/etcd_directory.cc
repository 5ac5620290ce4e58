#include "meta/etcd_directory.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <span>

#include "base/error.h"
#include "meta/chunk_checksum.h"
#include "meta/supervisor_policy.h"
#include "storage/disk.h"

namespace dsgd {
namespace {

namespace fs = std::filesystem;

// Writing this file commits a replacement.
constexpr const char* kGenerationFile = "generation";
constexpr const char* kAncestryFile = "ancestry";
constexpr const char* kRestartHistoryFile = "restart_history";
constexpr const char* kDamageMarkerFile = "damaged";
constexpr const char* kNodeNameFile = "node_name";
constexpr const char* kVersionFile = "version";
constexpr const char* kWalDirectory = "member/wal";
constexpr const char* kSnapshotDirectory = "member/snap";
constexpr const char* kDiscardedName = "etcd.discarded";
// etcd writes the initial membership in this raft term; the first leader has a later one.
constexpr uint64_t kBootstrapTerm = 1;

struct ScannedWal {
  WalScanner scanner;
  std::string last_file_name;
  Buffer last_file_records;  // The valid prefix of that file.
};

// The newest file may have no entry yet, so the one before it is scanned too.
ScannedWal ScanWal(const fs::path& wal_directory) {
  ScannedWal wal;
  if (!fs::exists(wal_directory)) return wal;
  PosixDisk disk(wal_directory);
  std::vector<FileEntry> files = disk.ListFiles();
  std::erase_if(files, [](const FileEntry& file) { return !file.name.ends_with(".wal"); });
  for (const FileEntry& file : std::span(files).last(std::min<size_t>(files.size(), 2))) {
    const Buffer content = disk.ReadFile(file.name);
    wal.last_file_name = file.name;
    wal.last_file_records = content.Slice(0, wal.scanner.ScanFile(content.AsText()));
  }
  return wal;
}

void ReplaceFile(const fs::path& directory, const std::string& name, std::string_view content) {
  PosixDisk disk(directory);
  disk.WriteFile(name + ".tmp", Buffer::CopyFrom(content));
  disk.SyncFile(name + ".tmp");
  disk.RenameFile(name + ".tmp", name);
  disk.SyncDirectory();
}

// Returns "" if the file does not exist.
std::string ReadOptionalFile(const fs::path& directory, const std::string& name) {
  if (!fs::exists(directory / name)) return "";
  return std::string(PosixDisk(directory).ReadFile(name).AsText());
}

uint64_t ReadGeneration(const fs::path& directory) {
  uint64_t generation = 0;
  const bool is_valid = absl::SimpleAtoi(ReadOptionalFile(directory, kGenerationFile), &generation);
  return is_valid ? generation : 0;
}

void WriteMessageFile(const fs::path& directory, const std::string& name, const auto& message) {
  ReplaceFile(directory, name, EncodeChunk(name, message.SerializeAsString()));
}

// Leaves `message` empty if the file is missing or damaged. Returns false if it is damaged.
bool ReadMessageFile(const fs::path& directory, const std::string& name, auto& message) {
  const EtcdEntry chunk{name, ReadOptionalFile(directory, name)};
  if (!HasChunkHeader(chunk)) return !fs::exists(directory / name);
  if (!IsChunkDamaged(chunk) && message.ParseFromString(GetChunkPayload(chunk))) return true;
  message.Clear();
  return false;
}

proto::meta::DiskState InspectDirectory(const fs::path& directory) {
  const WalScanner scanner = ScanWal(directory / kWalDirectory).scanner;
  const LogPosition position = scanner.GetLastPosition();
  proto::meta::DiskState disk;
  disk.set_has_history(position.term > kBootstrapTerm || scanner.HasFoundDamage());
  disk.set_generation(position.index > 0 ? ReadGeneration(directory) : 0);
  disk.set_last_term(position.term);
  disk.set_last_index(position.index);
  disk.set_is_damaged(fs::exists(directory / kDamageMarkerFile));
  if (disk.has_history()) disk.set_etcd_cluster_id(scanner.GetClusterId());
  disk.set_commit_index(scanner.GetCommitIndex());
  ReadMessageFile(directory, kAncestryFile, *disk.mutable_ancestry());
  // Releases before 0.5.0 wrote neither file; later ones write the restart history first.
  const bool is_restart_history_lost =
      fs::exists(directory / kNodeNameFile) && !fs::exists(directory / kRestartHistoryFile);
  disk.set_has_damaged_restart_history(
      is_restart_history_lost ||
      !ReadMessageFile(directory, kRestartHistoryFile, *disk.mutable_restart_history()));
  return disk;
}

bool HasDiscardedHistory(const fs::path& parent) {
  return fs::exists(parent) &&
         std::ranges::any_of(fs::directory_iterator(parent), [](const fs::path& path) {
           return path.filename().string().starts_with(kDiscardedName) &&
                  InspectDirectory(path).has_history();
         });
}

// Omits etcd's temporary files, one of which is a preallocated log file.
void CopyDirectoryDurably(const fs::path& source, const fs::path& target) {
  CreateSyncedDirectories(target, fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::directory_iterator(source)) {
    const fs::path copy = target / entry.path().filename();
    if (entry.is_directory()) {
      CopyDirectoryDurably(entry, copy);
    } else if (copy.extension() != ".tmp") {
      fs::copy_file(entry, copy);
      SyncPath(copy);
    }
  }
  SyncPath(target);
}

}  // namespace

EtcdDirectory::EtcdDirectory(const fs::path& parent)
    : parent_(fs::absolute(parent)),
      path_(parent_ / "etcd"),
      previous_path_(parent_ / "etcd.previous") {}

proto::meta::DiskState EtcdDirectory::RecoverAndInspect() {
  if (fs::exists(previous_path_) && fs::exists(path_ / kGenerationFile)) {
    DiscardPrevious();
  } else if (fs::exists(previous_path_)) {
    fs::remove_all(path_);
    fs::rename(previous_path_, path_);
    SyncPath(parent_);
  }
  proto::meta::DiskState disk = InspectDirectory(path_);
  disk.set_has_discarded_history(!disk.has_history() && HasDiscardedHistory(parent_));
  return disk;
}

void EtcdDirectory::BeginEmptyReplacement() {
  CreateSyncedDirectories(path_, fs::perms::owner_all);
  // A voter's directory supersedes the one that it replaced, whose space the next one needs.
  if (ReadGeneration(path_) != 0) fs::remove_all(parent_ / kDiscardedName);
  fs::rename(path_, previous_path_);
  CreateSyncedDirectories(path_, fs::perms::owner_all);
}

void EtcdDirectory::CreateEmptyLog(uint64_t cluster_id, uint64_t member_id) {
  constexpr const char* kFirstWalFile = "0000000000000000-0000000000000000.wal";
  constexpr uint64_t kWalSegmentBytes = 64'000'000;
  const fs::path directory = path_ / kWalDirectory;
  CreateSyncedDirectories(directory, fs::perms::owner_all);
  ReplaceFile(directory, kFirstWalFile, EncodeEmptyWal(cluster_id, member_id));
  // etcd preallocates the size that the file has when it opens it.
  fs::resize_file(directory / kFirstWalFile, kWalSegmentBytes);
}

void EtcdDirectory::BeginSeedReplacement(LogPosition skipped_position) {
  proto::meta::DiskState disk = InspectDirectory(path_);
  BeginEmptyReplacement();
  CopyDirectoryDurably(previous_path_ / "member", path_ / "member");

  const ScannedWal wal = ScanWal(path_ / kWalDirectory);
  if (wal.last_file_records.empty()) {
    throw Error(ErrorCode::kCorruption, "the log in {} is damaged", path_.string());
  }
  ReplaceFile(path_ / kWalDirectory, wal.last_file_name,
              std::string(wal.last_file_records.AsText()) + wal.scanner.EncodeSeedFrames());

  proto::meta::Ancestry::Fork& fork = *disk.mutable_ancestry()->add_forks();
  fork.set_generation(disk.generation());
  const LogPosition position = std::max(skipped_position, {disk.last_term(), disk.last_index()});
  fork.set_last_term(position.term);
  fork.set_last_index(position.index);
  WriteMessageFile(path_, kAncestryFile, disk.ancestry());
}

// etcd deletes no entry before its first snapshot. The copy omits damaged records, so the original
// log is scanned for them.
void EtcdDirectory::DeleteDatabaseIfLogIsComplete() {
  const fs::path directory = path_ / kSnapshotDirectory;
  const bool has_snapshot =
      std::ranges::any_of(fs::directory_iterator(directory),
                          [](const fs::path& path) { return path.extension() == ".snap"; });
  if (has_snapshot || ScanWal(previous_path_ / kWalDirectory).scanner.HasFoundDamage()) return;
  fs::remove(directory / "db");
  SyncPath(directory);
}

void EtcdDirectory::CommitReplacement(uint64_t generation) {
  ReplaceFile(path_, kGenerationFile, std::to_string(generation));
  DiscardPrevious();
}

void EtcdDirectory::MarkDamaged() { ReplaceFile(path_, kDamageMarkerFile, ""); }

void EtcdDirectory::WriteRestartHistory(const proto::meta::RestartHistory& history) {
  WriteMessageFile(path_, kRestartHistoryFile, history);
}

std::optional<EtcdVersion> EtcdDirectory::ReadVersion() const {
  return EtcdVersion::Parse(ReadOptionalFile(path_, kVersionFile));
}

void EtcdDirectory::WriteVersion(EtcdVersion version) {
  if (ReadVersion() != version) ReplaceFile(path_, kVersionFile, version.ToString());
}

std::string EtcdDirectory::ReadNodeName() const { return ReadOptionalFile(path_, kNodeNameFile); }

void EtcdDirectory::WriteNodeName(const std::string& name) {
  if (ReadNodeName() != name) ReplaceFile(path_, kNodeNameFile, name);
}

void EtcdDirectory::DiscardPrevious() {
  const uint64_t generation = ReadGeneration(previous_path_);
  const proto::meta::DiskState previous = InspectDirectory(previous_path_);
  proto::meta::RestartHistory history;
  ReadMessageFile(path_, kRestartHistoryFile, history);
  const bool is_superseded = generation == ReadGeneration(path_) && !HasDiverged(previous, history);
  fs::path target = parent_ / kDiscardedName;
  if (fs::is_empty(previous_path_)) {
    fs::remove(previous_path_);
  } else if (!is_superseded && previous.has_history()) {
    target += fmt::format(".{}", generation);
    while (fs::exists(target)) target += ".1";
    fs::rename(previous_path_, target);
  } else {
    fs::remove_all(target);
    fs::rename(previous_path_, target);
  }
  SyncPath(parent_);
}

}  // namespace dsgd
