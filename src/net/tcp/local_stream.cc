#include "net/tcp/local_stream.h"

#include <cstring>

namespace dsgd {
namespace {

constexpr size_t kAlignment = 64;
constexpr size_t kLocalBytesPerTurn = 1 << 20;

}  // namespace

void LocalStream::Send(Packet packet, std::function<void()> on_delivered) {
  entries_.push_back({std::move(packet), std::move(on_delivered)});
  if (entries_.size() == 1) ScheduleDelivery();
}

void LocalStream::DropPackets() {
  scope_.CancelAll();
  std::exchange(entries_, {});
}

bool LocalStream::AlignAttachments(Entry& entry) {
  size_t budget = kLocalBytesPerTurn;
  std::vector<Buffer>& attachments = entry.packet.attachments;
  for (size_t& index = entry.aligned_attachment_count; index < attachments.size(); ++index) {
    Buffer& source = attachments[index];
    if (source.empty()) source = {};
    if (reinterpret_cast<uintptr_t>(source.data()) % kAlignment == 0) continue;
    if (entry.copy.empty()) entry.copy = Buffer::Allocate(source.size());
    const size_t size = std::min(budget, source.size() - entry.copied_bytes);
    std::memcpy(entry.copy.mutable_data() + entry.copied_bytes, source.data() + entry.copied_bytes,
                size);
    budget -= size;
    entry.copied_bytes += size;
    if (entry.copied_bytes < source.size()) return false;
    source = std::exchange(entry.copy, {});
    entry.copied_bytes = 0;
  }
  return true;
}

void LocalStream::ScheduleDelivery() {
  context_.loop.Post(scope_.Bind([this] { DeliverNext(); }));
}

void LocalStream::DeliverNext() {
  if (!AlignAttachments(entries_.front())) return ScheduleDelivery();
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  if (entry.on_delivered) context_.loop.Post(scope_.Bind(std::move(entry.on_delivered)));
  if (!entries_.empty()) ScheduleDelivery();
  context_.Deliver(context_.options.advertised_address, channel_, std::move(entry.packet));
}

}  // namespace dsgd
