// The entries of "Known issues" in README.md. Each test expects its violation, so it fails once the
// bug is fixed.
#include <gtest/gtest.h>

#include "simulation/memory_limits.h"

namespace dsgd {
namespace {

// journal/bugs/memory/no-memory-for-repairs.md
TEST(KnownIssue, TheFirstJobOfAModelKeepsNoSparesForRepairs) {
  EXPECT_EQ(CountAttemptsAfterThreeFailures(FindLimitOfThreeReplicas(), /*job_index=*/0), 2);
}

}  // namespace
}  // namespace dsgd
