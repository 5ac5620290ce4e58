#pragma once

#include <map>
#include <memory>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "net/tcp/connection.h"
#include "net/tcp/frame_decoder.h"
#include "net/tcp/transport_context.h"

namespace dsgd {

// Accepts connections, and holds the receiving end of every session.
class Listener {
 public:
  // Binds the listen address, or throws.
  explicit Listener(TransportContext& context);
  ~Listener();

  std::string GetBoundAddress() const;
  size_t GetConnectionCount() const;
  uint64_t GetPartialFrameSize(const Address& sender, Channel channel) const;
  // Called on each tick of the clock.
  void CheckTimeouts();

 private:
  // The latest session of one channel of one sending process. It outlives its connections, so that
  // a frame is delivered once however long a partition lasts.
  struct Session {
    Hello hello;
    FrameDecoder decoder;
    std::shared_ptr<Connection> connection;
    uint64_t acknowledged_offset = 0;
    Duration last_activity{0};
    bool is_acknowledgement_scheduled = false;
  };
  using SessionKey = std::tuple<Address, Channel, uint64_t>;  // The last is the incarnation.

  struct Handshake {
    std::shared_ptr<Connection> connection;
    Duration start_time;
    std::string input;
  };

  void Accept();
  void StartHandshake(asio::ip::tcp::socket socket);
  // Returns the connection's session once its Hello has arrived.
  Session* ReadHello(Connection& connection);
  Session& ResumeSession(const Hello& hello);
  void RetireOtherIncarnations(const Hello& hello);
  bool ReadFrames(Session& session);
  // Both return whether a frame was delivered whose sender waits for the acknowledgement.
  bool Decode(Session& session, size_t byte_count);
  bool CopyAndDecode(Session& session, std::span<const std::byte> bytes);
  void ScheduleAcknowledgement(Session& session);
  void SendDelayedAcknowledgements();
  void LogFailure(const std::string& peer, const Error& error);
  static void SendAcknowledgement(Session& session);
  static void CloseConnection(Session& session);

  TransportContext& context_;
  asio::ip::tcp::acceptor acceptor_;
  bool is_accepting_ = false;
  std::unordered_map<Connection*, Handshake> handshakes_;
  std::map<SessionKey, Session> sessions_;
  std::vector<Session*> delayed_acknowledgements_;
  Buffer read_buffer_;
  Duration next_sweep_time_{0};
  Duration next_log_time_{0};
  CallbackScope scope_;
};

}  // namespace dsgd
