// The users of --exclude-user-file. Their rows count in the facts of a split like any others, and
// their owner drops them, so a longer list does not invalidate the cache of partitions
// (journal/design/excluded-users.md).
#pragma once

#include "ingest/memory_guard.h"
#include "io/excluded_ids.h"
#include "io/input_source.h"

namespace dsgd::shuffle {

class ExcludedUsers : public ExcludedIds {
 public:
  // It blocks while it reads the list. `source` must outlive it. `hash_key` is the job's for users,
  // so the first hash of a Key is the one that selects the user's stripe.
  ExcludedUsers(const InputSource& source, uint64_t hash_key)
      : ExcludedIds([&source] { return source.ReadExcludedUsers(); }, hash_key,
                    AllocateWithinLimit) {}
};

}  // namespace dsgd::shuffle
