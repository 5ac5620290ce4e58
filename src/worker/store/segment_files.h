// The files of stored segments. These functions block, and throw kCorruption or the disk's error.
//
// A segment named NAME has the files NAME.0, NAME.1, ... and the manifest NAME.segment,
// NAME.snapshot or NAME.copy. Every read verifies a digest, so a torn or damaged
// file can only make the segment unavailable.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "storage/disk.h"
#include "worker/store/segment_manifest.pb.h"

namespace dsgd {

using proto::store::SegmentManifest;
using proto::store::SegmentPart;

std::string GetSegmentName(const std::string& dataset_id, uint32_t segment);
std::string GetPartFileName(const std::string& name, int part_index);
std::string GetManifestFileName(const SegmentManifest& manifest);

// Adds parts without digests to `manifest`. A large buffer is a part of its own.
void PlanSegmentParts(std::span<const Buffer> buffers, SegmentManifest& manifest);
uint64_t CountSegmentBytes(const SegmentManifest& manifest);

Buffer EncodeSegmentPart(std::span<const Buffer> buffers);
Buffer EncodeSegmentManifest(const SegmentManifest& manifest);

// Returns the manifests that `release` wrote and whose parts exist. Deletes all other files.
std::vector<SegmentManifest> ScanSegmentFiles(Disk& disk, const std::string& release);

Buffer ReadSegmentPart(Disk& disk, const SegmentManifest& manifest, int part_index);
// For a snapshot, which a worker may load beside another slot, it throws kResourceExhausted at the
// memory limit of the process.
std::vector<Buffer> ReadSegmentFiles(Disk& disk, const SegmentManifest& manifest,
                                     Executor& executor);
void RemoveSegmentFiles(Disk& disk, const std::string& name);

}  // namespace dsgd
