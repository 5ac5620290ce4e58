#include "net/tcp/connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>

#include <asio/post.hpp>
#include <utility>

namespace dsgd {
namespace {

constexpr size_t kTlsRecordBytes = 16 << 10;
constexpr size_t kTlsReadAheadBytes = 64 << 10;

// The records that the current TLS call has produced. It is empty between calls on a Connection.
thread_local std::string ciphertext;

const BIO_METHOD* GetCiphertextSink() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ciphertext");
    BIO_meth_set_write(method, [](BIO*, const char* data, int size) {
      ciphertext.append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return long{command == BIO_CTRL_FLUSH}; });
    return method;
  }();
  return kMethod;
}

iovec ToRange(std::string_view bytes) { return {const_cast<char*>(bytes.data()), bytes.size()}; }

}  // namespace

OpenSslPointer<SSL_CTX> MakeTlsContext(const TlsCredentials& credentials) {
  OpenSslPointer<SSL_CTX> result(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = result.get();
  const CertifiedKey& identity = credentials.identity;
  CheckOpenSsl(
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
          SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
          X509_STORE_add_cert(SSL_CTX_get_cert_store(context),
                              ParseCertificate(credentials.ca_pem).get()) == 1 &&
          SSL_CTX_use_certificate(context, ParseCertificate(identity.certificate_pem).get()) == 1 &&
          SSL_CTX_use_PrivateKey(context, ParsePrivateKey(identity.private_key_pem).get()) == 1,
      "load the node's TLS credentials");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  // Frames carry their own length, so truncation is harmless.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kTlsReadAheadBytes);
  return result;
}

auto Connection::Guard(void (Connection::*step)()) {
  return [self = shared_from_this(), step](std::error_code = {}) {
    if (self->IsClosed()) return;
    try {
      ((*self).*step)();
    } catch (...) {
      if (self->IsClosed()) return;
      self->Close();
      self->handlers_.on_failed(GetCurrentError());
    }
  };
}

void Connection::Start(SSL_CTX* context, bool is_server, Handlers handlers) {
  handlers_ = std::move(handlers);
  socket_.non_blocking(true);
  socket_.set_option(asio::ip::tcp::no_delay(true));
  tls_.reset(SSL_new(context));
  CheckOpenSsl(tls_ != nullptr, "create a TLS connection");
  BIO* sink = BIO_new(GetCiphertextSink());
  SSL_set_bio(tls_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE), sink);
  (is_server ? SSL_set_accept_state : SSL_set_connect_state)(tls_.get());
  asio::post(socket_.get_executor(), Guard(&Connection::HandleReadable));
}

void Connection::Close() {
  if (IsClosed()) return;
  // A reset discards what is queued, which the next connection resends anyway. It also lets a
  // paused peer skip the handshake of an abandoned attempt.
  const linger reset{1, 0};
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
  std::error_code ignored;
  std::ignore = socket_.close(ignored);
}

void Connection::HandleReadable() {
  is_drained_ = false;
  const bool has_more = (is_secured_ || ContinueHandshake()) && handlers_.on_readable();
  if (IsClosed()) return;
  if (has_more) {
    asio::post(socket_.get_executor(), Guard(&Connection::HandleReadable));
  } else {
    socket_.async_wait(asio::socket_base::wait_read, Guard(&Connection::HandleReadable));
  }
}

bool Connection::ContinueHandshake() {
  int socket_error = 0;
  socklen_t size = sizeof(socket_error);
  getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &socket_error, &size);
  if (socket_error != 0) throw Error(ErrorCode::kUnavailable, "the peer reset the connection");
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  CheckTlsResult(result);
  is_secured_ = result == 1;
  if (is_secured_ && handlers_.on_secured) handlers_.on_secured();
  return is_secured_ && !IsClosed();
}

void Connection::CheckTlsResult(int result) {
  const int code = result == 1 ? SSL_ERROR_NONE : SSL_get_error(tls_.get(), result);
  FlushCiphertext();
  if (code == SSL_ERROR_NONE || code == SSL_ERROR_WANT_READ) return;
  if (code == SSL_ERROR_SSL) {
    throw Error(ErrorCode::kPermissionDenied, "TLS failed: {}", TakeOpenSslError());
  }
  throw Error(ErrorCode::kUnavailable, "the peer closed the connection");
}

size_t Connection::Read(std::span<std::byte> target) {
  if (tls_) {
    size_t size = 0;
    ERR_clear_error();
    CheckTlsResult(SSL_read_ex(tls_.get(), target.data(), target.size(), &size));
    return size;
  }
  if (is_drained_) return 0;
  const ssize_t size = recv(socket_.native_handle(), target.data(), target.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR)) {
    throw Error(ErrorCode::kUnavailable, "the peer closed the connection");
  }
  is_drained_ = std::cmp_less(size, target.size());
  return std::max<ssize_t>(size, 0);
}

bool Connection::ReadMessage(size_t size, std::string& message) {
  size_t offset = message.size();
  message.resize(size);
  while (offset < size) {
    const size_t count = Read(std::as_writable_bytes(std::span(message)).subspan(offset));
    if (count == 0) break;
    offset += count;
  }
  message.resize(offset);
  return offset == size;
}

void Connection::RequestWrite() {
  is_write_requested_ = true;
  if (std::exchange(is_write_scheduled_, true)) return;
  asio::post(socket_.get_executor(), Guard(&Connection::HandleWritable));
}

void Connection::WaitUntilWritable() {
  if (std::exchange(is_write_scheduled_, true)) return;
  socket_.async_wait(asio::socket_base::wait_write, Guard(&Connection::HandleWritable));
}

void Connection::HandleWritable() {
  is_write_scheduled_ = false;
  if (!backlog_.empty()) {
    backlog_offset_ +=
        Send(std::array{ToRange(std::string_view(backlog_).substr(backlog_offset_))});
    if (backlog_offset_ < backlog_.size()) return;
    std::string().swap(backlog_);
    backlog_offset_ = 0;
  }
  if (!std::exchange(is_write_requested_, false)) return;
  if (handlers_.on_writable()) RequestWrite();
}

size_t Connection::Write(std::span<const iovec> ranges) {
  return tls_ ? Encrypt(ranges) : Send(ranges);
}

void Connection::WriteMessage(std::string_view message) {
  if (tls_) {
    Encrypt(std::array{ToRange(message)});
  } else {
    SendOrBuffer(message);
  }
}

size_t Connection::Encrypt(std::span<const iovec> ranges) {
  // Short ranges are joined into full records; whole records are encrypted where they are.
  thread_local std::string record;
  record.clear();
  const auto write_records = [this](std::string_view bytes) {
    if (bytes.empty() || SSL_write(tls_.get(), bytes.data(), int(bytes.size())) > 0) return;
    ciphertext.clear();
    CheckOpenSsl(false, "encrypt");
  };
  size_t total = 0;
  for (const iovec& range : ranges) {
    std::string_view bytes(static_cast<const char*>(range.iov_base), range.iov_len);
    total += bytes.size();
    if (!record.empty() && record.size() + bytes.size() >= kTlsRecordBytes) {
      const size_t size = kTlsRecordBytes - record.size();
      write_records(record.append(bytes.substr(0, size)));
      record.clear();
      bytes.remove_prefix(size);
    }
    const size_t whole_size = bytes.size() / kTlsRecordBytes * kTlsRecordBytes;
    write_records(bytes.substr(0, whole_size));
    record.append(bytes.substr(whole_size));
  }
  write_records(record);
  FlushCiphertext();
  return total;
}

void Connection::FlushCiphertext() {
  if (ciphertext.empty()) return;
  try {
    SendOrBuffer(ciphertext);
  } catch (...) {
    ciphertext.clear();
    throw;
  }
  ciphertext.clear();
}

void Connection::SendOrBuffer(std::string_view bytes) {
  if (backlog_.empty()) bytes.remove_prefix(Send(std::array{ToRange(bytes)}));
  backlog_.append(bytes);
}

size_t Connection::Send(std::span<const iovec> ranges) {
  const msghdr message{.msg_iov = const_cast<iovec*>(ranges.data()), .msg_iovlen = ranges.size()};
  const ssize_t size = sendmsg(socket_.native_handle(), &message, MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN && errno != EINTR) {
    throw Error(ErrorCode::kUnavailable, "{}", MakeSystemError("send").what());
  }
  size_t total = 0;
  for (const iovec& range : ranges) total += range.iov_len;
  if (std::cmp_less(size, total)) WaitUntilWritable();
  return std::max<ssize_t>(size, 0);
}

bool Connection::IsLoopback() const {
  std::error_code error;
  const asio::ip::tcp::endpoint peer = socket_.remote_endpoint(error);
  return !error && peer.address().is_loopback();
}

bool Connection::IsRetransmitting() {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_retransmits > 0;
}

}  // namespace dsgd
