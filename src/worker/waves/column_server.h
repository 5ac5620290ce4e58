// Answers other workers' requests for the rows of this worker's home columns.
#pragma once

#include <cstdint>
#include <list>

#include "worker/waves/wave_context.h"

namespace dsgd {

// A request waits until its segment is lent, and while too many bytes of replies are undelivered.
// Each gets one reply, unless its pass commits or its generation ends first.
class ColumnServer {
 public:
  explicit ColumnServer(const WaveContext& context) : context_(context) {}

  // Forgets all requests and replies, as a new generation requires.
  void Reset();
  void Receive(uint32_t node, const proto::job::PeerMessage& message);

  // Serves the requests for the pass of `segments`, and drops those of the passes before
  // `first_pass`. Throws kCorruption.
  void Poll(uint32_t first_pass, const LentSegments& segments);

 private:
  struct Request {
    uint32_t node = 0;
    proto::job::ColumnRequest content;
    bool is_cancelled = false;
  };

  bool TryServe(Request& request, const LentSegments& segments);
  void SendReply(uint32_t node, uint64_t id, std::vector<Buffer> columns);

  const WaveContext& context_;
  std::list<Request> requests_;
  // Of the replies. One whose rows are being selected counts with its whole columns.
  uint64_t undelivered_bytes_ = 0;
  CallbackScope scope_;
};

}  // namespace dsgd
