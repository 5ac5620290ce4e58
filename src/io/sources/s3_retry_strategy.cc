#include "io/sources/s3_retry_strategy.h"

#include <algorithm>
#include <array>
#include <random>

#include "io/sources/file_system.h"

namespace dsgd {
namespace {

constexpr int64_t kMaxRetries = 40;
constexpr int64_t kMaxConnectRetries = 10;
constexpr int64_t kFirstDelayMilliseconds = 100;
constexpr int64_t kMaxDelayMilliseconds = 10'000;

// The SDK gives every libcurl failure one error type, and its code only in the message. These are
// the codes for name resolution, connecting, timeouts, the TLS handshake and certificates.
bool IsConnectFailure(const std::string& message) {
  return std::ranges::any_of(std::array{5, 6, 7, 28, 35, 60, 77}, [&](int code) {
    return message.starts_with("curlCode: " + std::to_string(code) + ",");
  });
}

}  // namespace

bool JitteredRetryStrategy::ShouldRetry(const AWSErrorDetail& error, int64_t retry_count) {
  // The SDK does not know MinIO's SlowDownRead and SlowDownWrite. It also writes an error reply
  // into the buffer of the read, and loses the reply's status if that buffer is too small.
  const bool is_retryable = error.should_retry || error.exception_name.starts_with("SlowDown") ||
                            error.message.starts_with("Failed to flush response stream");
  if (!is_retryable) return false;
  if (!IsConnectFailure(error.message)) CountArrowCall();  // S3 answers, so the read does not hang.
  return retry_count < (IsConnectFailure(error.message) ? kMaxConnectRetries : kMaxRetries);
}

int64_t JitteredRetryStrategy::CalculateDelayBeforeNextRetry(const AWSErrorDetail& /*error*/,
                                                             int64_t retry_count) {
  const int64_t max_delay = std::min(kMaxDelayMilliseconds,
                                     kFirstDelayMilliseconds << std::min<int64_t>(retry_count, 16));
  std::random_device random;
  return std::uniform_int_distribution<int64_t>(max_delay / 2, max_delay)(random);
}

}  // namespace dsgd
