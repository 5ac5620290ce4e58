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
  std::vector<std::string> group_items;   // Inputs with the columns `group` and `item_id`.
  std::vector<std::string> group_names;   // The users' groups, by GroupIndex.
  const IdList* excluded_list = nullptr;  // Its items are eligible for nobody.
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

  // Passes at least one blob of the table to `consume_blob`, and returns the warnings. The blobs
  // depend only on the set of rows, and on the groups. It reads the input once for each part of the
  // table that fits into `budget_bytes`. Throws as the constructor, or kResourceExhausted if a
  // single bucket exceeds the memory limit of the process.
  static std::vector<std::string> Encode(const EligibilitySpec& spec, uint64_t budget_bytes,
                                         Executor& executor,
                                         const std::function<void(Buffer)>& consume_blob);

 private:
  class Builder;

  // The items of one range of hashes.
  struct Bucket {
    uint64_t EstimateByteCount() const;
    void Clear();

    shuffle::IdTable table;
    GroupFlags flags;  // By index in `table`.
  };

  EligibilityTable();
  void EncodeBuckets(Builder& builder, Executor& executor,
                     const std::function<void(Buffer)>& consume_blob);

  std::vector<Bucket> buckets_;
  std::vector<uint8_t> unlisted_flags_;  // Of an item without a row.
  std::vector<std::string> warnings_;
};

// Returns the result of FindFlags for the distinct `items`, from the blobs of Encode. It holds one
// blob at a time. Throws kCorruption.
GroupFlags FindEncodedFlags(size_t blob_count, const std::function<Buffer(size_t)>& load_blob,
                            const IdColumn& items);

// Returns 16 hexadecimal digits that identify the blobs of Encode.
std::string ComputeEligibilityId(const std::vector<Digest>& blob_digests);

}  // namespace dsgd
