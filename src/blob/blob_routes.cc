#include "blob/blob_routes.h"

#include <memory>
#include <semaphore>
#include <set>

#include "base/release_handle.h"
#include "blob/blob_file_reader.h"
#include "blob/blob_service.h"
#include "model/shard_stream.h"
#include "net/http_server.h"

namespace dsgd {
namespace {

// Each download holds a few chunks in memory.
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

IdColumn DecodeIdFilter(const Buffer& body) {
  try {
    return IdColumn::Decode(body);
  } catch (const Error& error) {
    throw Error(ErrorCode::kInvalidArgument, "the body is not an id column: {}", error.what());
  }
}

HttpResponse ServeDownload(
    BlobService& blobs, const DownloadSlots& slots, const HttpRequest& request,
    const std::function<void(BlobFileReader&, const ByteSink&)>& copy_bytes) {
  const Digest digest = GetDigestParameter(request);
  if (!slots->try_acquire_for(kSlotTimeout)) {
    throw Error(ErrorCode::kUnavailable, "{} downloads are already running", kMaxDownloads);
  }
  const auto slot = MakeReleaseHandle([slots] { slots->release(); });
  const auto file = std::make_shared<std::unique_ptr<BlobFileReader>>();  // For both passes.
  return HttpResponse::FromProducer([&blobs, slot, file, digest,
                                     copy_bytes](const ByteSink& write) {
    blobs.ScanLocalCopy(digest, *file, [&](BlobFileReader& reader) { copy_bytes(reader, write); });
  });
}

void CopyWholeBlob(BlobFileReader& reader, const ByteSink& write) {
  for (Buffer chunk; !(chunk = reader.ReadBytes(kFileChunkBytes)).empty();) write(chunk);
}

}  // namespace

void RegisterBlobRoutes(HttpServer& server, BlobService& blobs) {
  const auto slots = std::make_shared<std::counting_semaphore<>>(kMaxDownloads);
  server.AddRoute("GET", "/v1/blobs/:digest", [&blobs, slots](const HttpRequest& request) {
    return ServeDownload(blobs, slots, request, CopyWholeBlob);
  });
  for (const Side side : {Side::kUsers, Side::kItems}) {
    const auto serve_rows = [&blobs, slots, side](const HttpRequest& request) {
      const auto copy_rows = [side, ids = DecodeIdFilter(request.body)](BlobFileReader& reader,
                                                                        const ByteSink& write) {
        SelectRows(std::bind_front(&BlobFileReader::ReadBytes, &reader), side, ids, write);
      };
      return ServeDownload(blobs, slots, request, copy_rows);
    };
    server.AddRoute("POST", fmt::format("/v1/blobs/:digest/{}", GetSideName(side)), serve_rows);
  }
}

}  // namespace dsgd
