#include "worker/blob_routes.h"

#include "net/http_server.h"
#include "worker/blob_service.h"

namespace dsgd {

void RegisterBlobRoutes(HttpServer& server, BlobService& blobs) {
  server.AddRoute("GET", "/v1/blobs/:digest", [&blobs](const HttpRequest& request) {
    Digest digest;
    try {
      digest = Digest::ParseHex(request.path_parameters.at("digest"));
    } catch (const Error& error) {
      throw Error(ErrorCode::kInvalidArgument, "{}", error.what());
    }
    return HttpResponse{.content_type = "application/octet-stream",
                        .body = blobs.ReadLocalCopy(digest)};
  });
}

}  // namespace dsgd
