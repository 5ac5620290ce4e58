#pragma once

#include <sys/uio.h>

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/error.h"
#include "net/credentials.h"
#include "net/openssl.h"

namespace dsgd {

// Returns a TLS 1.3 context, for either side, that requires a certificate of the cluster's
// authority.
OpenSslPointer<SSL_CTX> MakeTlsContext(const TlsCredentials& credentials);

// A non-blocking TCP socket with TLS. OpenSSL is driven directly, so that one system call carries
// many records and an idle connection holds no buffer.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // None runs after Close(). If one throws, the connection closes and calls on_failed.
  struct Handlers {
    std::function<void()> on_secured;  // The TLS handshake has ended. Optional.
    // Both do a bounded amount of work, and return whether they should be called again without
    // waiting, after the loop has served others.
    std::function<bool()> on_readable;
    std::function<bool()> on_writable;  // Called after RequestWrite().
    std::function<void(const Error&)> on_failed;
  };

  explicit Connection(asio::ip::tcp::socket socket) : socket_(std::move(socket)) {}

  asio::ip::tcp::socket& GetSocket() { return socket_; }

  // Starts the TLS handshake on the connected socket. No handler runs inside the call.
  void Start(SSL_CTX* context, bool is_server, Handlers handlers);
  // Both ends must call it at the same position, with no TLS record in flight towards the caller.
  void DropTls() { tls_.reset(); }
  void Close();

  // Returns 0 if no byte is available. Throws at the end of the stream.
  size_t Read(std::span<std::byte> target);
  // Appends to `message` until it has `size` bytes, and returns whether it does.
  bool ReadMessage(size_t size, std::string& message);

  void RequestWrite();
  // Returns the number of bytes accepted. Call it only from on_writable.
  size_t Write(std::span<const iovec> ranges);
  // Sends or buffers a short message.
  void WriteMessage(std::string_view message);

  bool IsClosed() const { return !socket_.is_open(); }
  bool IsLoopback() const;
  // Call it between the handshake and DropTls.
  bool IsPeerWorker() const {
    return HasHostName(SSL_get0_peer_certificate(tls_.get()), kWorkerRoleHost);
  }
  // Whether the peer's kernel has stopped acknowledging, as in a partition but not in a pause.
  bool IsRetransmitting();

 private:
  // Returns a completion handler that runs `step` unless the connection has closed.
  auto Guard(void (Connection::*step)());
  void HandleReadable();
  void HandleWritable();
  void WaitUntilWritable();
  bool ContinueHandshake();
  // Returns if the TLS call that gave `result` only lacks input, and throws otherwise.
  void CheckTlsResult(int result);
  size_t Encrypt(std::span<const iovec> ranges);
  void FlushCiphertext();
  void SendOrBuffer(std::string_view bytes);
  size_t Send(std::span<const iovec> ranges);

  asio::ip::tcp::socket socket_;
  OpenSslPointer<SSL> tls_;
  Handlers handlers_;
  std::string backlog_;  // Accepted bytes; the socket has taken those before `backlog_offset_`.
  size_t backlog_offset_ = 0;
  bool is_secured_ = false;
  bool is_drained_ = false;  // The last read was short, so the next one would block.
  bool is_write_requested_ = false;
  bool is_write_scheduled_ = false;
};

}  // namespace dsgd
