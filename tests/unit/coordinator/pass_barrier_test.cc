#include "coordinator/run/pass_barrier.h"

#include <gtest/gtest.h>

namespace dsgd {
namespace {

proto::job::PassReport CreateReport(uint64_t generation, uint32_t pass) {
  proto::job::PassReport report;
  report.set_generation(generation);
  report.set_pass(pass);
  report.add_digests(7);
  report.add_stripes();
  return report;
}

// A leader released pass 2 to one worker and failed. That worker finished the pass, and failed
// before the next leader had its definition, which must then be computed again from pass 1.
TEST(PassBarrierTest, ALaterGenerationMayReportAnEarlierPass) {
  Placement placement;
  for (const char* name : {"failed", "survivor"}) placement.add_nodes()->set_name(name);
  AddFirstOwner(placement, 0);
  placement.set_generation(1);
  PassBarrier barrier;
  barrier.AddReport(placement, "failed", CreateReport(1, 2), {});
  placement.clear_segments();
  AddFirstOwner(placement, 1);
  placement.set_generation(2);
  barrier.AddReport(placement, "survivor", CreateReport(2, 1), {});
  EXPECT_TRUE(barrier.GetOutcome(placement, 1));
}

}  // namespace
}  // namespace dsgd
