// The evidence that a file is unchanged, which anything that is cached from an input needs.
#pragma once

#include <optional>
#include <string>

#include "io/content_reader.h"
#include "io/input_source.h"

namespace dsgd {

// Returns the version of the file at `location`. Two equal versions of one location mean equal
// content; equal content may have different versions. A size or a modification time is no evidence.
//
//   S3                          The ETag: `listed_entity_tag`, or else that of a HEAD request.
//   A file system on a disk     The inode and the status change time.
//   tmpfs, an overlay           The same, and a hash of the content.
//
// Returns nothing without evidence, and then no cached data may be used or kept for the file: on
// any other file system, such as NFS or FUSE, and for a local file that has only just changed.
// Call it before the file is read.
std::optional<std::string> FindFileVersion(const std::string& location,
                                           const std::string& listed_entity_tag,
                                           const AllowedRoots& roots);

// Returns the ETag of the S3 object at `location`, or "" if the server sends none.
std::string FetchEntityTag(const std::string& location, const AllowedRoots& roots);

// For an S3 object. A small one is read now, and any other on each call of the result.
ContentReader OpenObject(const std::string& location, const AllowedRoots& roots);

}  // namespace dsgd
