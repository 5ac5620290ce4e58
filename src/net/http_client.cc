#include "net/http_client.h"

#include <absl/cleanup/cleanup.h>
#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

namespace dsgd {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kPollMilliseconds = 50;
// A server that has lost power resets the connection only when it gets a packet.
constexpr long kKeepAliveSeconds = 3;
constexpr long kReceiveBufferBytes = 256 << 10;

// Collects a response body in one Buffer, allocated once if the server states the length.
struct BodySink {
  static size_t Append(char* data, size_t /*item_size*/, size_t size, void* argument) {
    auto& sink = *static_cast<BodySink*>(argument);
    try {
      sink.Reserve(sink.size + size);
    } catch (...) {
      sink.error = GetCurrentError();
      return CURL_WRITEFUNC_ERROR;
    }
    std::copy_n(reinterpret_cast<std::byte*>(data), size, sink.buffer.mutable_data() + sink.size);
    sink.size += size;
    sink.last_progress = Clock::now();
    return size;
  }

  void Reserve(size_t required_size) {
    if (required_size <= buffer.size()) return;
    curl_off_t content_length = -1;
    curl_easy_getinfo(handle, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &content_length);
    const size_t estimate = content_length >= 0 ? content_length : 2 * buffer.size();
    Buffer larger = Buffer::Allocate(std::max(required_size, estimate));
    std::copy_n(buffer.data(), size, larger.mutable_data());
    buffer = std::move(larger);
  }

  CURL* handle;
  Buffer buffer;
  size_t size = 0;
  Clock::time_point last_progress = Clock::now();
  std::optional<Error> error;
};

}  // namespace

// One call at a time, with its own cache of connections.
class HttpClient::Session {
 public:
  explicit Session(const HttpClientOptions& options) {
    if (multi_ == nullptr || handle_ == nullptr) throw std::bad_alloc();
    AddHeader("Content-Type: application/json");
    AddHeader("Expect:");
    if (!options.token.empty()) AddHeader("Authorization: Bearer " + options.token);
    curl_easy_setopt(handle_, CURLOPT_HTTPHEADER, headers_.get());
    curl_easy_setopt(handle_, CURLOPT_PROXY, "");
    curl_easy_setopt(handle_, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(handle_, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
    curl_easy_setopt(handle_, CURLOPT_PATH_AS_IS, 1L);
    curl_easy_setopt(handle_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPALIVE, 1L);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPIDLE, kKeepAliveSeconds);
    curl_easy_setopt(handle_, CURLOPT_TCP_KEEPINTVL, kKeepAliveSeconds);
    curl_easy_setopt(handle_, CURLOPT_BUFFERSIZE, kReceiveBufferBytes);
    curl_easy_setopt(handle_, CURLOPT_CONNECTTIMEOUT_MS, long{options.connect_timeout.count()});
    curl_easy_setopt(handle_, CURLOPT_ERRORBUFFER, error_text_.data());
    curl_easy_setopt(handle_, CURLOPT_WRITEFUNCTION, &BodySink::Append);
    curl_easy_setopt(handle_, CURLOPT_CAINFO, nullptr);
    curl_easy_setopt(handle_, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(handle_, CURLOPT_SSL_VERIFYHOST, options.verifies_host ? 2L : 0L);
    SetBlob(CURLOPT_CAINFO_BLOB, options.tls.ca_pem);
    SetBlob(CURLOPT_SSLCERT_BLOB, options.tls.identity.certificate_pem);
    SetBlob(CURLOPT_SSLKEY_BLOB, options.tls.identity.private_key_pem);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, 16L);
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() {
    curl_easy_cleanup(handle_);
    curl_multi_cleanup(multi_);
  }

  HttpResponse Send(const HttpCall& call) {
    BodySink sink{.handle = handle_};
    Prepare(call, sink);
    curl_multi_add_handle(multi_, handle_);
    const CURLcode result = Perform(call, sink);
    curl_multi_remove_handle(multi_, handle_);
    if (sink.error) throw Error(*sink.error);
    if (result != CURLE_OK) {
      throw Error(result == CURLE_PEER_FAILED_VERIFICATION ? ErrorCode::kPermissionDenied
                                                           : ErrorCode::kUnavailable,
                  "{} {}: {}", call.method, call.url,
                  error_text_[0] != '\0' ? error_text_.data() : curl_easy_strerror(result));
    }
    long status = 0;
    const char* content_type = nullptr;
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
    curl_easy_getinfo(handle_, CURLINFO_CONTENT_TYPE, &content_type);
    return {static_cast<int>(status), content_type != nullptr ? content_type : "",
            sink.buffer.Slice(0, sink.size)};
  }

 private:
  void AddHeader(const std::string& line) {
    headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
  }

  void SetBlob(CURLoption option, std::string pem) {
    curl_blob blob{pem.data(), pem.size(), CURL_BLOB_COPY};
    if (!pem.empty()) curl_easy_setopt(handle_, option, &blob);
  }

  void Prepare(const HttpCall& call, BodySink& sink) {
    error_text_[0] = '\0';
    curl_easy_setopt(handle_, CURLOPT_URL, call.url.c_str());
    curl_easy_setopt(handle_, CURLOPT_TIMEOUT_MS, long{call.timeout.count()});
    curl_easy_setopt(handle_, CURLOPT_WRITEDATA, &sink);
    curl_easy_setopt(handle_, CURLOPT_CUSTOMREQUEST, call.method.c_str());
    if (call.method == "GET") {
      curl_easy_setopt(handle_, CURLOPT_HTTPGET, 1L);
    } else {
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t(call.body.size()));
      curl_easy_setopt(handle_, CURLOPT_POSTFIELDS, call.body.data());
    }
  }

  CURLcode Perform(const HttpCall& call, const BodySink& sink) {
    while (true) {
      int count = 0;
      if (curl_multi_perform(multi_, &count) != CURLM_OK) return CURLE_FAILED_INIT;
      if (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
        return message->data.result;
      }
      if (call.is_cancelled && call.is_cancelled()) return CURLE_ABORTED_BY_CALLBACK;
      if (call.stall_timeout.count() > 0 &&
          Clock::now() - sink.last_progress > call.stall_timeout) {
        return CURLE_OPERATION_TIMEDOUT;
      }
      curl_multi_poll(multi_, nullptr, 0, kPollMilliseconds, nullptr);
    }
  }

  CURLM* multi_ = curl_multi_init();
  CURL* handle_ = curl_easy_init();
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers_{nullptr, curl_slist_free_all};
  std::array<char, CURL_ERROR_SIZE> error_text_{};
};

HttpClient::HttpClient(HttpClientOptions options) : options_(std::move(options)) {
  static const CURLcode kInitialization = curl_global_init(CURL_GLOBAL_DEFAULT);
  DSGD_CHECK(kInitialization == CURLE_OK);
}

HttpClient::~HttpClient() = default;

std::unique_ptr<HttpClient::Session> HttpClient::AcquireSession() {
  const std::lock_guard lock(mutex_);
  if (idle_sessions_.empty()) return std::make_unique<Session>(options_);
  std::unique_ptr<Session> session = std::move(idle_sessions_.back());
  idle_sessions_.pop_back();
  return session;
}

HttpResponse HttpClient::Send(const HttpCall& call) {
  std::unique_ptr<Session> session = AcquireSession();
  // After a failure, the session's connections to other servers remain usable.
  const absl::Cleanup release_session = [&] {
    const std::lock_guard lock(mutex_);
    idle_sessions_.push_back(std::move(session));
  };
  return session->Send(call);
}

}  // namespace dsgd
