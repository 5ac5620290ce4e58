#include "io/synthetic/daily_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "io/synthetic/random_streams.h"
#include "io/synthetic/text_ids.h"

namespace dsgd {
namespace {

// A larger batch exceeds a worker's M_TRIM_THRESHOLD, and its pages fault each time.
constexpr double kPlaysPerChunk = 4096;

// A user's activity is log-logistic, up to kMaxActivity times the median.
constexpr double kMaxActivity = 100;
constexpr double kMeanActivity = 2.02;
constexpr double kActiveDayShare = 0.7;

// A play repeats one of the user's favorites, or else is a new draw. Each favorite is replaced by
// a new draw every kFavoriteDays. These values give 41 distinct pairs per 100 plays of 28 days.
constexpr uint64_t kRepeatsIn256 = 184;
constexpr double kFavoritesPerDailyPlay = 3.7;
constexpr uint64_t kFavoriteDays = 128;

// The draws from the catalog of the user's market, by market index modulo 4.
constexpr std::array<uint64_t, 4> kLocalDrawsIn256 = {77, 128, 179, 243};
constexpr double kGlobalItemShare = 0.4;
constexpr double kBackCatalogShare = 0.86;
constexpr double kDailyReleaseShare = 0.001;
constexpr uint64_t kReleaseDrawsIn256 = 51;
constexpr uint64_t kReleaseDays = 60;

constexpr uint64_t kMinItemsPerGenre = 32;
// The entries of each array are equally likely.
constexpr std::array<int, 8> kGenreDepths = {0, 2, 4, 6, 8, 8, 8, 8};
constexpr std::array<int, 8> kUserGenreIndexes = {0, 0, 0, 0, 1, 1, 2, 3};

constexpr int64_t kRankOffset = 4;
constexpr auto kFirstRankBits = std::bit_cast<uint64_t>(double{kRankOffset});

uint64_t GetLocalDrawsIn256(uint64_t market) {
  return kLocalDrawsIn256[market % kLocalDrawsIn256.size()];
}

// Avoids a branch, which would be unpredictable.
uint64_t SelectValue(bool condition, uint64_t if_true, uint64_t if_false) {
  return if_false ^ ((if_true ^ if_false) & -static_cast<uint64_t>(condition));
}

IdColumn CreateFixedWidthColumn(std::string text, uint32_t id_bytes) {
  const std::vector<uint32_t> sizes(text.size() / id_bytes, id_bytes);
  return IdColumn::FromTexts(std::move(text), sizes);
}

}  // namespace

// The bits of a double are a piecewise linear logarithm of its value, so uniform bits give each
// octave of the ranks the same probability.
DailyLog::RankDistribution::RankDistribution(uint64_t count)
    : bit_range_(std::bit_cast<uint64_t>(static_cast<double>(count + kRankOffset)) -
                 kFirstRankBits) {}

inline uint64_t DailyLog::RankDistribution::DrawRank(uint64_t random_bits) const {
  const auto value = std::bit_cast<double>(kFirstRankBits + ReduceToRange(random_bits, bit_range_));
  return static_cast<int64_t>(value) - kRankOffset;
}

DailyLog::DailyLog(const SyntheticSpec& spec)
    : key_(HashCounter(0x6461696c796c6f67, spec.seed)),
      user_count_(spec.user_count),
      plays_per_day_(spec.plays_per_day),
      users_per_chunk_(static_cast<uint64_t>(kPlaysPerChunk / std::max(1.0, plays_per_day_))) {
  std::vector<double> user_weights;
  std::vector<double> item_weights;
  for (uint64_t market = 0; market < spec.market_count; ++market) {
    const auto rank = static_cast<double>(market + 1);
    user_weights.push_back(1 / (rank * std::sqrt(rank)));
    item_weights.push_back(user_weights.back() * static_cast<double>(GetLocalDrawsIn256(market)));
  }
  std::partial_sum(user_weights.begin(), user_weights.end(), user_weights.begin());
  for (size_t market = 0; market + 1 < user_weights.size(); ++market) {
    market_bounds_.push_back(user_weights[market] / user_weights.back());
  }
  const auto item_count = static_cast<double>(spec.item_count);
  const double weight_sum = std::accumulate(item_weights.begin(), item_weights.end(), 0.0);
  catalogs_.push_back(CreateCatalog(item_count * kGlobalItemShare));
  for (const double weight : item_weights) {
    catalogs_.push_back(CreateCatalog(item_count * (1 - kGlobalItemShare) * weight / weight_sum));
  }
}

DailyLog::Catalog DailyLog::CreateCatalog(double item_count) {
  const uint64_t back_count =
      std::max(kMinItemsPerGenre, static_cast<uint64_t>(item_count * kBackCatalogShare));
  const uint64_t release_count =
      std::max(uint64_t{1}, static_cast<uint64_t>(item_count * kDailyReleaseShare));
  const auto create_genre = [](uint64_t count, uint64_t max_genre_count, int requested_depth) {
    const int depth = std::min<int>(requested_depth, std::bit_width(max_genre_count) - 1);
    return Genre{RankDistribution(count >> depth), depth};
  };
  Catalog catalog;
  for (size_t choice = 0; choice < kDepthChoiceCount; ++choice) {
    const int depth = kGenreDepths[choice];
    catalog[0][choice] = create_genre(back_count, back_count / kMinItemsPerGenre, depth);
    catalog[1][choice] = create_genre(release_count, release_count, depth);
  }
  return catalog;
}

uint64_t DailyLog::GetChunkCount() const {
  return (user_count_ + users_per_chunk_ - 1) / users_per_chunk_;
}

uint64_t DailyLog::CountUsers(uint64_t begin_chunk, uint64_t end_chunk) const {
  return std::min(user_count_, end_chunk * users_per_chunk_) - begin_chunk * users_per_chunk_;
}

// Each day has its own affine permutation of the users. Otherwise splits at the same position of
// different days would have the same users, and a sample of splits would miss most users.
std::vector<uint64_t> DailyLog::ListUsers(uint64_t day, uint64_t chunk) const {
  const uint64_t order_bits = GetRandomBits(key_, RandomStream::kUserOrder, day);
  uint64_t stride = ReduceToRange(order_bits, user_count_);
  while (std::gcd(stride, user_count_) != 1) ++stride;
  const auto position = static_cast<unsigned __int128>(chunk) * users_per_chunk_;
  auto user = static_cast<uint64_t>((position * stride + MixBits(order_bits)) % user_count_);
  std::vector<uint64_t> users(CountUsers(chunk, chunk + 1));
  for (uint64_t& entry : users) {
    entry = user;
    user += stride - SelectValue(user + stride >= user_count_, user_count_, 0);
  }
  return users;
}

uint64_t DailyLog::FindMarket(uint64_t user) const {
  const double position = ToUniform(GetRandomBits(key_, RandomStream::kCluster, user));
  uint64_t market = 0;
  for (const double bound : market_bounds_) market += position >= bound ? 1 : 0;
  return market;
}

// An item's number consists of its catalog, its release day (0 in the back catalog) and its index.
inline uint64_t DailyLog::DrawItem(uint64_t random_bits, uint64_t day, uint64_t market,
                                   uint64_t genres) const {
  const uint64_t catalog =
      SelectValue((random_bits & 255) < GetLocalDrawsIn256(market), market + 1, 0);
  const bool is_release = (random_bits >> 8 & 255) < kReleaseDrawsIn256;
  const Genre& genre = catalogs_[catalog][is_release ? 1 : 0][random_bits >> 16 & 7];
  const uint64_t leaf = genres >> 8 * kUserGenreIndexes[random_bits >> 19 & 7];
  const uint64_t age = RankDistribution(kReleaseDays).DrawRank(random_bits >> 22 << 54);
  const uint64_t index = genre.ranks.DrawRank(random_bits) << genre.depth |
                         (leaf & ((uint64_t{1} << genre.depth) - 1));
  return catalog << 52 | SelectValue(is_release, day - age, 0) << 32 | index;
}

inline void DailyLog::AppendUserPlays(uint64_t user, uint64_t day,
                                      std::vector<uint64_t>& items) const {
  const double activity = ToHeavyTailed(GetRandomBits(key_, RandomStream::kActivity, user));
  const double mean_count = std::min(activity, kMaxActivity) * (plays_per_day_ / kMeanActivity);
  const uint64_t day_key = HashCounter(GetRandomBits(key_, RandomStream::kDraws, user), day);
  // On an active day the factor is uniform, and its mean over all days is 1.
  const double factor = std::max(0.0, ToUniform(day_key) - (1 - kActiveDayShare)) *
                        (2 / (kActiveDayShare * kActiveDayShare));
  const auto play_count = static_cast<int64_t>(mean_count * factor + ToUniform(day_key << 32));
  if (play_count == 0) return;

  const uint64_t market = FindMarket(user);
  const uint64_t genres = GetRandomBits(key_, RandomStream::kLeaves, user);
  const uint64_t favorites_key = GetRandomBits(key_, RandomStream::kUser, user);
  const RankDistribution favorites(1 + static_cast<int64_t>(mean_count * kFavoritesPerDailyPlay));
  for (int64_t play = 0; play < play_count; ++play) {
    const uint64_t play_bits = HashCounter(day_key, play);
    const bool is_repeat = (play_bits & 255) < kRepeatsIn256;
    const uint64_t favorite_key = HashCounter(favorites_key, favorites.DrawRank(play_bits));
    const uint64_t draw_day = day - SelectValue(is_repeat, (day + favorite_key) % kFavoriteDays, 0);
    const uint64_t draw_key = SelectValue(is_repeat, favorite_key, play_bits);
    items.push_back(DrawItem(HashCounter(draw_key, draw_day), draw_day, market, genres));
  }
}

RatingBatch DailyLog::GeneratePlays(int64_t day, uint64_t chunk) const {
  const std::vector<uint64_t> users = ListUsers(day, chunk);
  std::vector<uint64_t> items;
  items.reserve(2 * static_cast<size_t>(kPlaysPerChunk));
  std::vector<size_t> end_rows(users.size());
  for (size_t index = 0; index < end_rows.size(); ++index) {
    AppendUserPlays(users[index], day, items);
    end_rows[index] = items.size();
  }
  std::string user_text(items.size() * sizeof(UserIdText), '\0');
  std::string item_text(items.size() * sizeof(ItemIdText), '\0');
  for (size_t index = 0, row = 0; index < end_rows.size(); ++index) {
    const UserIdText user_id = FormatUserId(users[index]);
    for (; row < end_rows[index]; ++row) {
      std::memcpy(&user_text[row * sizeof(UserIdText)], user_id.data(), user_id.size());
    }
  }
  for (size_t row = 0; row < items.size(); ++row) {
    WriteItemId(items[row], &item_text[row * sizeof(ItemIdText)]);
  }
  return {CreateFixedWidthColumn(std::move(user_text), sizeof(UserIdText)),
          CreateFixedWidthColumn(std::move(item_text), sizeof(ItemIdText)),
          std::vector<float>(items.size(), 1)};
}

RatingBatch DailyLog::GenerateGroups(uint64_t chunk) const {
  std::vector<std::string> names;
  for (size_t number = 1; number < catalogs_.size(); ++number) {
    names.push_back(fmt::format("market-{:03}", number));
  }
  const uint64_t first_user = chunk * users_per_chunk_;
  const uint64_t user_count = CountUsers(chunk, chunk + 1);
  std::string user_text;
  std::string name_text;
  for (uint64_t user = first_user; user < first_user + user_count; ++user) {
    user_text.append(FormatUserId(user).data(), sizeof(UserIdText));
    name_text += names[FindMarket(user)];
  }
  return {CreateFixedWidthColumn(std::move(user_text), sizeof(UserIdText)),
          CreateFixedWidthColumn(std::move(name_text), names.front().size()),
          std::vector<float>(user_count, 1)};
}

}  // namespace dsgd
