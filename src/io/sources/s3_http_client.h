// The HTTP client below Arrow's S3 file system. libcurl, the AWS SDK and Arrow all accept a reply
// whose connection closed inside its headers, as an empty listing, an empty object, a finished copy
// or a filled buffer. This client makes every incomplete reply a network error, which is retried.
#pragma once

#include <map>
#include <string>

#include "base/release_handle.h"

namespace dsgd {

// Makes the AWS SDK use it. Call it after InitializeS3 and before creating an S3 file system.
void InstallS3HttpClient();

// While the calling thread holds the result, its CopyObject requests require that the target has
// `entity_tag`, or is missing if that is empty. Arrow has no parameter for this.
ReleaseHandle SetS3CopyPrecondition(std::string entity_tag);

// While the calling thread holds the result, its listings add each object's ETag to `tags_by_key`.
// Arrow's listings omit them.
ReleaseHandle CollectS3EntityTags(std::map<std::string, std::string>& tags_by_key);

}  // namespace dsgd
