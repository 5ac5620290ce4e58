// The file of `dsgd cluster backup`: the records of a catalog at one moment, as JSON with
// base64 values and a checksum.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/json.h"
#include "meta/meta_store.h"

namespace dsgd {

struct CatalogBackup {
  // Throws kInvalidArgument unless `text` is an undamaged result of Encode, in any JSON layout.
  static CatalogBackup Decode(std::string_view text);
  Json Encode() const;

  int64_t created_at_ms = 0;
  KeyValueMap records;  // They include the catalog's identity.
};

}  // namespace dsgd
