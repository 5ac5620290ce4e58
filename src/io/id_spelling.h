// The ways in which other programs write the same id (journal/design/id-lists.md).
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/id.h"

namespace dsgd {

// Replaces no-break spaces, and removes control characters other than tabs and those without width.
std::string ReplaceInvisibleSpaces(std::string_view text);
std::string_view TrimCharacters(std::string_view text, std::string_view characters);

// Returns the one spelling of a UUID or a hash: in lower case, without a prefix, and with hyphens
// exactly if it has 32 digits. Returns nothing for any other id.
std::optional<std::string> NormalizeHexadecimal(std::string_view text);

// Returns the text that the spellings of `id` have in common, or nothing if that is its own. They
// differ as in NormalizeHexadecimal and, unless `has_literal_ids`, in ASCII letter case, padding,
// enclosing quotes or braces, and the leading zeros or zero fraction of a number.
std::optional<std::string> NormalizeIdSpelling(IdView id, bool has_literal_ids);

// Throws kInvalidInput for `user`, which has no group, while `table_user` is no user's id.
[[noreturn]] void RefuseMisspelledUser(IdView user, IdView table_user);

}  // namespace dsgd
