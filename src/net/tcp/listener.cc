#include "net/tcp/listener.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "net/address.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

// Shorter pieces are read many at a time through a shared buffer, and then copied.
constexpr size_t kMinDirectReadBytes = 8 << 10;
constexpr size_t kReadBufferBytes = 32 << 10;
constexpr size_t kMaxDirectReadBytes = 1 << 20;
constexpr size_t kBytesPerTurn = 1 << 20;
constexpr Duration kTimePerTurn = 1ms;

constexpr Duration kAcknowledgementDelay = 20ms;
constexpr uint64_t kMaxUnacknowledgedBytes = 4 << 20;

constexpr size_t kMaxHandshakeCount = 4096;
constexpr Duration kHandshakeTimeout = 10s;
// Longer than a connection of an ended process can stay in transit.
constexpr Duration kRetiredSessionLifetime = 10min;

tcp::acceptor Listen(asio::io_context& io_context, const std::string& address) {
  const HostPort local = HostPort::Parse(address);
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(io_context).resolve(local.host, std::to_string(local.port)).begin();
    tcp::acceptor acceptor(io_context, endpoint);
    acceptor.listen(
        kMaxHandshakeCount);  // The default backlog is 128 with older C library headers.
    // Child processes must not keep the port.
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    return acceptor;
  } catch (const std::system_error& error) {
    throw Error(ErrorCode::kIo, "listen on {}: {}", address, error.code().message());
  }
}

std::string FormatEndpoint(const tcp::endpoint& endpoint) {
  return HostPort{endpoint.address().to_string(), endpoint.port()}.ToString();
}

}  // namespace

Listener::Listener(TransportContext& context)
    : context_(context),
      acceptor_(Listen(context.loop.GetContext(), context.options.listen_address)),
      read_buffer_(Buffer::Allocate(kReadBufferBytes)) {
  Accept();
}

Listener::~Listener() {
  for (auto& [connection, handshake] : handshakes_) handshake.connection->Close();
  for (auto& [key, session] : sessions_) CloseConnection(session);
}

std::string Listener::GetBoundAddress() const { return FormatEndpoint(acceptor_.local_endpoint()); }

size_t Listener::GetConnectionCount() const {
  return std::ranges::count_if(
      sessions_, [](const auto& entry) { return entry.second.connection != nullptr; });
}

uint64_t Listener::GetPartialFrameSize(const Address& sender, Channel channel) const {
  const auto end = sessions_.upper_bound({sender, channel, UINT64_MAX});
  for (auto entry = sessions_.lower_bound({sender, channel, 0}); entry != end; ++entry) {
    const Session& session = entry->second;
    if (session.connection) return session.decoder.GetOffset() - session.decoder.GetFrameOffset();
  }
  return 0;
}

void Listener::CheckTimeouts() {
  if (!is_accepting_) Accept();
  const Duration now = context_.clock.GetTime();
  if (now < next_sweep_time_) return;
  next_sweep_time_ = now + 1s;
  std::erase_if(handshakes_, [&](const auto& entry) {
    if (now - entry.second.start_time < kHandshakeTimeout) return false;
    entry.second.connection->Close();
    return true;
  });
  for (auto& [key, session] : sessions_) {
    if (now - session.last_activity < 2 * context_.GetIdleTimeout(session.hello.channel)) continue;
    CloseConnection(session);
    session.decoder.Reset(session.decoder.GetFrameOffset());
  }
}

void Listener::Accept() {
  // After an error or at the limit, the next tick tries again.
  is_accepting_ = handshakes_.size() < kMaxHandshakeCount;
  if (!is_accepting_) return;
  acceptor_.async_accept(scope_.Bind([this](std::error_code error, tcp::socket socket) {
    is_accepting_ = false;
    try {
      if (error) throw Error(ErrorCode::kIo, "accept: {}", error.message());
      StartHandshake(std::move(socket));
      Accept();
    } catch (...) {
      LogFailure("a peer", GetCurrentError());
    }
  }));
}

void Listener::StartHandshake(tcp::socket socket) {
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  std::error_code error;
  const tcp::endpoint peer = socket.remote_endpoint(error);
  if (error) return;  // The peer has abandoned this connection.
  const auto connection = std::make_shared<Connection>(std::move(socket));
  Connection* const raw = connection.get();
  // Valid while the connection is open: a session closes its connection before it is erased.
  const auto session = std::make_shared<Session*>();
  const auto on_readable = [this, raw, session] {
    if (*session != nullptr) return ReadFrames(**session);
    *session = ReadHello(*raw);
    return false;
  };
  const auto on_failed = [this, raw, session, peer](const Error& error) {
    handshakes_.erase(raw);
    if (*session != nullptr) CloseConnection(**session);
    LogFailure(FormatEndpoint(peer), error);
  };
  raw->Start(context_.tls.get(), /*is_server=*/true,
             {.on_readable = on_readable, .on_failed = on_failed});
  handshakes_[raw] = {connection, context_.clock.GetTime()};
}

Listener::Session* Listener::ReadHello(Connection& connection) {
  std::string& input = handshakes_.at(&connection).input;
  if (!connection.ReadMessage(Hello::kEncodedBytes, input)) return nullptr;
  const Hello hello = Hello::Decode(input);
  if (hello.receiver != context_.options.advertised_address) {
    throw Error(ErrorCode::kInvalidArgument, "{:?} dialed {:?}, but this node's address is {:?}",
                hello.sender, hello.receiver, context_.options.advertised_address);
  }
  const std::vector<Address>& meta_addresses = context_.options.meta_addresses;
  const bool claims_meta_role =
      hello.channel == Channel::kSupervisor || std::ranges::count(meta_addresses, hello.sender) > 0;
  if (claims_meta_role && connection.IsPeerWorker()) {
    throw Error(ErrorCode::kPermissionDenied, "{:?} has no meta node's certificate", hello.sender);
  }
  Session& session = ResumeSession(hello);
  const bool starts_plaintext =
      hello.allows_plaintext && !context_.options.encrypt_loopback && connection.IsLoopback();
  connection.WriteMessage(Acknowledgement{session.acknowledged_offset, starts_plaintext}.Encode());
  if (starts_plaintext) connection.DropTls();
  session.connection = connection.shared_from_this();
  handshakes_.erase(&connection);
  return &session;
}

Listener::Session& Listener::ResumeSession(const Hello& hello) {
  Session& session = sessions_[{hello.sender, hello.channel, hello.incarnation}];
  if (hello.attempt <= session.hello.attempt) {
    throw Error(ErrorCode::kUnavailable, "attempt {} is superseded", hello.attempt);
  }
  RetireOtherIncarnations(hello);
  CloseConnection(session);
  if (hello.session != session.hello.session ||
      hello.start_offset > session.decoder.GetFrameOffset()) {
    session.decoder.Reset(hello.start_offset);
  }
  session.hello = hello;
  session.acknowledged_offset = session.decoder.GetOffset();
  session.last_activity = context_.clock.GetTime();
  return session;
}

void Listener::RetireOtherIncarnations(const Hello& hello) {
  auto entry = sessions_.lower_bound({hello.sender, hello.channel, 0});
  const auto end = sessions_.upper_bound({hello.sender, hello.channel, UINT64_MAX});
  while (entry != end) {
    const bool is_other = std::get<uint64_t>(entry->first) != hello.incarnation;
    Session& session = entry->second;
    if (is_other) CloseConnection(session);
    const bool has_expired =
        context_.clock.GetTime() - session.last_activity > kRetiredSessionLifetime;
    entry = is_other && has_expired && !session.is_acknowledgement_scheduled
                ? sessions_.erase(entry)
                : std::next(entry);
  }
}

bool Listener::ReadFrames(Session& session) {
  session.last_activity = context_.clock.GetTime();
  const TimePoint deadline = context_.loop.GetTime() + kTimePerTurn;
  const uint64_t end_offset = session.decoder.GetOffset() + kBytesPerTurn;
  bool is_awaited = false;
  size_t size = 0;
  do {
    const std::span<std::byte> target = session.decoder.GetTarget();
    if (target.size() >= kMinDirectReadBytes) {
      size = session.connection->Read(target.first(std::min(target.size(), kMaxDirectReadBytes)));
      is_awaited |= Decode(session, size);
    } else {
      size = session.connection->Read(read_buffer_.AsMutableSpan<std::byte>());
      is_awaited |= CopyAndDecode(session, {read_buffer_.data(), size});
    }
  } while (size > 0 && session.decoder.GetOffset() < end_offset &&
           context_.loop.GetTime() < deadline);
  const uint64_t unacknowledged = session.decoder.GetOffset() - session.acknowledged_offset;
  if (is_awaited || unacknowledged >= kMaxUnacknowledgedBytes) {
    SendAcknowledgement(session);
  } else if (unacknowledged > 0) {
    ScheduleAcknowledgement(session);
  }
  return size > 0;
}

bool Listener::Decode(Session& session, size_t byte_count) {
  std::optional<DecodedFrame> frame = session.decoder.Advance(byte_count);
  if (!frame) return false;
  context_.Deliver(session.hello.sender, session.hello.channel, std::move(frame->packet));
  return frame->is_awaited;
}

bool Listener::CopyAndDecode(Session& session, std::span<const std::byte> bytes) {
  bool is_awaited = false;
  while (!bytes.empty()) {
    const std::span<std::byte> target = session.decoder.GetTarget();
    const size_t size = std::min(target.size(), bytes.size());
    std::memcpy(target.data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    is_awaited |= Decode(session, size);
  }
  return is_awaited;
}

void Listener::ScheduleAcknowledgement(Session& session) {
  if (std::exchange(session.is_acknowledgement_scheduled, true)) return;
  delayed_acknowledgements_.push_back(&session);
  if (delayed_acknowledgements_.size() > 1) return;
  context_.loop.PostAfter(kAcknowledgementDelay,
                          scope_.Bind([this] { SendDelayedAcknowledgements(); }));
}

void Listener::SendDelayedAcknowledgements() {
  for (Session* session : std::exchange(delayed_acknowledgements_, {})) {
    session->is_acknowledgement_scheduled = false;
    try {
      if (session->connection) SendAcknowledgement(*session);
    } catch (const Error&) {
      CloseConnection(*session);
    }
  }
}

void Listener::SendAcknowledgement(Session& session) {
  const uint64_t offset = session.decoder.GetOffset();
  if (std::exchange(session.acknowledged_offset, offset) == offset) return;
  session.connection->WriteMessage(Acknowledgement{offset}.Encode());
}

void Listener::CloseConnection(Session& session) {
  if (session.connection) std::exchange(session.connection, nullptr)->Close();
}

void Listener::LogFailure(const std::string& peer, const Error& error) {
  // A closed connection is routine, and the rate limit keeps a stranger from filling the log.
  const Duration now = context_.clock.GetTime();
  if (error.GetCode() == ErrorCode::kUnavailable || now < next_log_time_) return;
  next_log_time_ = now + 1s;
  spdlog::warn("closed the connection from {}: {}", peer, error.what());
}

}  // namespace dsgd
