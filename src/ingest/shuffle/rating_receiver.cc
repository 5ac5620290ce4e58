#include "ingest/shuffle/rating_receiver.h"

#include <utility>

namespace dsgd::shuffle {
namespace {

// Small bundles are merged together, up to this size.
constexpr uint64_t kBytesPerMerge = 256 << 10;

}  // namespace

void RatingReceiver::PushBundles(std::vector<Buffer> bundles) {
  const std::lock_guard lock(mutex_);
  for (Buffer& bundle : bundles) {
    queued_bytes_ += bundle.size();
    queue_.push_back(std::move(bundle));
  }
}

bool RatingReceiver::MergeQueuedBundles() {
  if (queued_bytes_ == 0) return false;
  std::vector<Buffer> bundles;
  std::unique_lock lock(mutex_);
  for (uint64_t byte_count = 0; !queue_.empty() && byte_count < kBytesPerMerge;
       queue_.pop_front()) {
    byte_count += queue_.front().size();
    queued_bytes_ -= queue_.front().size();
    bundles.push_back(std::move(queue_.front()));
  }
  lock.unlock();
  store_.AddBundles(std::move(bundles), grid_size_);
  return true;
}

}  // namespace dsgd::shuffle
