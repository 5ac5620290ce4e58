// Writes the rows of one side of a shard as a Parquet file (docs/formats.md).
#pragma once

#include <memory>
#include <string>

#include "model/dataset.h"
#include "model/shard.h"

namespace arrow::io {
class OutputStream;
}

namespace dsgd {

// The key in a part's footer whose value is the digest of its model.
inline constexpr const char* kPartDigestKey = "dsgd.digest";
// The key of FormatPartChecksum.
inline constexpr const char* kPartChecksumKey = "dsgd.checksum";

// The bytes are a function of the arguments. Memory does not depend on the number of rows. `sink`
// stays open.
void WritePart(uint32_t stripe, const Shard& shard, Side side, IdType id_type,
               const std::string& model_digest,
               const std::shared_ptr<arrow::io::OutputStream>& sink);

}  // namespace dsgd
