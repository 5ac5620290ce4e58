// Checks of the files of --user-groups and --group-items, which restrict what users are offered.
#pragma once

#include "io/arrow_library.h"
#include "io/sources/file_listing.h"

namespace dsgd {

// Throws kInvalidInput if a part of the table would be skipped as a side file, or if the parts of
// --group-items are of several dates. Does nothing unless spec.options.table is set.
void CheckTableFiles(const InputFiles& input, const SourceSpec& spec);

}  // namespace dsgd
