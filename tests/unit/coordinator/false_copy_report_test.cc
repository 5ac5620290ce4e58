// What a process with a worker's key can do to the shards of other workers.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "protocol/blob.pb.h"
#include "protocol/blob_key.h"
#include "unit/coordinator/storage_cluster.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;

// The leader itself orders the deletions, so authenticating its orders would not prevent them.
TEST(FalseCopyReportTest, AReportedCopyThatDoesNotExistReplacesNoOther) {
  StorageCluster cluster(/*worker_count=*/3, /*domain_count=*/1);
  const std::string content = "shard";
  const Digest digest = cluster.Store(content, {"worker-0", "worker-1", "worker-2"});
  cluster.simulator.RunFor(1s);
  const ReleaseHandle reference = cluster.leader->blobs.AddVersionReference({digest}, 1);
  cluster.simulator.RunFor(60s);
  ASSERT_THAT(cluster.ListIntactCopies(digest), testing::SizeIs(3));

  proto::blob::Report report;
  report.set_remaining_copy_count(0);
  proto::blob::Copy& copy = *report.add_added();
  EncodeBlobKey(digest, copy.mutable_key());
  copy.set_size(content.size());
  EncodeBlobKey(digest, report.add_verified());
  for (size_t index = 3; index < 5; ++index) {
    const std::string name = fmt::format("worker-{}", index);
    cluster.AddNode(name, /*domain=*/index);
    CoordinatorLink& link = cluster.processes.at(name).link;
    const auto send_report = [&link, &report] {
      link.Send(Topic::kBlobs, {.header = report.SerializeAsString()});
    };
    link.SetHandler(Topic::kBlobs, {.on_session_started = send_report,
                                    .on_packet = [send_report](const Packet&) { send_report(); }});
  }
  cluster.simulator.RunFor(300s);
  // A known issue: the leader believes every worker.
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(cluster.ListIntactCopies(digest), testing::SizeIs(3)),
                          "whose size 1");
}

}  // namespace
}  // namespace dsgd
