#include "gate/pair_sample.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/hash.h"
#include "base/short_text.h"

namespace dsgd {
namespace {

// An entry is a hash above kDayBits of days since 1970.
constexpr int kDayBits = 16;
constexpr int64_t kNoDay = (1 << kDayBits) - 1;
constexpr size_t kEntryBytes = 6;
constexpr uint64_t kUserHashKey = 0x8f3a61c5d2b7e049;

uint32_t GetEntryHash(uint64_t entry) { return static_cast<uint32_t>(entry >> kDayBits); }

// The bits of a float keep the order of the hashes, and 24 significant bits of the smallest ones.
uint32_t ShortenHash(uint64_t hash) {
  return std::bit_cast<uint32_t>(static_cast<float>(static_cast<int64_t>(hash >> 1)));
}

// Sorts `entries`, and keeps the last day of each of the first kPairSampleSize hashes.
void CompactEntries(PairSample& entries) {
  std::ranges::sort(entries, std::greater());
  entries.erase(std::ranges::unique(entries, {}, GetEntryHash).begin(), entries.end());
  std::ranges::reverse(entries);
  entries.resize(std::min(entries.size(), kPairSampleSize));
}

// Returns the hash up to which `sample` has every pair of its input.
uint32_t GetMaxSampledHash(const PairSample& sample) {
  return sample.size() < kPairSampleSize ? UINT32_MAX : GetEntryHash(sample.back());
}

}  // namespace

void HashSampledPairs(const RatingBatch& batch, std::vector<uint64_t>& hashes) {
  hashes.resize(batch.values.size());
  uint64_t user_hash = 0;
  for (size_t row = 0; row < hashes.size(); ++row) {
    const IdView user = batch.users[row];
    // A user's rows are often consecutive.
    if (row == 0 || user.kind != IdKind::kText ||
        !AreEqualTexts(user.text, batch.users[row - 1].text))
      user_hash = user.ComputeHash(kUserHashKey);
    hashes[row] = batch.items[row].ComputeHash(user_hash);
  }
}

void PairSampler::AddRows(const RatingBatch& batch) {
  std::vector<uint64_t> hashes;
  HashSampledPairs(batch, hashes);
  AddRows(hashes, batch.times);
}

void PairSampler::AddRows(std::span<const uint64_t> hashes, std::span<const RowTime> times) {
  for (size_t row = 0; row < hashes.size(); ++row) {
    const uint32_t hash = ShortenHash(hashes[row]);
    if (hash > max_hash_) continue;
    const int64_t day = times.empty()
                            ? kNoDay
                            : std::clamp<int64_t>(times[row] / kMicrosecondsPerDay, 0, kNoDay - 1);
    entries_.push_back(uint64_t{hash} << kDayBits | static_cast<uint64_t>(day));
    if (entries_.size() < 2 * kPairSampleSize) continue;
    CompactEntries(entries_);
    max_hash_ = GetMaxSampledHash(entries_);
  }
}

void PairSampler::AddPair(IdView user, IdView item) {
  const uint64_t hash = item.ComputeHash(user.ComputeHash(kUserHashKey));
  AddRows({&hash, 1}, {});
}

PairSample PairSampler::TakeSample() {
  CompactEntries(entries_);
  return std::move(entries_);
}

PairSample MergePairSamples(std::span<const uint64_t> left, std::span<const uint64_t> right) {
  PairSample entries(left.begin(), left.end());
  entries.insert(entries.end(), right.begin(), right.end());
  CompactEntries(entries);
  return entries;
}

PairSample SubtractPairSample(PairSample sample, const PairSample& removed) {
  std::erase_if(sample, [&](uint64_t entry) {
    return GetEntryHash(entry) > GetMaxSampledHash(removed) ||
           std::ranges::binary_search(removed, GetEntryHash(entry), {}, GetEntryHash);
  });
  return sample;
}

std::string EncodePairSample(std::span<const uint64_t> sample) {
  std::string bytes;
  for (const uint64_t& entry : sample)
    bytes.append(reinterpret_cast<const char*>(&entry), kEntryBytes);
  return absl::Base64Escape(bytes);
}

PairSample DecodePairSample(std::string_view text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) return {};
  PairSample entries(bytes.size() / kEntryBytes);
  for (size_t index = 0; index < entries.size(); ++index)
    bytes.copy(reinterpret_cast<char*>(&entries[index]), kEntryBytes, index * kEntryBytes);
  CompactEntries(entries);
  return entries;
}

PairOverlap ComparePairSamples(const PairSample& previous, const PairSample& current,
                               const TimeWindow& window, const std::set<RowTime>& ignored_days) {
  PairOverlap overlap;
  for (const uint64_t entry : previous) {
    if (GetEntryHash(entry) > GetMaxSampledHash(current)) break;
    const auto day = static_cast<int64_t>(entry & kNoDay);
    const RowTime start = day * kMicrosecondsPerDay;
    if (day != kNoDay && (!window.ContainsDay(start) || ignored_days.contains(start))) continue;
    ++overlap.expected_count;
    if (!std::ranges::binary_search(current, GetEntryHash(entry), {}, GetEntryHash))
      ++overlap.lost_count;
  }
  return overlap;
}

}  // namespace dsgd
