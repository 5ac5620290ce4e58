#include "worker/transfer/memory_admission.h"

#include <utility>

#include "base/resident_size.h"
#include "ingest/memory_guard.h"
#include "protocol/transfer_limits.h"

namespace dsgd {
namespace {

constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(50);
constexpr Duration kAdmissionTimeout = std::chrono::minutes(2);

Error MakeTransferMemoryError(ErrorCode code, uint64_t required_bytes, uint64_t limit_bytes,
                              const char* remedy) {
  return {code,
          "not enough memory: the version's stripes need about {} MiB per worker, but the limit is "
          "{} MiB; add memory, or {}",
          (required_bytes >> 20) + 1, limit_bytes >> 20, remedy};
}

}  // namespace

void MemoryAdmission::AddRequest(Request request) {
  if (!IsWithinProcessLimit(request.byte_count + kProcessBaseBytes)) {
    return request.on_refused(MakeTransferMemoryError(ErrorCode::kInvalidInput, request.byte_count,
                                                      limit_bytes_,
                                                      "train with a larger grid size"));
  }
  requests_.push_back({std::move(request)});
  AdmitRequests();
}

void MemoryAdmission::CancelRequests() {
  requests_.clear();
  reservations_.clear();
  SetReservedTransferBytes(0);
}

uint64_t MemoryAdmission::CountReservedBytes() {
  uint64_t byte_count = 0;
  std::erase_if(reservations_, [&](const auto& entry) {
    const Reservation reservation = entry.lock();
    if (reservation) byte_count += *reservation;
    return !reservation;
  });
  return byte_count;
}

// A running task may count twice, as reserved and as resident, which delays the next one or a job.
void MemoryAdmission::AdmitRequests() {
  const uint64_t reserved_bytes = CountReservedBytes();
  SetReservedTransferBytes(reserved_bytes > kUnmeasuredTransferBytes ? reserved_bytes : 0);
  while (!requests_.empty()) {
    const uint64_t task_bytes = CountReservedBytes() + requests_.front().request.byte_count;
    const uint64_t required_bytes = task_bytes + GetPrivateResidentBytes();
    const bool has_room =
        task_bytes <= kUnmeasuredTransferBytes || TrySetReservedTransferBytes(task_bytes);
    if (!has_room && requests_.front().waited_time < kAdmissionTimeout) return SchedulePoll();
    const Request request = std::move(requests_.front().request);
    requests_.pop_front();
    if (has_room) {
      auto reservation = std::make_shared<const uint64_t>(request.byte_count);
      reservations_.emplace_back(reservation);
      request.on_admitted(std::move(reservation));
    } else {
      request.on_refused(MakeTransferMemoryError(ErrorCode::kResourceExhausted, required_bytes,
                                                 limit_bytes_, "retry while no job is running"));
    }
  }
}

void MemoryAdmission::SchedulePoll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  loop_.PostAfter(kAdmissionPollInterval, scope_.Bind([this] {
    is_poll_scheduled_ = false;
    if (!requests_.empty() && CountReservedBytes() == 0)
      requests_.front().waited_time += kAdmissionPollInterval;
    AdmitRequests();
  }));
}

}  // namespace dsgd
