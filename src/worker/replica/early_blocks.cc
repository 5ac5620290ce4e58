#include "worker/replica/early_blocks.h"

#include <utility>

#include "base/resident_size.h"
#include "ingest/memory_guard.h"

namespace dsgd {
namespace {

// Per receiver. The packets of ingest wait behind them.
constexpr size_t kMaxUndeliveredPartCount = 2;

}  // namespace

void EarlyBlockSender::SendBuffer(uint32_t receiver, uint64_t key, const Buffer& buffer) {
  if (is_stopped_ || buffer.empty()) return;
  buffers_[key] = buffer;
  const auto source = std::make_shared<PartedBuffers>(std::vector{buffer});
  for (uint32_t index = 0; index < source->GetPartCount(); ++index)
    queues_[receiver].parts.push_back({key, source, index});
  SendParts(receiver);
}

void EarlyBlockSender::Stop() {
  is_stopped_ = true;
  scope_.CancelAll();
  queues_.clear();
}

std::map<uint32_t, uint64_t> EarlyBlockSender::FindKeys(const std::vector<Buffer>& buffers) const {
  std::map<std::pair<const std::byte*, size_t>, uint64_t> keys_by_memory;
  for (const auto& [key, buffer] : buffers_) keys_by_memory[{buffer.data(), buffer.size()}] = key;
  std::map<uint32_t, uint64_t> keys;
  for (uint32_t index = 0; index < buffers.size(); ++index) {
    const auto entry = keys_by_memory.find({buffers[index].data(), buffers[index].size()});
    if (entry != keys_by_memory.end()) keys[index] = entry->second;
  }
  return keys;
}

void EarlyBlockSender::SendParts(uint32_t receiver) {
  Queue& queue = queues_[receiver];
  for (; !queue.parts.empty() && queue.undelivered_count < kMaxUndeliveredPartCount;
       queue.parts.pop_front()) {
    ++queue.undelivered_count;
    const auto batch = std::make_shared<PeerBatch>();
    batch->message.set_early_buffer_key(queue.parts.front().key);
    const auto on_delivered = scope_.Bind([this, receiver] {
      --queues_[receiver].undelivered_count;
      SendParts(receiver);
    });
    RunInBackground(
        executor_, loop_,
        [part = queue.parts.front(), batch] {
          WriteRatingsPart(part.source->EncodePart(part.index), *batch);
        },
        scope_.Bind([this, receiver, batch, on_delivered](const std::optional<Error>& error) {
          if (!error) send_(receiver, std::move(*batch), on_delivered);
        }));
  }
}

EarlyBlockReceiver::EarlyBlockReceiver(EventLoop& loop, Executor& executor)
    : loop_(loop), executor_(executor) {
  const auto release = scope_.Bind([this] {
    lacks_memory_ = true;
    entries_.clear();
  });
  pressure_handler_ = AddMemoryPressureHandler([&loop, release] { loop.Post(release); });
}

void EarlyBlockReceiver::Receive(const PeerBatch& batch) {
  const uint64_t key = batch.message.early_buffer_key();
  const RatingsPart part = ReadRatingsPart(batch);
  if (!entries_.contains(key)) {
    lacks_memory_ = lacks_memory_ || !IsWithinProcessLimit(GetPrivateResidentBytes() / 3 * 4);
    if (lacks_memory_ || part.buffer_sizes.size() != 1) return;
    entries_[key].target = std::make_shared<PartedBuffers>(part.buffer_sizes);
  }
  RunInBackground(
      executor_, loop_, [target = entries_[key].target, part] { target->DecodePart(part); },
      scope_.Bind([this, key](const std::optional<Error>& error) {
        if (!error && entries_.contains(key)) ++entries_[key].decoded_count;
      }));
}

Buffer EarlyBlockReceiver::TakeBuffer(uint64_t key) {
  const auto entry = entries_.extract(key);
  const bool is_complete =
      entry && entry.mapped().decoded_count == entry.mapped().target->GetPartCount();
  return is_complete ? entry.mapped().target->GetBuffers().front() : Buffer();
}

uint64_t EarlyBlockReceiver::CountBytes() const {
  uint64_t byte_count = 0;
  for (const auto& [key, entry] : entries_) byte_count += entry.target->GetSizes().front();
  return byte_count;
}

}  // namespace dsgd
