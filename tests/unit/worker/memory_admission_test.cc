#include "worker/transfer/memory_admission.h"

#include <gtest/gtest.h>

#include "base/resident_size.h"
#include "ingest/memory_guard.h"
#include "support/simulation/simulator.h"

namespace dsgd {
namespace {

// The process has room for a task or for an allocation of ingest, but not for both.
class MemoryAdmissionTest : public testing::Test {
 protected:
  static constexpr uint64_t kTaskBytes = 1024 << 20;
  static constexpr uint64_t kAllocationBytes = 128 << 20;

  MemoryAdmissionTest() { SetProcessMemoryLimit(limit_bytes_); }
  ~MemoryAdmissionTest() override { SetProcessMemoryLimit(UINT64_MAX); }

  static uint64_t MeasureUsedBytes() {
    ReleaseFreePages();
    return GetPrivateResidentBytes();
  }

  void RequestTask() {
    admission_.AddRequest({kTaskBytes,
                           [this](MemoryAdmission::Reservation reservation) {
                             reservation_ = std::move(reservation);
                           },
                           [](const Error& error) { ADD_FAILURE() << error.what(); }});
  }

  void AllocateForIngest() {
    AllocateWithinLimit(kAllocationBytes, [this] { return buffer_.data(); });
  }

  std::vector<char> buffer_ = std::vector<char>(kAllocationBytes, 1);
  const uint64_t limit_bytes_ = MeasureUsedBytes() + kTaskBytes + kProcessBaseBytes;
  Simulator simulator_{1};
  SimulatedProcess loop_{simulator_};
  MemoryAdmission admission_{loop_, limit_bytes_};
  MemoryAdmission::Reservation reservation_;
};

TEST_F(MemoryAdmissionTest, IngestCountsTheReservationOfARunningTask) {
  RequestTask();
  ASSERT_TRUE(reservation_);
  EXPECT_THROW(AllocateForIngest(), Error);
  reservation_.reset();
  admission_.AdmitRequests();
  EXPECT_NO_THROW(AllocateForIngest());
}

TEST_F(MemoryAdmissionTest, IngestIgnoresTheReservationOfACancelledTask) {
  RequestTask();
  ASSERT_TRUE(reservation_);
  admission_.CancelRequests();
  EXPECT_NO_THROW(AllocateForIngest());
}

TEST_F(MemoryAdmissionTest, ATaskCountsAnAllocationThatIsNotYetResident) {
  AllocateWithinLimit(kAllocationBytes, [this] {
    RequestTask();
    return buffer_.data();
  });
  EXPECT_FALSE(reservation_);
}

}  // namespace
}  // namespace dsgd
