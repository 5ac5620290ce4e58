// The blob directory as the parts of a run see it.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "blob/blob_directory.h"
#include "coordinator/membership/membership.h"
#include "coordinator/run/run_state.h"

namespace dsgd {

class DirectoryView final : public BlobView {
 public:
  DirectoryView(BlobDirectory& blobs, const Membership& membership)
      : blobs_(blobs), membership_(membership) {}

  bool AreReadable(const std::vector<Digest>& digests) const override {
    return blobs_.AreReadable(digests);
  }
  bool AreDurable(const std::vector<Digest>& digests) const override {
    return blobs_.AreDurable(digests);
  }
  std::map<std::string, size_t> CountCopiesByNode(
      const std::vector<Digest>& digests) const override {
    std::map<std::string, size_t> counts;
    for (const Digest& digest : digests) {
      for (const NodeRecord* holder : blobs_.ListHolders(digest)) ++counts[holder->identity.name];
    }
    if (!digests.empty()) return counts;
    for (const auto& [name, node] : membership_.GetNodes()) counts[name] = blobs_.CountCopies(name);
    return counts;
  }
  ReleaseHandle AddWriterReference(std::vector<Digest> digests, size_t writer_count) override {
    return blobs_.AddWriterReference(std::move(digests), writer_count);
  }
  ReleaseHandle SuspendDeletion() override { return blobs_.ProtectNewBlobs(); }
  bool HasUrgentHandover() const override { return blobs_.HasUrgentHandover(); }
  bool HaveExtraCopies(const std::vector<Digest>& digests) const override {
    return blobs_.HaveExtraCopies(digests);
  }
  ReleaseHandle AddCheckpointReference(std::vector<Digest> digests) override {
    return blobs_.AddCheckpointReference(std::move(digests));
  }

 private:
  BlobDirectory& blobs_;
  const Membership& membership_;
};

}  // namespace dsgd
