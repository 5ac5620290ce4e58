#include "ingest/shuffle/trained_pairs.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "ingest/shuffle/byte_stream.h"
#include "ingest/shuffle/user_sample.h"
#include "model/sampled_users.h"

namespace dsgd::shuffle {
namespace {

// A blob is this prefix, a counted id that holds the bound, the users, and kPaddingBytes. A user is
// its hash as an id that is counted with its pairs, and then the ids of its items, counted as 1 if
// compared. The prefix's number also covers the encoding of ByteWriter.
constexpr std::string_view kTrainedPairPrefix = "dsgd trained pairs 1";

}  // namespace

uint64_t GetMaxTrainedUserHash(const DatasetSummary& summary) {
  const double share = GetTrainedPairShare(
      summary.rating_count, summary.item_text_bytes / std::max<uint64_t>(summary.item_count, 1));
  return share < 1 ? static_cast<uint64_t>(share * 0x1p64) : UINT64_MAX;
}

Buffer EncodeTrainedPairs(const StripeGroups& groups, const SharedIdTable& items,
                          uint64_t max_user_hash) {
  struct User {
    uint64_t hash;
    IdView id;
    const RatingGroup* group;
    uint32_t index;
  };
  std::vector<User> users;
  for (const RatingGroup& group : groups) {
    for (const uint32_t index : group.active_users) {
      const IdView id = group.users[index];
      if (const uint64_t hash = ComputeSampleHash(id); hash <= max_user_hash)
        users.push_back({hash, id, &group, index});
    }
  }
  std::ranges::sort(users, {}, [](const User& user) { return std::pair(user.hash, user.id); });
  ByteWriter writer;
  using MarkedItem = std::pair<IdView, bool>;
  std::vector<MarkedItem> item_ids;
  for (const User& user : users) {
    item_ids.clear();
    for (const UserRatings* pairs : {&user.group->training, &user.group->added}) {
      items.VisitIds(
          pairs->GetRatings(user.index),
          [&](size_t /*index*/, const IdView& id) { item_ids.emplace_back(id, false); },
          &ItemValue::item);
    }
    std::ranges::sort(item_ids);
    for (const ItemValue pair : user.group->compared.GetRatings(user.index))
      std::ranges::lower_bound(item_ids, items.GetId(pair.item), {}, &MarkedItem::first)->second =
          true;
    writer.AppendCountedId(IdView::FromUnsigned(user.hash), item_ids.size());
    for (const auto& [id, is_compared] : item_ids) writer.AppendCountedId(id, is_compared ? 1 : 0);
  }
  return Buffer::CopyFrom(writer.GetBytes());
}

Buffer JoinTrainedPairs(std::span<const Buffer> parts, uint64_t max_user_hash) {
  ByteWriter header;
  header.AppendBytes(kTrainedPairPrefix);
  header.AppendCountedId(IdView::FromUnsigned(max_user_hash), 0);
  size_t byte_count = header.size() + kPaddingBytes;
  for (const Buffer& part : parts) byte_count += part.size();
  Buffer blob = Buffer::Allocate(byte_count);
  char* output = std::ranges::copy(header.GetBytes(), blob.AsMutableSpan<char>().data()).out;
  for (const Buffer& part : parts) output = std::ranges::copy(part.AsText(), output).out;
  std::fill_n(output, kPaddingBytes, 0);
  return blob;
}

bool IsTrainedPairBlob(const Buffer& blob) { return blob.AsText().starts_with(kTrainedPairPrefix); }

uint64_t VisitTrainedPairs(
    const Buffer& blob,
    const std::function<void(uint64_t user_hash, const IdView& item, bool is_compared)>& visit) {
  RequireValid(IsTrainedPairBlob(blob) && blob.size() > kTrainedPairPrefix.size() + kPaddingBytes,
               "trained pairs", "header");
  std::string_view bytes = blob.AsText().substr(kTrainedPairPrefix.size());
  bytes.remove_suffix(kPaddingBytes);
  ByteReader reader(bytes);
  const uint64_t max_user_hash = reader.ReadCountedId().id.bits;
  while (!reader.IsAtEnd()) {
    const auto [user, pair_count] = reader.ReadCountedId();
    for (uint64_t index = 0; index < pair_count; ++index) {
      const auto [item, count] = reader.ReadCountedId();
      visit(user.bits, item, count != 0);
    }
  }
  return max_user_hash;
}

}  // namespace dsgd::shuffle
