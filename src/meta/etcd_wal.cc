#include "meta/etcd_wal.h"

#include <absl/crc/crc32c.h>

#include <algorithm>
#include <cstring>

#include "base/proto.h"
#include "meta/etcd_wal.pb.h"

namespace dsgd {

// A frame is a little-endian word, a record and padding. The word has the record's size in its low
// 56 bits and the padding's size in the next 3. Zeros follow the last frame.
void WalScanner::ScanFile(std::string_view content) {
  uint64_t header = 0;
  while (!has_found_damage_ && content.size() >= sizeof(header)) {
    std::memcpy(&header, content.data(), sizeof(header));
    if (header == 0) return;
    content.remove_prefix(sizeof(header));
    const uint64_t record_size = header & ((uint64_t{1} << 56) - 1);
    const uint64_t padded_size = record_size + ((header >> 56) & 7);
    has_found_damage_ = padded_size > content.size() || !ScanRecord(content.substr(0, record_size));
    if (!has_found_damage_) content.remove_prefix(padded_size);
  }
}

bool WalScanner::ScanRecord(std::string_view bytes) {
  using proto::wal::Record;
  Record record;
  if (!record.ParseFromString(bytes) || !record.has_type()) return false;
  if (record.type() == Record::CHECKSUM_SEED) checksum_ = record.checksum();
  checksum_ = static_cast<uint32_t>(absl::ExtendCrc32c(absl::crc32c_t{checksum_}, record.data()));
  if (checksum_ != record.checksum()) return false;

  if (record.type() == Record::ENTRY) {
    // An entry replaces earlier ones from its index on, so the last one written ends the log.
    const auto entry = ParseProto<proto::wal::Entry>(record.data());
    last_entry_ = {entry.term(), entry.index()};
  } else if (record.type() == Record::SNAPSHOT) {
    const auto snapshot = ParseProto<proto::wal::Snapshot>(record.data());
    last_snapshot_ = {snapshot.term(), snapshot.index()};
  } else if (record.type() == Record::HARD_STATE) {
    commit_index_ = ParseProto<proto::wal::HardState>(record.data()).commit_index();
  }
  // etcd ignores a snapshot until a hard state covers it.
  if (last_snapshot_.index <= commit_index_) committed_snapshot_ = last_snapshot_;
  return true;
}

LogPosition WalScanner::GetLastPosition() const {
  return std::max(last_entry_, committed_snapshot_);
}

}  // namespace dsgd
