// The files of a blob directory. DIGEST.blob holds a blob. The empty marker DIGEST.OWNER.owner
// shows that it was written for OWNER (CatalogBinding::GetBlobOwner), and not copied there.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "storage/disk.h"

namespace dsgd {

std::string GetBlobName(const Digest& digest);
std::map<Digest, uint64_t> GetBlobSizes(const std::vector<FileEntry>& files);

std::string GetOwnerMarkerName(const Digest& digest, const std::string& owner);
// Returns the digest of the blob, or nothing for another kind of file.
std::optional<Digest> ParseOwnerMarkerName(const std::string& name);

}  // namespace dsgd
