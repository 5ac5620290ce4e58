// Finds a user without a group whose id --user-groups has in another spelling.
//
// The two spellings have different hashes. So each id that only the log or only the table has
// travels to the stripe of its normalized spelling, unless it is that spelling and there already.
#pragma once

#include <vector>

#include "ingest/shuffle/bundle.h"
#include "ingest/shuffle/rating_group.h"
#include "ingest/shuffle/round_context.h"

namespace dsgd::shuffle {

// `users` are those of one stripe of hashes in `grid`.
void SendUnmatchedUsers(const RatingGroup& users, const Grid& grid, const RoundContext& context,
                        const Outbox& outbox);

// Removes the bundles of SendUnmatchedUsers from `input`. `groups` are the stripes of `layout`.
// Throws as RefuseMisspelledUser.
void CheckUnmatchedUsers(const std::vector<RatingGroup>& groups, const Layout& layout,
                         RoundInput& input, RoundContext& context);

}  // namespace dsgd::shuffle
