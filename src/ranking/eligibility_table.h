// The items that each group's users may be recommended, from --group-items and --exclude-file
// (journal/design/group-items.md).
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/executor.h"
#include "ingest/shuffle/id_table.h"
#include "io/input_source.h"
#include "model/dataset.h"
#include "ranking/group_flags.h"

namespace dsgd {

// For a query or a table with --group-items in which a ranking is empty.
inline constexpr const char* kNoEligibleItemWarning =
    "a user gets no recommendation, because the items of its group in --group-items are unknown to "
    "the model or excluded; check the column item_id";

struct EligibilitySpec {
  std::vector<std::string> group_items;  // Inputs with the columns `group` and `item_id`.
  std::vector<std::string> group_names;  // The users' groups, by GroupIndex.
  IdColumn excluded_ids;                 // They are eligible for nobody.
  DatasetSummary dataset;  // The model's. Its item ids decide whether the CSV field 7.0 is 7.
  AllowedRoots roots;
  std::function<void()> report_progress = [] {};  // Thread-safe. It may throw.
};

// Throws unless `group_items` exist and have the two columns.
void CheckGroupItems(const std::vector<std::string>& group_items, const AllowedRoots& roots);

// Its memory follows the distinct items of the input, not the rows. Immutable and thread-safe.
class EligibilityTable {
 public:
  // Throws kInvalidInput if the input is malformed, has none of spec.group_names, or has one of
  // them only in another spelling.
  EligibilityTable(const EligibilitySpec& spec, Executor& executor);

  // Returns a row of GroupFlags.
  std::span<const uint8_t> FindFlags(IdView item) const;
  GroupFlags FindFlags(const IdColumn& items) const;
  const std::vector<std::string>& GetWarnings() const { return warnings_; }

  // Returns at least one blob. The blobs depend only on the set of rows, and on the groups.
  std::vector<Buffer> Encode(Executor& executor) const;

 private:
  class Builder;

  // The items of one range of hashes.
  struct Bucket {
    shuffle::IdTable table;
    GroupFlags flags;  // By index in `table`.
  };

  std::vector<Bucket> buckets_;
  std::vector<uint8_t> unlisted_flags_;  // Of an item without a row.
  std::vector<std::string> warnings_;
};

// Returns the result of FindFlags for the distinct `items`, from the blobs of Encode. It holds one
// blob at a time. Throws kCorruption.
GroupFlags FindEncodedFlags(size_t blob_count, const std::function<Buffer(size_t)>& load_blob,
                            const IdColumn& items);

// Returns a digest of the blobs of Encode, in 16 hexadecimal digits.
std::string ComputeEligibilityId(const std::vector<Buffer>& blobs);

}  // namespace dsgd
