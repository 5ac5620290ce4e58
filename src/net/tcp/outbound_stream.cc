#include "net/tcp/outbound_stream.h"

#include <spdlog/spdlog.h>

#include <climits>

#include "net/address.h"

namespace dsgd {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;

constexpr size_t kWriteBytes = 1 << 20;

// While the peer's kernel does not answer, a new dial starts at this interval: the kernel's own
// exponential backoff would notice a healed partition only after seconds. Earlier dials stay open,
// so that a long round trip also succeeds.
constexpr Duration kDialInterval = 250ms;
constexpr size_t kMaxConcurrentDials = 4;
constexpr uint64_t kFastDialCount = 4;  // These follow one another on every tick.

// If the kernel answers, the process is paused or overloaded, and more handshakes would not help.
constexpr Duration kMinHandshakeTimeout = 2s;
constexpr Duration kMaxHandshakeTimeout = 8s;

void CloseAndReset(std::shared_ptr<Connection>& connection) {
  if (connection) std::exchange(connection, nullptr)->Close();
}

}  // namespace

OutboundStream::OutboundStream(TransportContext& context, Address peer, Channel channel)
    : context_(context),
      peer_(std::move(peer)),
      channel_(channel),
      session_(++context.last_serial_number),
      handshake_timeout_(kMinHandshakeTimeout) {}

void OutboundStream::Send(Packet packet, std::function<void()> on_delivered) {
  if (encoder_.IsEmpty()) last_progress_ = context_.clock.GetTime();
  encoder_.Append(std::move(packet), std::move(on_delivered));
  if (connection_) {
    connection_->RequestWrite();
  } else if (dial_count_ == 0 && !candidate_) {
    Dial();
  }
}

void OutboundStream::Close() {
  CloseDials();
  CloseAndReset(candidate_);
  CloseAndReset(connection_);
}

void OutboundStream::CloseDials() {
  for (const ConnectionPointer& dial : std::exchange(dials_, {})) dial->Close();
}

void OutboundStream::CheckProgress() {
  if (HasOutstandingPackets() && ShouldDial(context_.clock.GetTime())) Dial();
}

bool OutboundStream::ShouldDial(Duration now) {
  const Duration since_dial = now - last_dial_;
  if (!dials_.empty()) return since_dial >= kDialInterval;
  if (candidate_) {
    if (since_dial < handshake_timeout_) {
      return since_dial >= kDialInterval && candidate_->IsRetransmitting();
    }
    handshake_timeout_ = std::min(2 * handshake_timeout_, kMaxHandshakeTimeout);
    return true;
  }
  if (!connection_) return since_dial >= kDialInterval || dial_count_ < kFastDialCount;
  const Duration progress_age = now - last_progress_;
  return std::min(since_dial, progress_age) >= kDialInterval &&
         (progress_age >= kMinHandshakeTimeout || connection_->IsRetransmitting());
}

void OutboundStream::Dial() {
  last_dial_ = context_.clock.GetTime();
  ++dial_count_;
  if (dials_.size() == kMaxConcurrentDials) {
    dials_.front()->Close();
    dials_.pop_front();
  }
  const auto mapping = context_.options.dial_addresses.find(peer_);
  const auto connection = std::make_shared<Connection>(tcp::socket(context_.loop.GetContext()));
  HostPort target;
  try {
    target =
        HostPort::Parse(mapping != context_.options.dial_addresses.end() ? mapping->second : peer_);
  } catch (const Error& error) {
    return HandleFailure(*connection, error);
  }
  dials_.push_back(connection);
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(target.host, error);
  if (!error) return Connect(connection, {address, target.port});

  const auto resolver = std::make_shared<tcp::resolver>(context_.loop.GetContext());
  resolver->async_resolve(
      target.host, std::to_string(target.port),
      [this, weak_connection = std::weak_ptr(connection), resolver, index = dial_count_ - 1](
          std::error_code error, const tcp::resolver::results_type& results) {
        // Only `dials_` owns the connection, so it outlives neither the dial nor this stream.
        const ConnectionPointer connection = weak_connection.lock();
        if (!connection) return;
        if (error) {
          return HandleFailure(*connection, Error(ErrorCode::kUnavailable, "{}", error.message()));
        }
        Connect(connection,
                *std::next(results.begin(), static_cast<ptrdiff_t>(index % results.size())));
      });
}

void OutboundStream::Connect(const ConnectionPointer& connection, const tcp::endpoint& endpoint) {
  connection->GetSocket().async_connect(
      endpoint, [this, weak_connection = std::weak_ptr(connection)](std::error_code error) {
        const ConnectionPointer connection = weak_connection.lock();
        if (!connection) return;
        is_refused_ = error == asio::error::connection_refused;
        try {
          if (error) throw Error(ErrorCode::kUnavailable, "{}", error.message());
          StartHandshake(connection);
        } catch (...) {
          HandleFailure(*connection, GetCurrentError());
        }
      });
}

void OutboundStream::StartHandshake(const ConnectionPointer& connection) {
  std::erase(dials_, connection);
  CloseDials();
  CloseAndReset(candidate_);
  candidate_ = connection;
  candidate_input_.clear();
  Connection* const raw = connection.get();
  // Child processes must not keep the connection open.
  fcntl(raw->GetSocket().native_handle(), F_SETFD, FD_CLOEXEC);
  raw->Start(context_.tls.get(), /*is_server=*/false,
             {.on_secured = [this] { SendHello(); },
              .on_readable =
                  [this, raw] {
                    return raw == candidate_.get() ? ReadResumeOffset() : ReadAcknowledgement();
                  },
              .on_writable = [this] { return WriteFrames(); },
              .on_failed = [this, raw](const Error& error) { HandleFailure(*raw, error); }});
}

void OutboundStream::SendHello() {
  const Hello hello{
      .sender = context_.options.advertised_address,
      .receiver = peer_,
      .channel = channel_,
      .allows_plaintext = !context_.options.encrypt_loopback && candidate_->IsLoopback(),
      .incarnation = context_.incarnation,
      .session = session_,
      .attempt = ++context_.last_serial_number,
      .start_offset = encoder_.GetStartOffset()};
  candidate_->WriteMessage(hello.Encode());
}

bool OutboundStream::ReadResumeOffset() {
  if (!candidate_->ReadMessage(Acknowledgement::kEncodedBytes, candidate_input_)) return false;
  const Acknowledgement answer = Acknowledgement::Decode(candidate_input_);
  encoder_.Seek(answer.offset);
  CloseDials();
  CloseAndReset(connection_);
  connection_ = std::move(candidate_);
  context_.failed_streams.erase({peer_, channel_});
  connection_input_.clear();
  if (answer.starts_plaintext) connection_->DropTls();
  connection_->RequestWrite();
  // The receiver may have discarded a partial frame.
  acknowledged_offset_ = std::min(acknowledged_offset_, answer.offset);
  Acknowledge(answer.offset);
  return false;
}

bool OutboundStream::ReadAcknowledgement() {
  const auto self = shared_from_this();  // A callback may disconnect this stream.
  constexpr int kMessagesPerTurn = 64;
  for (int count = 0; count < kMessagesPerTurn && connection_; ++count) {
    if (!connection_->ReadMessage(Acknowledgement::kEncodedBytes, connection_input_)) return false;
    const uint64_t offset = Acknowledgement::Decode(connection_input_).offset;
    connection_input_.clear();
    if (offset > encoder_.GetWriteOffset()) {
      throw Error(ErrorCode::kCorruption, "the peer acknowledged offset {}, beyond {}", offset,
                  encoder_.GetWriteOffset());
    }
    Acknowledge(offset);
  }
  return true;
}

void OutboundStream::Acknowledge(uint64_t offset) {
  if (offset <= acknowledged_offset_) return;
  acknowledged_offset_ = offset;
  last_progress_ = context_.clock.GetTime();
  dial_count_ = 0;
  handshake_timeout_ = kMinHandshakeTimeout;
  if (!dials_.empty()) CloseDials();
  const auto self = shared_from_this();  // A callback may disconnect this stream.
  while (connection_) {
    const auto on_delivered = encoder_.PopAcknowledged(offset);
    if (!on_delivered) break;
    if (*on_delivered) [&]() noexcept { (*on_delivered)(); }();
  }
}

bool OutboundStream::WriteFrames() {
  std::array<iovec, IOV_MAX> ranges;
  const size_t size = connection_->Write(encoder_.Gather(ranges, kWriteBytes));
  encoder_.Advance(size);
  context_.sent_byte_counts[static_cast<size_t>(channel_)] += size;
  return encoder_.HasUnwrittenBytes();
}

void OutboundStream::HandleFailure(Connection& connection, const Error& error) {
  connection.Close();
  if (&connection == candidate_.get()) candidate_ = nullptr;
  if (&connection == connection_.get()) connection_ = nullptr;
  std::erase_if(dials_, [&](const ConnectionPointer& dial) { return dial.get() == &connection; });
  if (!HasOutstandingPackets()) return;
  if (context_.failed_streams.emplace(peer_, channel_).second) {
    spdlog::log(
        error.GetCode() == ErrorCode::kUnavailable ? spdlog::level::info : spdlog::level::warn,
        "the connection to {} on channel {} failed, retrying: {}", peer_,
        static_cast<int>(channel_), error.what());
  }
  if (dial_count_ == 0 && !connection_ && !candidate_) Dial();
}

}  // namespace dsgd
