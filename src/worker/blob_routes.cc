#include "worker/blob_routes.h"

#include <memory>
#include <semaphore>

#include "base/release_handle.h"
#include "net/http_server.h"
#include "worker/blob_service.h"

namespace dsgd {
namespace {

// A blob stays in memory until it has been sent, so the number of downloads is limited.
constexpr ptrdiff_t kMaxDownloads = 32;
constexpr std::chrono::seconds kSlotTimeout(5);

using DownloadSlots = std::shared_ptr<std::counting_semaphore<>>;

Digest GetDigestParameter(const HttpRequest& request) {
  try {
    return Digest::ParseHex(request.path_parameters.at("digest"));
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
}

Buffer ReadBlob(BlobService& blobs, const DownloadSlots& slots, const Digest& digest) {
  if (!slots->try_acquire_for(kSlotTimeout)) {
    throw Error(ErrorCode::kUnavailable, "{} downloads are already running", kMaxDownloads);
  }
  const auto slot = MakeReleaseHandle([slots] { slots->release(); });
  Buffer content = blobs.ReadLocalCopy(digest);
  return {MakeReleaseHandle([slot, content] {}), content.mutable_data(), content.size()};
}

}  // namespace

void RegisterBlobRoutes(HttpServer& server, BlobService& blobs) {
  const auto slots = std::make_shared<std::counting_semaphore<>>(kMaxDownloads);
  server.AddRoute("GET", "/v1/blobs/:digest", [&blobs, slots](const HttpRequest& request) {
    return HttpResponse{.content_type = "application/octet-stream",
                        .body = ReadBlob(blobs, slots, GetDigestParameter(request))};
  });
}

}  // namespace dsgd
