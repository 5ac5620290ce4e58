#pragma once

#include "base/thread_pool.h"
#include "blob/blob_service.h"
#include "net/asio_event_loop.h"
#include "net/http_server.h"
#include "net/striped_network.h"
#include "net/tcp_network.h"
#include "node/catalog_file.h"
#include "node/file_lock.h"
#include "node/node_config.h"
#include "protocol/coordinator_link.h"
#include "storage/cache_evicting_disk.h"
#include "storage/reserving_disk.h"

namespace dsgd {

// The services that both roles have. A process has one, and it lasts until the process exits.
struct NodeRuntime {
  // Locks the data directory and binds both ports, or throws.
  explicit NodeRuntime(const NodeConfig& config);

  // Starts the HTTP server and runs the event loop on the calling thread.
  [[noreturn]] void Serve();

  ReservingDisk blob_files;
  ReservingDisk segment_files;
  CacheEvictingDisk blob_disk{blob_files, segment_files};
  FileLock data_directory_lock;
  const TlsCredentials credentials;
  const NodeIdentity identity;
  AsioEventLoop loop;
  TcpNetwork connections;
  StripedNetwork network;
  ThreadPool compute_pool;
  ThreadPool disk_pool;
  PosixDisk data_files;
  CatalogFile catalog;
  CoordinatorLink link;
  BlobService blobs;
  HttpServer http_server;
};

}  // namespace dsgd
