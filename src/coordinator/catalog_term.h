// The catalog as a whole during one leadership term: it is opened, created, copied or replaced.
// An empty store is never taken for a new cluster (journal/design/catalog-lifecycle.md).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "coordinator/catalog/catalog_backup.h"
#include "coordinator/catalog/catalog_identity.h"
#include "coordinator/coordinator.h"

namespace dsgd {

struct CatalogTermCallbacks {
  // Starts the coordinator, at most once. `store` is valid until `close` or the term's end.
  std::function<void(MetaStore& store, const KeyValueMap& snapshot)> open;
  // Destroys the coordinator, if there is one. `reason` answers the requests that need it.
  std::function<void(const Error& reason)> close;
};

// Runs on the event loop. Destroy it, after the coordinator, when the term ends. Replies are
// linearizable, and have the shapes in docs/http-api.md.
class CatalogTerm {
 public:
  // Opens the catalog if `snapshot` has a complete one. Of `start`, it needs the two ids.
  CatalogTerm(EventLoop& loop, MetaStore& store, KeyValueMap snapshot, CatalogStart start,
              CatalogTermCallbacks callbacks);

  // Changes nothing if a catalog exists.
  void Create(const Coordinator::Reply& reply);

  // Fills `backup` before it replies.
  void BackUp(const std::shared_ptr<CatalogBackup>& backup, const Coordinator::Reply& reply);

  // Replaces the catalog and resigns. The next term continues as after lost writes, so it reuses no
  // number and deletes no shard. A repeated `request_id` changes nothing. Fails with kConflict if
  // the store has another catalog that has been used. If the term ends before the reply, the store
  // has the old catalog, the new one, or one that no term opens until it is restored again.
  void Restore(const std::shared_ptr<const CatalogBackup>& backup, const std::string& request_id,
               const Coordinator::Reply& reply);

 private:
  void Open(KeyValueMap snapshot);
  void Close(const Error& reason);
  void ReplaceRecords(const CatalogBackup& backup, const KeyValueMap& stored_records);
  void ReplyWhenCommitted(const Coordinator::Reply& reply, CoordinatorResult result);

  EventLoop& loop_;
  MetaStore& store_;
  CatalogStart start_;
  const CatalogTermCallbacks callbacks_;
  std::optional<KeyValueMap> empty_snapshot_;  // Set while there is no catalog.
  std::optional<Error> closing_reason_;
  bool is_restoring_ = false;
  std::optional<TermOffsetStore> coordinator_store_;
  CallbackScope scope_;
};

}  // namespace dsgd
