// A node's part in blob storage: it stores shards, reports them to the coordinator, and copies and
// deletes them on the coordinator's orders. A blob is named by the digest of its content.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "base/executor.h"
#include "base/hash.h"
#include "base/release_handle.h"
#include "net/network.h"
#include "protocol/coordinator_link.h"

namespace dsgd {

class BlobFileReader;
class Disk;

// Every node has one, meta nodes too. It runs on the event loop, with disk work on `disk_executor`.
// A full or stalled disk is reported with CoordinatorLink::SetFault until it recovers.
// `disk` holds nothing but blobs. About four executor threads keep an SSD busy.
class BlobService {
 public:
  BlobService(EventLoop& loop, Network& network, CoordinatorLink& link, Disk& disk,
              Executor& disk_executor);
  ~BlobService();

  // Writes `content` in the background and reports it to the coordinator once it is fsynced.
  // It calls `on_written`, if not empty, then or once the coordinator has cancelled the write.
  void Store(const Digest& digest, Buffer content, std::function<void()> on_written = {});

  // Reads a verified copy from this node or any other, retrying until it succeeds or the returned
  // handle is released. It asks the coordinator where the copies are. With `executor`, which then
  // verifies a peer's copy, it also succeeds while the disk executor's threads hang. That is how a
  // job fetches. It reads each blob once, so a local copy then bypasses the page cache.
  [[nodiscard]] ReleaseHandle Fetch(const Digest& digest, std::function<void(Buffer)> on_fetched,
                                    Executor* executor = nullptr);

  // Lets `scan` read this node's copy, and then verifies it. It blocks, and may be called from any
  // thread. Throws kNotFound if there is no intact copy or `scan` throws; damage is reported.
  void ScanLocalCopy(const Digest& digest, const std::function<void(BlobFileReader&)>& scan);
  // Opens `file` if it is null. Calls that share it read the same file, even after its removal.
  void ScanLocalCopy(const Digest& digest, std::unique_ptr<BlobFileReader>& file,
                     const std::function<void(BlobFileReader&)>& scan);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace dsgd
