#include "io/sources/s3_http_client.h"

#include <aws/core/http/HttpClientFactory.h>
#include <aws/core/http/HttpResponse.h>
#include <aws/core/http/curl/CurlHttpClient.h>
#include <aws/core/http/standard/StandardHttpRequest.h>
#include <aws/core/utils/xml/XmlSerializer.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <string_view>

#include "base/number_parser.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

namespace aws_http = Aws::Http;
using Aws::Client::CoreErrors;

constexpr const char* kCopySourceHeader = "x-amz-copy-source";
constexpr std::array kTransientStatuses = {408, 429, 500, 502, 503, 504};
constexpr std::array kTransientCodes = {"RequestTimeout", "OperationAborted",
                                        "ConditionalRequestConflict"};

// A read that receives nothing for this long is retried, well before its worker counts as hung. The
// retry has the client's longer timeout, since the server may just be slow.
constexpr std::chrono::seconds kFirstStallTimeout(10);

// A request runs entirely on the thread that makes it.
thread_local bool has_complete_headers = false;
thread_local bool has_short_timeout = false;
thread_local bool has_stalled = false;  // Since the last complete reply.
thread_local std::optional<std::string> copy_target_entity_tag;
thread_local std::map<std::string, std::string>* listed_entity_tags = nullptr;

// The SDK owns libcurl's header callback, so the end of the headers is observed in the trace.
int TraceReplyHeaders(CURL*, curl_infotype type, char* data, size_t size, void*) {
  if (type != CURLINFO_HEADER_IN) return 0;
  const std::string_view line(data, size);
  if (line.starts_with("HTTP/")) has_complete_headers = false;  // It may follow a 100 Continue.
  if (line == "\r\n" || line == "\n") has_complete_headers = true;
  return 0;
}

// Returns the length of the range in "bytes=FIRST-LAST" or "bytes FIRST-LAST/SIZE".
std::optional<int64_t> ParseRangeLength(std::string_view text) {
  text.remove_prefix(std::min(text.size(), std::string_view("bytes=").size()));
  text = text.substr(0, text.find('/'));
  const size_t dash_index = text.find('-');
  int64_t first = 0;
  int64_t last = 0;
  if (dash_index == std::string_view::npos || !ParseWholeText(text.substr(0, dash_index), first) ||
      !ParseWholeText(text.substr(dash_index + 1), last)) {
    return std::nullopt;
  }
  return last - first + 1;
}

// Returns an element that the XML result of `request` always has, "" if that result may have none,
// or null if the result is not XML.
const char* FindRequiredElement(const aws_http::HttpRequest& request) {
  if (request.HasHeader(kCopySourceHeader)) return "ETag";
  const auto parameters = request.GetQueryStringParameters();
  if (parameters.contains("list-type")) return "IsTruncated";
  if (request.GetMethod() != aws_http::HttpMethod::HTTP_POST) return nullptr;
  if (parameters.contains("uploads")) return "UploadId";
  if (parameters.contains("uploadId")) return "ETag";
  return parameters.contains("delete") ? "" : nullptr;
}

void RecordEntityTags(const Aws::Utils::Xml::XmlNode& listing) {
  using Aws::Utils::Xml::DecodeEscapedXmlText;
  for (auto object = listing.FirstChild("Contents"); !object.IsNull();
       object = object.NextNode("Contents")) {
    (*listed_entity_tags)[DecodeEscapedXmlText(object.FirstChild("Key").GetText())] =
        DecodeEscapedXmlText(object.FirstChild("ETag").GetText());
  }
}

// S3 sends the status 200 of a copy or an upload before it has done the work, so only the body
// tells the outcome. S3 asks for a retry after an <Error> there.
bool HasXmlResult(Aws::IOStream& body, std::string_view required_element) {
  const auto document = Aws::Utils::Xml::XmlDocument::CreateFromXmlStream(body);
  body.clear();
  body.seekg(0);
  if (!document.WasParseSuccessful()) return false;
  auto root = document.GetRootElement();
  if (root.IsNull() || root.GetName() == "Error") return false;
  if (listed_entity_tags != nullptr) RecordEntityTags(root);
  if (required_element.empty()) return root.GetName().starts_with("Delete");
  return !root.FirstChild(Aws::String(required_element)).IsNull();
}

// Returns the start of `body`, which may be a read's buffer with only `body_size` valid bytes.
std::string ReadBodyPrefix(Aws::IOStream& body, int64_t body_size) {
  std::string text(std::min<int64_t>(body_size, 200), '\0');
  body.read(text.data(), std::ssize(text));
  body.clear();
  body.seekg(0);
  return text;
}

// Sets a client error in `response` unless it is whole. `body_size` is in bytes.
void VerifyReply(const aws_http::HttpRequest& request, aws_http::HttpResponse& response,
                 int64_t body_size) {
  const auto set_error = [&](const std::string& message,
                             CoreErrors type = CoreErrors::NETWORK_CONNECTION) {
    response.SetClientErrorType(type);
    response.SetClientErrorMessage(message);
  };
  const int status = static_cast<int>(response.GetResponseCode());
  if (!has_complete_headers || status < 200) {
    response.SetResponseCode(aws_http::HttpResponseCode::REQUEST_NOT_MADE);
    return set_error("the connection closed inside the headers of the reply");
  }
  // The SDK ignores the status if the body has an error code, and retries only codes that it knows.
  if (status >= 300) {
    const std::string body = ReadBodyPrefix(response.GetResponseBody(), body_size);
    const auto has_code = [&](const char* code) {
      return body.find(fmt::format("<Code>{}</Code>", code)) != std::string::npos;
    };
    if (std::ranges::count(kTransientStatuses, status) > 0 ||
        std::ranges::any_of(kTransientCodes, has_code)) {
      set_error(fmt::format("the server replied {}: {:?}", status, body));
    }
    return;
  }
  if (const char* element = FindRequiredElement(request);
      element != nullptr && !HasXmlResult(response.GetResponseBody(), element)) {
    return set_error(fmt::format("the reply is not a complete S3 result: {:?}",
                                 ReadBodyPrefix(response.GetResponseBody(), body_size)));
  }
  if (!request.HasHeader("range")) return;
  const Aws::String& range = request.GetHeaderValue("range");
  if (ParseRangeLength(range) == body_size) return;
  if (response.HasHeader("content-range") &&
      ParseRangeLength(response.GetHeader("content-range")) == body_size) {
    return set_error("the object changed while it was read", CoreErrors::VALIDATION);  // No retry.
  }
  set_error(fmt::format("the reply to a read of {} has {} bytes", range, body_size));
}

class VerifyingHttpClient : public aws_http::CurlHttpClient {
 public:
  using CurlHttpClient::CurlHttpClient;

  std::shared_ptr<aws_http::HttpResponse> MakeRequest(
      const std::shared_ptr<aws_http::HttpRequest>& request,
      Aws::Utils::RateLimits::RateLimiterInterface* read_limiter,
      Aws::Utils::RateLimits::RateLimiterInterface* write_limiter) const override {
    if (const auto& tag = copy_target_entity_tag; tag && request->HasHeader(kCopySourceHeader)) {
      request->SetHeaderValue(tag->empty() ? "if-none-match" : "if-match",
                              tag->empty() ? "*" : *tag);
    }
    int64_t body_size = 0;
    // This replaces Arrow's only handler, which looks for an <Error> in the result of an upload.
    // That one would still report the error after the SDK's retry has succeeded.
    request->SetDataReceivedEventHandler([&](const auto*, auto*, int64_t size) {
      body_size += size;
      CountArrowCall();
    });
    has_complete_headers = false;
    has_short_timeout = !has_stalled && (request->GetMethod() == aws_http::HttpMethod::HTTP_GET ||
                                         request->GetMethod() == aws_http::HttpMethod::HTTP_HEAD);
    const auto start_time = std::chrono::steady_clock::now();
    auto response = CurlHttpClient::MakeRequest(request, read_limiter, write_limiter);
    request->SetDataReceivedEventHandler(nullptr);
    const bool is_first_stall = has_short_timeout && response->HasClientError() &&
                                std::chrono::steady_clock::now() - start_time >= kFirstStallTimeout;
    has_stalled = response->HasClientError() && (has_stalled || is_first_stall);
    // A throttled read is not a hung one, and the retry of a stalled one gets the full time.
    if (has_complete_headers || is_first_stall) CountArrowCall();
    if (!response->HasClientError()) VerifyReply(*request, *response, body_size);
    return response;
  }

 protected:
  void OverrideOptionsOnConnectionHandle(CURL* handle) const override {
    curl_easy_setopt(handle, CURLOPT_DEBUGFUNCTION, TraceReplyHeaders);
    curl_easy_setopt(handle, CURLOPT_VERBOSE, 1L);
    if (has_short_timeout)
      curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kFirstStallTimeout.count());
  }
};

class VerifyingHttpClientFactory : public aws_http::HttpClientFactory {
 public:
  std::shared_ptr<aws_http::HttpClient> CreateHttpClient(
      const Aws::Client::ClientConfiguration& configuration) const override {
    return std::make_shared<VerifyingHttpClient>(configuration);
  }

  std::shared_ptr<aws_http::HttpRequest> CreateHttpRequest(
      const Aws::String& uri, aws_http::HttpMethod method,
      const Aws::IOStreamFactory& stream_factory) const override {
    return CreateHttpRequest(aws_http::URI(uri), method, stream_factory);
  }

  std::shared_ptr<aws_http::HttpRequest> CreateHttpRequest(
      const aws_http::URI& uri, aws_http::HttpMethod method,
      const Aws::IOStreamFactory& stream_factory) const override {
    auto request = std::make_shared<aws_http::Standard::StandardHttpRequest>(uri, method);
    request->SetResponseStreamFactory(stream_factory);
    return request;
  }

  void InitStaticState() override { aws_http::CurlHttpClient::InitGlobalState(); }
  void CleanupStaticState() override { aws_http::CurlHttpClient::CleanupGlobalState(); }
};

}  // namespace

void InstallS3HttpClient() {
  aws_http::SetHttpClientFactory(std::make_shared<VerifyingHttpClientFactory>());
  aws_http::InitHttp();
}

ReleaseHandle SetS3CopyPrecondition(std::string entity_tag) {
  copy_target_entity_tag = std::move(entity_tag);
  return MakeReleaseHandle([] { copy_target_entity_tag.reset(); });
}

ReleaseHandle CollectS3EntityTags(std::map<std::string, std::string>& tags_by_key) {
  listed_entity_tags = &tags_by_key;
  return MakeReleaseHandle([] { listed_entity_tags = nullptr; });
}

}  // namespace dsgd
