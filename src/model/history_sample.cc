#include "model/history_sample.h"

#include <absl/strings/escaping.h>

#include <bit>
#include <cmath>
#include <map>

namespace dsgd {
namespace {

constexpr uint64_t kMinHistoryPairCount = 4;
constexpr size_t kHistoryEntryBytes = 4;  // The low bytes of a key; the first is of the owner.
// Merged accounts and tracks may move this share of the histories.
constexpr double kMaxMovedHistoryShare = 0.05;

// Each history has one character per owner.
using OwnersByHistory = std::map<std::string, std::string>;

OwnersByHistory DecodeHistorySample(std::string_view sample) {
  OwnersByHistory owners;
  std::string bytes;
  if (!absl::Base64Unescape(sample, &bytes)) return owners;
  for (size_t offset = 0; offset + kHistoryEntryBytes <= bytes.size(); offset += kHistoryEntryBytes)
    owners[bytes.substr(offset + 1, kHistoryEntryBytes - 1)] += bytes[offset];
  return owners;
}

double CountHistories(const OwnersByHistory& histories, size_t owner_count) {
  return static_cast<double>(std::ranges::count_if(
      histories, [&](const auto& entry) { return entry.second.size() == owner_count; }));
}

// Covers the errors of a count and of its estimate `expected_count`.
double ComputePoissonMargin(double expected_count) { return 4 * std::sqrt(expected_count) + 4; }

// Returns how many histories may have moved from an expired id to a new one, as between the
// episodes of a show. That takes all rows of both ids, so the expired and later rows that are
// needed to explain the unmatched histories do not count
// (journal/bugs/gate/gate-weekly-episodes.md).
double BoundInheritedHistories(const HistoryMatches& matches, double expired_share,
                               double later_share) {
  if (matches.count == 0) return 0;
  const double matched_share = matches.count / matches.sample_size;
  const double similarity = std::pow(matched_share, 1.0 / HistorySketch::kHashCount);
  const double changed_pair_share = (1 - similarity) / (1 + similarity);
  const double count =
      matches.sample_size * std::clamp((expired_share + later_share) / 2 - changed_pair_share, 0.0,
                                       std::min(expired_share, later_share));
  // `count` is unbiased if all histories match, and otherwise too high, so it needs less margin.
  return count + matched_share * ComputePoissonMargin(count);
}

}  // namespace

std::optional<uint64_t> HistorySketch::ComputeSampleKey(uint32_t id_hash) const {
  if (pair_count_ < kMinHistoryPairCount) return std::nullopt;
  uint64_t hash = 0;
  for (const uint32_t extreme : extremes_) hash = HashCounter(hash, extreme);
  const float priority = static_cast<float>(hash >> 32) / static_cast<float>(pair_count_);
  return uint64_t{std::bit_cast<uint32_t>(priority)} << 32 | (hash & 0xffffff00) | (id_hash & 0xff);
}

std::string EncodeHistorySample(std::span<const uint64_t> keys) {
  std::string bytes;
  for (const uint64_t key : keys) {
    for (size_t index = 0; index < kHistoryEntryBytes; ++index)
      bytes += static_cast<char>(key >> (8 * index));
  }
  return absl::Base64Escape(bytes);
}

bool HistoryMatches::ShowsChangedIds(double expired_share, double later_share) const {
  return moved_count > kMaxMovedHistoryShare * count &&
         moved_count > chance_moved_count + ComputePoissonMargin(chance_moved_count) &&
         moved_count > BoundInheritedHistories(*this, expired_share, later_share);
}

bool HistoryMatches::ShowsUnchangedIds() const {
  constexpr uint32_t kMinMatchCount = 50;
  return count >= kMinMatchCount && moved_count <= kMaxMovedHistoryShare * count;
}

bool HistoryMatches::SuggestsChangedIds() const {
  return moved_count > kMaxMovedHistoryShare * count &&
         moved_count > chance_moved_count + std::sqrt(chance_moved_count) &&
         count > chance_moved_count + ComputePoissonMargin(chance_moved_count);
}

HistoryMatches MatchHistories(std::string_view previous_sample, std::string_view sample) {
  const OwnersByHistory previous = DecodeHistorySample(previous_sample);
  const OwnersByHistory current = DecodeHistorySample(sample);
  HistoryMatches matches;
  for (const auto& [history, owners] : current) {
    const auto match = previous.find(history);
    if (match == previous.end() || match->second.size() != 1 || owners.size() != 1) continue;
    ++matches.count;
    if (match->second != owners) ++matches.moved_count;
  }
  if (matches.count == 0) return matches;
  matches.sample_size = std::min(CountHistories(previous, 1), CountHistories(current, 1));
  // Two ids have equal histories by chance as often across samples as within one. Such a match also
  // needs one id to lose the history and another to gain it.
  constexpr double kPriorCollisionCount = 4;
  const double collision_count =
      CountHistories(previous, 2) + CountHistories(current, 2) + kPriorCollisionCount;
  const double kept_count = matches.count - matches.moved_count;
  matches.chance_moved_count = collision_count * (1 - kept_count / CountHistories(previous, 1)) *
                               (1 - kept_count / CountHistories(current, 1));
  return matches;
}

}  // namespace dsgd
