#pragma once

#include <deque>
#include <memory>
#include <string>

#include "net/tcp/connection.h"
#include "net/tcp/frame_encoder.h"
#include "net/tcp/transport_context.h"

namespace dsgd {

// The sending end of one session. It connects while it has packets, and when acknowledgements stop
// it tries a new connection beside the current one, which may only be slow.
class OutboundStream : public std::enable_shared_from_this<OutboundStream> {
 public:
  OutboundStream(TransportContext& context, Address peer, Channel channel);
  ~OutboundStream() { Close(); }

  void Send(Packet packet, std::function<void()> on_delivered);
  // Closes all connections. No callback runs afterwards.
  void Close();
  // Called on each tick of the clock.
  void CheckProgress();

  bool IsConnected() const { return connection_ != nullptr; }
  bool IsRefused() const { return is_refused_; }
  bool HasOutstandingPackets() const { return !encoder_.IsEmpty(); }
  // Returns the time since the last acknowledged byte, or since the queue last became non-empty.
  Duration GetProgressAge() const { return context_.clock.GetTime() - last_progress_; }
  bool IsIdle() const {
    return !HasOutstandingPackets() && GetProgressAge() > context_.GetIdleTimeout(channel_);
  }

 private:
  using ConnectionPointer = std::shared_ptr<Connection>;

  bool ShouldDial(Duration now);
  void Dial();
  void Connect(const ConnectionPointer& connection, const asio::ip::tcp::endpoint& endpoint);
  void StartHandshake(const ConnectionPointer& connection);
  void SendHello();
  bool ReadResumeOffset();
  bool ReadAcknowledgement();
  void Acknowledge(uint64_t offset);
  bool WriteFrames();
  void HandleFailure(Connection& connection, const Error& error);
  void CloseDials();

  TransportContext& context_;
  const Address peer_;
  const Channel channel_;
  const uint64_t session_;
  FrameEncoder encoder_;
  uint64_t acknowledged_offset_ = 0;
  Duration last_progress_{0};

  // A connection passes through these three stages.
  std::deque<ConnectionPointer> dials_;
  ConnectionPointer candidate_;
  ConnectionPointer connection_;
  std::string candidate_input_;
  std::string connection_input_;

  Duration last_dial_{0};
  uint64_t dial_count_ = 0;  // Since the last progress.
  Duration handshake_timeout_;
  bool is_refused_ = false;  // The result of the last dial that has ended.
};

}  // namespace dsgd
