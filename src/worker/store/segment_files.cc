#include "worker/store/segment_files.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <string_view>

#include "base/buffer_concatenation.h"
#include "base/hash.h"
#include "base/proto.h"
#include "ingest/memory_guard.h"
#include "storage/cache_evicting_disk.h"

namespace dsgd {
namespace {

constexpr std::string_view kSegmentSuffix = ".segment";
constexpr std::string_view kSnapshotSuffix = CacheEvictingDisk::kSnapshotSuffix;
// A full disk evicts the copy of a snapshot together with the segments.
constexpr std::string_view kCopySuffix = ".copy";
constexpr size_t kDigestTextBytes = 32;
// Smaller buffers are copied into parts of about this size, to save files and syncs.
constexpr uint64_t kMinPartBytes = 4 << 20;

std::string GetName(const SegmentManifest& manifest) {
  return GetSegmentName(manifest.dataset().id(), manifest.segment().segment());
}

void VerifyDigest(std::string_view content, std::string_view digest, const std::string& file_name) {
  if (Digest::Compute(content).ToHex() != digest) {
    throw Error(ErrorCode::kCorruption, "the file {} does not match its digest", file_name);
  }
}

SegmentManifest ReadManifest(Disk& disk, const std::string& file_name) {
  const Buffer content = disk.ReadFile(file_name);
  const std::string_view digest = content.Slice(0, kDigestTextBytes).AsText();
  const std::string_view message = content.AsText().substr(kDigestTextBytes);
  VerifyDigest(message, digest, file_name);
  return ParseProto<SegmentManifest>(message);
}

}  // namespace

std::string GetSegmentName(const std::string& dataset_id, uint32_t segment) {
  return fmt::format("{}-{}", dataset_id, segment);
}

std::string GetPartFileName(const std::string& name, int part_index) {
  return fmt::format("{}.{}", name, part_index);
}

std::string GetManifestFileName(const SegmentManifest& manifest) {
  if (!manifest.has_snapshot()) return GetName(manifest).append(kSegmentSuffix);
  return GetName(manifest).append(manifest.segment().was_owned() ? kSnapshotSuffix : kCopySuffix);
}

void PlanSegmentParts(std::span<const Buffer> buffers, SegmentManifest& manifest) {
  uint64_t part_bytes = kMinPartBytes;
  for (const Buffer& buffer : buffers) {
    if (std::max<uint64_t>(part_bytes, buffer.size()) >= kMinPartBytes) {
      manifest.add_parts();
      part_bytes = 0;
    }
    manifest.mutable_parts()->rbegin()->add_buffer_sizes(buffer.size());
    part_bytes += buffer.size();
  }
}

uint64_t CountSegmentBytes(const SegmentManifest& manifest) {
  uint64_t byte_count = 0;
  for (const SegmentPart& part : manifest.parts()) {
    for (const uint64_t size : part.buffer_sizes()) byte_count += GetPaddedBufferSize(size);
  }
  return byte_count;
}

Buffer EncodeSegmentPart(std::span<const Buffer> buffers) {
  return buffers.size() == 1 ? buffers[0] : ConcatenateBuffers(buffers);
}

Buffer EncodeSegmentManifest(const SegmentManifest& manifest) {
  const std::string message = manifest.SerializeAsString();
  return Buffer::CopyFrom(Digest::Compute(message).ToHex() + message);
}

std::vector<SegmentManifest> ScanSegmentFiles(Disk& disk, const std::string& release) {
  std::set<std::string> unused_names;
  const std::vector<FileEntry> files = disk.ListFiles();
  for (const FileEntry& file : files) unused_names.insert(file.name);
  std::vector<SegmentManifest> manifests;
  for (const FileEntry& file : files) {
    if (!file.name.ends_with(kSegmentSuffix) && !file.name.ends_with(kSnapshotSuffix) &&
        !file.name.ends_with(kCopySuffix))
      continue;
    try {
      SegmentManifest manifest = ReadManifest(disk, file.name);
      std::set<std::string> names = {GetManifestFileName(manifest)};
      for (int index = 0; index < manifest.parts_size(); ++index) {
        names.insert(GetPartFileName(GetName(manifest), index));
      }
      const auto exists = [&](const std::string& name) { return unused_names.contains(name); };
      if (manifest.release() != release || !std::ranges::all_of(names, exists)) continue;
      for (const std::string& name : names) unused_names.erase(name);
      manifests.push_back(std::move(manifest));
    } catch (const Error& error) {
      spdlog::warn("deleting a stored segment: {}", error.what());
    }
  }
  for (const std::string& name : unused_names) disk.RemoveFile(name);
  return manifests;
}

Buffer ReadSegmentPart(Disk& disk, const SegmentManifest& manifest, int part_index) {
  const std::string file_name = GetPartFileName(GetName(manifest), part_index);
  Buffer content = disk.ReadFile(file_name);
  VerifyDigest(content.AsText(), manifest.parts(part_index).digest(), file_name);
  return content;
}

std::vector<Buffer> ReadSegmentFiles(Disk& disk, const SegmentManifest& manifest,
                                     Executor& executor) {
  std::vector<std::vector<Buffer>> parts(manifest.parts_size());
  RunParallelFor(executor, parts.size(), [&](size_t index) {
    const auto part_index = static_cast<int>(index);
    if (manifest.has_snapshot() && part_index > 0) CheckProcessMemory();
    parts[index] = SplitBuffers(ReadSegmentPart(disk, manifest, part_index),
                                manifest.parts(part_index).buffer_sizes());
  });
  std::vector<Buffer> buffers;
  for (std::vector<Buffer>& part : parts) std::ranges::move(part, std::back_inserter(buffers));
  return buffers;
}

void RemoveSegmentFiles(Disk& disk, const std::string& name) {
  for (const FileEntry& file : disk.ListFiles()) {
    if (file.name.starts_with(name + ".")) disk.RemoveFile(file.name);
  }
}

}  // namespace dsgd
