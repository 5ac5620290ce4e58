#pragma once

namespace dsgd {

class BlobService;
class HttpServer;

// Serves GET /v1/blobs/DIGEST from this node's disk. `blobs` must outlive the server's threads.
void RegisterBlobRoutes(HttpServer& server, BlobService& blobs);

}  // namespace dsgd
