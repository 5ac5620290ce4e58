#include "worker/store/copy_trimmer.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <optional>

#include "base/proto.h"
#include "ingest/cache/snapshot_trimmer.h"

namespace dsgd {

void CopyTrimmer::ScheduleTrimming(Duration delay) {
  if (!store_.FindExpiredCopy() || std::exchange(is_active_, true)) return;
  loop_.PostAfter(delay, scope_.Bind([this] { LoadNextCopy(); }));
}

void CopyTrimmer::LoadNextCopy() {
  const std::optional<SegmentStore::ExpiredCopy> copy = store_.FindExpiredCopy();
  if (!copy || has_job_()) {
    is_active_ = false;
    return store_.DropExpiredCopies();
  }
  const auto load_copy = [this, copy = *copy](const Buffer& later_header) {
    store_.LoadSnapshot(copy.name, scope_.Bind([=, this](std::vector<Buffer> buffers) {
      store_.DropExpiredCopies(&copy.label);
      if (buffers.empty() || later_header.empty() || has_job_()) return LoadNextCopy();
      TrimCopy(copy, std::move(buffers), later_header);
    }));
  };
  store_.LoadSnapshotHeader(copy->later_name, scope_.Bind(load_copy));
}

void CopyTrimmer::TrimCopy(const SegmentStore::ExpiredCopy& copy, std::vector<Buffer> buffers,
                           const Buffer& later_header) {
  const auto content = std::make_shared<std::vector<Buffer>>(std::move(buffers));
  RunInBackground(
      executor_, loop_,
      [content, later_header, &executor = executor_] {
        std::optional<shuffle::Snapshot> trimmed = shuffle::TrimSnapshot(
            shuffle::Snapshot::Decode(std::exchange(*content, {})),
            ParseProto<shuffle::SnapshotHeader>(later_header.AsText()), executor);
        if (trimmed) *content = std::move(*trimmed).Encode();
      },
      scope_.Bind([this, copy, content](const std::optional<Error>& error) {
        if (error)
          spdlog::warn("cannot trim the cached partitions {}: {}", copy.name, error->what());
        if (!content->empty() && !has_job_()) store_.StoreTrimmedCopy(copy, std::move(*content));
        LoadNextCopy();
      }));
}

}  // namespace dsgd
