#include "ingest/cache/dropped_users.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "ingest/memory_guard.h"

namespace dsgd::shuffle {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// Calls visit(user, partitions) for each dropped user, with ascending indices in `header`.
void VisitDroppedUsers(const SnapshotHeader& header, const auto& visit) {
  const std::string& runs = header.dropped_partition_runs();
  CodedInputStream input(reinterpret_cast<const uint8_t*>(runs.data()),
                         static_cast<int>(runs.size()));
  const auto read_number = [&](uint32_t max_number) {
    uint32_t number = 0;
    RequireValid(input.ReadVarint32(&number) && number <= max_number, kSnapshotSubject,
                 "partitions of a dropped user");
    return number;
  };
  const auto partition_count = static_cast<uint32_t>(header.partitions_size());
  std::vector<uint32_t> partitions;
  for (int index = 0; index + 1 < header.dropped_users_size(); index += 2) {
    partitions.clear();
    for (uint32_t run_count = read_number(partition_count); run_count > 0; --run_count) {
      const uint32_t first = read_number(partition_count);
      const uint32_t end = first + read_number(partition_count - first);
      for (uint32_t partition = first; partition < end; ++partition)
        partitions.push_back(partition);
    }
    visit(ExcludedUsers::Key(header.dropped_users(index), header.dropped_users(index + 1)),
          partitions);
  }
}

// Appends the keys of `checksums` in the format of SnapshotHeader::dropped_partition_runs.
void AppendPartitionRuns(const std::map<uint16_t, uint32_t>& checksums, std::string& output) {
  std::vector<std::pair<uint32_t, uint32_t>> runs;  // The first index and the length.
  for (const auto& [partition, checksum] : checksums) {
    if (runs.empty() || runs.back().first + runs.back().second != partition)
      runs.emplace_back(partition, 0);
    ++runs.back().second;
  }
  const auto append_number = [&](uint32_t number) {
    std::array<uint8_t, 5> bytes{};
    output.append(bytes.data(), CodedOutputStream::WriteVarint32ToArray(number, bytes.data()));
  };
  append_number(runs.size());
  for (const auto& [first, length] : runs) {
    append_number(first);
    append_number(length);
  }
}

}  // namespace

std::vector<bool> FindIncompletePartitions(const ExcludedUsers& excluded_users,
                                           const SnapshotHeader& header) {
  std::vector<bool> lacks_users(header.partitions_size());
  VisitDroppedUsers(header, [&](ExcludedUsers::Key user, std::span<const uint32_t> partitions) {
    if (excluded_users.Contains(user)) return;
    for (const uint32_t partition : partitions) lacks_users[partition] = true;
  });
  return lacks_users;
}

void DroppedUsers::AddCachedUsers(const Snapshot& cached, HashRange users,
                                  std::span<const uint16_t> partitions) {
  ByteReader reader(cached.dropped_checksums.AsText());
  VisitDroppedUsers(cached.header, [&](ExcludedUsers::Key user, std::span<const uint32_t> indices) {
    const char* input = reader.ReadBytes(indices.size() * sizeof(uint32_t)).data();
    if (!users.Contains(user.first)) return;
    std::map<uint16_t, uint32_t> checksums;
    for (const uint32_t index : indices) {
      if (partitions[index] != BlockReader::kDroppedPartition)
        std::memcpy(&checksums[partitions[index]], input, sizeof(uint32_t));
      input += sizeof(uint32_t);
    }
    AddUser(user, checksums);
  });
  RequireValid(reader.IsAtEnd(), kSnapshotSubject, "count of dropped users");
}

void DroppedUsers::AddUser(ExcludedUsers::Key user, const std::map<uint16_t, uint32_t>& checksums) {
  if (checksums.empty()) return;
  const std::lock_guard lock(mutex_);
  const size_t begin = partitions_.size();
  for (const auto [partition, checksum] : checksums) {
    checksum_ += checksum;
    if (partition == kUnrecordedPartition) continue;
    partitions_.push_back(partition);
    checksums_.push_back(checksum);
  }
  entries_.push_back({user, begin, partitions_.size()});
}

uint64_t DroppedUsers::Finish(Snapshot& snapshot) {
  std::ranges::sort(entries_, {}, &Entry::user);
  const size_t max_byte_count = checksums_.size() * sizeof(uint32_t);
  Buffer encoded;
  if (max_byte_count > 0)
    encoded = AllocateSpillableBuffer(max_byte_count, max_byte_count, AccessPattern::kSequential);
  size_t checksum_count = 0;
  uint64_t user_count = 0;
  for (auto entry = entries_.begin(); entry != entries_.end(); ++user_count) {
    const ExcludedUsers::Key user = entry->user;
    std::map<uint16_t, uint32_t> checksums;
    for (; entry != entries_.end() && entry->user == user; ++entry) {
      for (size_t index = entry->begin; index < entry->end; ++index)
        checksums[partitions_[index]] += checksums_[index];
    }
    if (checksums.empty()) continue;
    snapshot.header.add_dropped_users(user.first);
    snapshot.header.add_dropped_users(user.second);
    AppendPartitionRuns(checksums, *snapshot.header.mutable_dropped_partition_runs());
    for (const auto& [partition, checksum] : checksums)
      encoded.AsMutableSpan<uint32_t>()[checksum_count++] = checksum;
  }
  snapshot.dropped_checksums = encoded.Slice(0, checksum_count * sizeof(uint32_t));
  entries_.clear();
  partitions_.clear();
  checksums_.clear();
  return user_count;
}

}  // namespace dsgd::shuffle
