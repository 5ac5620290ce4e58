#include "io/excluded_ids.h"

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "io/csv_id.h"
#include "io/id_list.h"
#include "io/id_spelling.h"

namespace dsgd {
namespace {

// Calls visit(id, is_normalized) for each id that `entry` may mean, its own included.
void VisitReadings(const ListEntry& entry, const auto& visit) {
  const auto visit_spellings = [&](IdView id) {
    visit(id, false);
    // A 64-bit hash is signed in some systems, and unsigned in others.
    if (id.kind == IdKind::kNegative) visit(IdView::FromUnsigned(id.bits), false);
    if (id.kind == IdKind::kUnsigned && id.bits > INT64_MAX)
      visit(IdView::FromSigned(static_cast<int64_t>(id.bits)), false);
    if (const auto text = NormalizeHexadecimal(id.text)) visit(IdView::FromText(*text), true);
  };
  visit_spellings(entry.id);
  for (const std::string& text : entry.other_readings) visit_spellings(IdView::FromText(text));
}

bool IsTextEntry(const ListEntry& entry) {
  return entry.id.kind == IdKind::kText && !entry.may_be_header;
}

bool IsColumnName(std::string_view text, const IdList& list) {
  std::string name = absl::AsciiStrToLower(text);
  if (name == "id" || name.ends_with("_id") || text == list.user_column) return true;
  std::erase_if(name, std::not_fn(absl::ascii_isalnum));
  return kUserColumnNames.find(' ' + name + ' ') != std::string_view::npos;
}

[[noreturn]] void RefuseChangedList(const IdList& list) {
  throw Error(ErrorCode::kInvalidInput, "{} has changed while the job read it", list.name);
}

}  // namespace

ExcludedIds::ExcludedIds(ListLoader load_list, uint64_t hash_key, const AllocationGuard& guard,
                         const IdFilter& filter)
    : load_list_(std::move(load_list)), hash_key_(hash_key) {
  const std::shared_ptr<const IdList> list = load_list_();
  if (!list) return;
  size_t free_count = CountReadings(*list, filter);
  const size_t slot_count = GetSlotCount(free_count);
  guard(slot_count * sizeof(Key), [&] {
    slots_.resize(slot_count);
    return slots_.data();
  });
  const auto insert_key = [&](IdView id, uint64_t tag) {
    has_other_key_ |= tag == kOtherReadingTag;
    if (filter && !filter(id)) return;
    if (free_count-- == 0) RefuseChangedList(*list);
    const Key key = TagKey(ComputeKey(id), tag);
    slots_[FindSlot(key)] = key;
  };
  digest_ = 1;
  list->VisitEntries([&](const ListEntry& entry) {
    digest_ += entry.ComputeDigestTerm();
    insert_key(entry.id, kListedTag);
    has_text_id_ |= IsTextEntry(entry);
    has_only_header_ =
        has_only_header_ && entry.may_be_header && IsColumnName(entry.id.text, *list);
    VisitReadings(entry, [&](IdView id, bool is_normalized) {
      has_hexadecimal_id_ |= is_normalized;
      if (id != entry.id) insert_key(id, kOtherReadingTag);
    });
  });
}

ExcludedIds::ExcludedIds(const IdList& list, const IdFilter& filter)
    : ExcludedIds([&list] { return std::shared_ptr<const IdList>(&list, [](const IdList*) {}); },
                  MixBits(1), [](size_t, const auto& allocate) { allocate(); }, filter) {}

size_t ExcludedIds::CountReadings(const IdList& list, const IdFilter& filter) {
  size_t count = 0;
  const auto count_id = [&](IdView id) { count += !filter || filter(id) ? 1 : 0; };
  list.VisitEntries([&](const ListEntry& entry) {
    count_id(entry.id);
    VisitReadings(entry, [&](IdView id, bool) {
      if (id != entry.id) count_id(id);
    });
  });
  return count;
}

void ExcludedIds::VisitSpellings(IdView id, const std::function<void(IdView)>& visit) {
  visit(id);
  if (const auto text = NormalizeHexadecimal(id.text)) visit(IdView::FromText(*text));
}

size_t ExcludedIds::FindSlot(Key tagged_key) const {
  size_t index = tagged_key.first % slots_.size();
  while (slots_[index] != tagged_key && slots_[index] != Key()) {
    if (++index == slots_.size()) index = 0;
  }
  return index;
}

bool ExcludedIds::Contains(IdView id) const {
  if (empty()) return false;
  const Key key = ComputeKey(id);
  if (Contains(key)) return true;
  if (!HasOtherReadings()) return false;
  const auto normalized = has_hexadecimal_id_ ? NormalizeHexadecimal(id.text) : std::nullopt;
  const IdView spelling = normalized ? IdView::FromText(*normalized) : id;
  const Key spelling_key = spelling == id ? key : ComputeKey(spelling);
  if (!HasKey(spelling_key, kOtherReadingTag) && (spelling == id || !Contains(spelling_key)))
    return false;
  const std::shared_ptr<const IdList> list = load_list_();
  list->VisitEntries([&](const ListEntry& entry) {
    VisitReadings(entry, [&](IdView reading, bool) {
      if (reading != spelling) return;
      list->RefuseEntry(
          entry, fmt::format("is read as the id {:?}, but may mean the id {:?}; give one id per "
                             "line, spelled as in the input, or the exact ids as a JSON array in a "
                             "file named *.ids.json",
                             entry.id.ToText(), id.ToText()));
    });
  });
  RefuseChangedList(*list);
}

void ExcludedIds::RequireIntegers() const {
  if (!has_text_id_) return;
  const std::shared_ptr<const IdList> list = load_list_();
  list->VisitEntries([&](const ListEntry& entry) {
    if (IsTextEntry(entry))
      list->RefuseEntry(entry,
                        "is not an integer, as all ids of that column are; give only the ids");
  });
  RefuseChangedList(*list);
}

}  // namespace dsgd
