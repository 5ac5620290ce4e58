// Reads a file with one id per line, such as that of --exclude-file.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "io/input_source.h"

namespace dsgd {

// Returns the non-empty lines of a local or S3 file, or the JSON array of strings in one named
// *.ids.json. Throws kInvalidInput if it is malformed or a local file cannot be read.
std::vector<std::string> ReadIdList(const std::string& location, const AllowedRoots& roots = {});

// Returns the ids that `entries` may mean if the model's ids are not at hand: each entry, and what
// it is as a CSV field. With `is_numeric`, 7.0 is 7. Entries beyond kMaxIdBytes are no ids.
IdColumn ListPossibleIds(const std::vector<std::string>& entries, bool is_numeric);

// Visits the possible ids of the file of --exclude-user-file, and returns a digest that does not
// depend on their order. Throws as ReadIdList, and if a line may have a further column.
uint64_t VisitUserList(const std::string& location, const AllowedRoots& roots,
                       const std::function<void(IdView)>& visit);

// Returns a warning if some of the excluded `entries` of a model with integer item ids are text. A
// list may hold items that the model lacks, but such text is a header or a further column.
std::optional<std::string> DescribeTextIds(const std::vector<std::string>& entries);

}  // namespace dsgd
