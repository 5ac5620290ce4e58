// The compact form of a run whose items are small integers: the gaps between the sorted items, and
// each value as an offset from the least one.
#pragma once

#include <cstdint>
#include <span>

#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/row_batch.h"

namespace dsgd::shuffle {

// The header takes no more than a row.
inline constexpr size_t kMaxPackedRowBytes = 17;

// `rows` are those of one run, as in a RowBatch.
bool ShouldPackRows(std::span<const HashedId> rows);
// Returns the end of the output.
char* WritePackedRows(std::span<const HashedId> rows, char* output);
// Fills `rows`, in ascending order of items. Throws kCorruption.
void ReadPackedRows(ByteReader& reader, uint64_t item_hash_key, std::span<HashedId> rows);

}  // namespace dsgd::shuffle
