#pragma once

#include <deque>

#include "net/tcp/transport_context.h"

namespace dsgd {

// A stream from a node to itself. It copies only the attachments that are not aligned.
class LocalStream {
 public:
  LocalStream(TransportContext& context, Channel channel) : context_(context), channel_(channel) {}

  void Send(Packet packet, std::function<void()> on_delivered);
  void DropPackets();

 private:
  struct Entry {
    Packet packet;
    std::function<void()> on_delivered;
    size_t aligned_attachment_count = 0;
    Buffer copy;  // Of the next attachment, complete up to `copied_bytes`.
    size_t copied_bytes = 0;
  };

  // Copies a bounded number of bytes, and returns whether all attachments are aligned.
  static bool AlignAttachments(Entry& entry);
  void ScheduleDelivery();
  void DeliverNext();

  TransportContext& context_;
  const Channel channel_;
  std::deque<Entry> entries_;
  CallbackScope scope_;
};

}  // namespace dsgd
