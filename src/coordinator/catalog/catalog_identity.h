// The record that tells one catalog from another, and from its own state before it lost writes.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/event_loop.h"
#include "meta/meta_store.h"

namespace dsgd {

inline constexpr const char* kCatalogIdentityKey = "catalog/identity";

struct CatalogIdentity {
  // Returns the default values if `snapshot` has no record.
  static CatalogIdentity Read(const KeyValueMap& snapshot);
  MetaWrite Encode() const;

  std::string id;
  // The Unix time at which the catalog was last found to have lost writes, or 0. New version
  // numbers, job ids and transfer ids are higher, so that none of the lost ones is used again.
  uint64_t rollback_time_ms = 0;
  uint64_t term_offset = 0;  // Likewise for terms.
  // New version numbers are higher. It is at least `rollback_time_ms`, and also advances at a
  // forced recovery that has probably lost nothing, after which jobs continue.
  uint64_t version_floor = 0;
};

// The error of a job or transfer that was unfinished at a rollback. Running it again could put its
// model on top of newer ones.
inline constexpr const char* kLostOutcomeError =
    "the catalog has lost writes, so this request may have ended and been followed by newer ones; "
    "submit it again with a new request id if it is still needed";

// Returns the id of a catalog that a release before 0.5.0 has written. It is derived, so that every
// node and every backup arrives at the same one.
std::string GetLegacyCatalogId(const std::string& cluster_id);

// Returns the write that makes the next leader record a rollback, whose time and term are higher
// than `rollback_time_ms` and `term`.
MetaWrite EncodePendingRollback(uint64_t rollback_time_ms, uint64_t term);

struct CatalogStart {
  std::string cluster_id;
  std::string node_catalog_id;  // In the leader's own data directory; empty if it has none.
  uint64_t store_term = 0;
  uint64_t time_ms = 0;
};

// Whether `snapshot` has a catalog. One of a release before 0.5.0 has records but no identity.
bool HasCatalog(const KeyValueMap& snapshot);

// Gives the catalog in `snapshot` an identity if it has none, and records a pending rollback.
// It also rewrites an identity of an earlier format. A leader reads that record first, so one of an
// earlier release then refuses the catalog before it deletes blobs whose records it does not know.
// Returns the writes that a leader commits before it starts its coordinator. Throws kConflict if
// that would be a new catalog although this node has been part of one.
std::vector<MetaWrite> UpdateCatalogIdentity(KeyValueMap& snapshot, const CatalogStart& start);

// Adds CatalogIdentity::term_offset to the term of `store`, which goes back with etcd's data. Its
// destruction drops the pending callbacks, as the end of the term does.
class TermOffsetStore final : public MetaStore {
 public:
  TermOffsetStore(MetaStore& store, uint64_t term_offset)
      : store_(store), term_offset_(term_offset) {}

  uint64_t GetTerm() const override { return term_offset_ + store_.GetTerm(); }
  void Commit(std::vector<MetaWrite> writes, std::function<void()> on_committed) override {
    store_.Commit(std::move(writes), scope_.Bind([on_committed = std::move(on_committed)] {
      if (on_committed) on_committed();
    }));
  }
  void ReadPrefix(std::string prefix, std::function<void(KeyValueMap)> on_read) override {
    store_.ReadPrefix(std::move(prefix), scope_.Bind(std::move(on_read)));
  }
  void Resign() override { store_.Resign(); }

 private:
  MetaStore& store_;
  const uint64_t term_offset_;
  CallbackScope scope_;
};

}  // namespace dsgd
