// The input of --with-ratings: plays, and ratings as likes and dislikes.
#pragma once

#include <memory>

#include "io/input_source.h"

namespace dsgd {

// Returns a source with the splits of both. The batches of `ratings` have is_rating set and
// `neutral_rating` subtracted from their values. Rows with exactly that rating are dropped.
std::shared_ptr<const InputSource> CreateRatedSource(std::shared_ptr<const InputSource> plays,
                                                     std::shared_ptr<const InputSource> ratings,
                                                     float neutral_rating);

// Returns the value of a pair from the sums of its two kinds of rows. They add up if they agree in
// sign. Otherwise the ratings decide, because users also play what they then reject.
inline double CombinePlaysAndRatings(double play_sum, double rating_sum) {
  return rating_sum * play_sum < 0 ? rating_sum : play_sum + rating_sum;
}

}  // namespace dsgd
