#include "meta/etcd_wal.h"

#include <absl/crc/crc32c.h>

#include <algorithm>
#include <cstring>

#include "base/proto.h"
#include "meta/etcd_wal.pb.h"

namespace dsgd {
namespace {

uint32_t ExtendChecksum(uint32_t checksum, std::string_view data) {
  return static_cast<uint32_t>(absl::ExtendCrc32c(absl::crc32c_t{checksum}, data));
}

std::string EncodeWalFrame(proto::wal::Record::Type type, const std::string& data,
                           uint32_t previous_checksum) {
  proto::wal::Record record;
  record.set_type(type);
  record.set_data(data);
  record.set_checksum(ExtendChecksum(previous_checksum, record.data()));
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding_size = (8 - (bytes.size() % 8)) % 8;
  const uint64_t header = bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + bytes +
         std::string(padding_size, '\0');
}

}  // namespace

std::string EncodeEmptyWal(uint64_t cluster_id, uint64_t member_id) {
  using proto::wal::Record;
  proto::wal::Metadata metadata;
  metadata.set_member_id(member_id);
  metadata.set_cluster_id(cluster_id);
  const std::string data = metadata.SerializeAsString();
  return EncodeWalFrame(Record::CHECKSUM_SEED, "", 0) + EncodeWalFrame(Record::METADATA, data, 0) +
         EncodeWalFrame(Record::SNAPSHOT, "", ExtendChecksum(0, data));
}

// A frame is a little-endian word, a record and padding. The word has the record's size in its low
// 56 bits and the padding's size in the next 3; its top bit marks padding. Zeros follow the last
// frame.
size_t WalScanner::ScanFile(std::string_view content) {
  size_t valid_size = 0;
  uint64_t header = 0;
  while (!has_found_damage_ && content.size() >= sizeof(header)) {
    std::memcpy(&header, content.data(), sizeof(header));
    if (header == 0) break;
    content.remove_prefix(sizeof(header));
    const uint64_t record_size = header & ((uint64_t{1} << 56) - 1);
    const uint64_t padded_size = record_size + ((header >> 56) & 7);
    has_found_damage_ = padded_size > content.size() || !ScanRecord(content.substr(0, record_size));
    if (has_found_damage_) break;
    content.remove_prefix(padded_size);
    valid_size += sizeof(header) + padded_size;
  }
  return valid_size;
}

bool WalScanner::ScanRecord(std::string_view bytes) {
  using proto::wal::Record;
  Record record;
  if (!record.ParseFromString(bytes) || !record.has_type()) return false;
  const uint32_t seed = record.type() == Record::CHECKSUM_SEED ? record.checksum() : checksum_;
  if (ExtendChecksum(seed, record.data()) != record.checksum()) return false;
  // Only a valid record advances the checksum, from which EncodeCommitFrame continues.
  checksum_ = record.checksum();

  if (record.type() == Record::ENTRY) {
    // An entry replaces earlier ones from its index on, so the last one written ends the log.
    const auto entry = ParseProto<proto::wal::Entry>(record.data());
    last_entry_ = {entry.term(), entry.index()};
  } else if (record.type() == Record::METADATA) {
    const auto metadata = ParseProto<proto::wal::Metadata>(record.data());
    member_id_ = metadata.member_id();
    cluster_id_ = metadata.cluster_id();
  } else if (record.type() == Record::SNAPSHOT) {
    const auto snapshot = ParseProto<proto::wal::Snapshot>(record.data());
    last_snapshot_ = {snapshot.term(), snapshot.index()};
  } else if (record.type() == Record::HARD_STATE) {
    const auto state = ParseProto<proto::wal::HardState>(record.data());
    commit_index_ = state.commit_index();
    current_term_ = state.term();
  }
  // etcd ignores a snapshot until a hard state covers it.
  if (last_snapshot_.index <= commit_index_) committed_snapshot_ = last_snapshot_;
  return true;
}

std::string WalScanner::EncodeCommitFrame() const {
  proto::wal::HardState state;
  state.set_term(std::max(current_term_, GetLastPosition().term));
  state.set_commit_index(GetLastPosition().index);
  return EncodeWalFrame(proto::wal::Record::HARD_STATE, state.SerializeAsString(), checksum_);
}

std::string WalScanner::EncodeSeedFrames() const {
  proto::wal::ConfigurationChange promotion;
  promotion.set_member_id(member_id_);
  promotion.set_context(fmt::format(R"({{"id":{},"isPromote":true}})", member_id_));
  proto::wal::Entry entry;
  entry.set_type(proto::wal::Entry::CONFIGURATION_CHANGE);
  entry.set_term(std::max(current_term_, GetLastPosition().term));
  entry.set_index(GetLastPosition().index + 1);
  entry.set_data(promotion.SerializeAsString());
  const std::string frame =
      EncodeWalFrame(proto::wal::Record::ENTRY, entry.SerializeAsString(), checksum_);
  WalScanner extended = *this;
  extended.has_found_damage_ = false;  // The frame replaces the damaged records.
  extended.ScanFile(frame);
  return frame + extended.EncodeCommitFrame();
}

LogPosition WalScanner::GetLastPosition() const {
  return std::max(last_entry_, committed_snapshot_);
}

}  // namespace dsgd
