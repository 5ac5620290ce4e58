#include "blob/blob_placement.h"

#include <gmock/gmock.h>

namespace dsgd {
namespace {

TEST(BlobPlacement, CopiesInOneDomainGoToDifferentHosts) {
  std::map<std::string, NodeRecord> nodes;
  for (const char* address : {"a:1", "a:2", "b:1", "b:2", "c:1"}) {
    nodes[address] = {.identity = {.name = address, .failure_domain = "rack", .address = address},
                      .is_live = true};
  }
  BlobPlacement placement;
  placement.SetNodes(nodes, {nodes.size()});
  EXPECT_EQ(placement.ChooseTarget({&nodes["a:1"], &nodes["b:1"]}), &nodes["c:1"]);
  EXPECT_THAT(placement.SelectKeepers({&nodes["a:1"], &nodes["a:2"], &nodes["b:1"], &nodes["c:1"]}),
              testing::ElementsAre(&nodes["a:1"], &nodes["b:1"], &nodes["c:1"]));
}

}  // namespace
}  // namespace dsgd
