#include "io/id_spelling.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/error.h"
#include "io/csv_id.h"

namespace dsgd {
namespace {

constexpr size_t kMinHexadecimalDigitCount = 16;
constexpr size_t kUuidDigitCount = 32;

std::string NormalizeText(std::string_view original) {
  std::string text = ReplaceInvisibleSpaces(original);
  absl::AsciiStrToLower(&text);
  const std::string_view trimmed = TrimCharacters(text, " \t\"'{}");
  if (trimmed.empty()) return text;
  std::string_view number = RemoveZeroFraction(trimmed);
  if (number.empty() || !std::ranges::all_of(number, absl::ascii_isdigit))
    return NormalizeHexadecimal(trimmed).value_or(std::string(trimmed));
  number.remove_prefix(std::min(number.find_first_not_of('0'), number.size() - 1));
  return std::string(number);
}

}  // namespace

std::string_view TrimCharacters(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

std::string ReplaceInvisibleSpaces(std::string_view text) {
  std::string result(text);
  std::erase_if(result, [](char byte) { return absl::ascii_iscntrl(byte) && byte != '\t'; });
  if (std::ranges::all_of(result, absl::ascii_isascii)) return result;
  return absl::StrReplaceAll(result, {{"\u00A0", " "},
                                      {"\u202F", " "},
                                      {"\u00AD", ""},
                                      {"\u200B", ""},
                                      {"\u200E", ""},
                                      {"\u200F", ""},
                                      {"\u2060", ""},
                                      {kByteOrderMark, ""}});
}

std::optional<std::string> NormalizeHexadecimal(std::string_view text) {
  if (text.size() < kMinHexadecimalDigitCount) return std::nullopt;
  if (text.starts_with("0x") || text.starts_with("\\x")) text.remove_prefix(2);
  // Most other ids return here, without an allocation.
  if (!absl::ascii_isxdigit(text[0]) && text[0] != '-') return std::nullopt;
  std::string digits;
  digits.reserve(text.size() + 4);
  for (const char byte : text) {
    if (byte == '-') continue;
    if (!absl::ascii_isxdigit(byte)) return std::nullopt;
    digits.push_back(absl::ascii_tolower(byte));
  }
  if (digits.size() < kMinHexadecimalDigitCount) return std::nullopt;
  if (digits.size() == kUuidDigitCount) {
    for (const size_t offset : {20, 16, 12, 8}) digits.insert(offset, 1, '-');
  }
  return digits;
}

std::optional<std::string> NormalizeIdSpelling(IdView id, bool has_literal_ids) {
  if (id.kind != IdKind::kText) return std::nullopt;
  std::optional<std::string> text =
      has_literal_ids ? NormalizeHexadecimal(id.text) : NormalizeText(id.text);
  return text == id.text ? std::nullopt : text;
}

void RefuseMisspelledUser(IdView user, IdView table_user) {
  throw Error(ErrorCode::kInvalidInput,
              "--user-groups has the id {:?}, but no row for the user {:?}, who would get all "
              "items; spell the ids as in the input{}",
              table_user.ToText(), user.ToText(),
              NormalizeIdSpelling(user, true).value_or(user.ToText()) ==
                      NormalizeIdSpelling(table_user, true).value_or(table_user.ToText())
                  ? ""
                  : ", or pass --literal-ids if they are different users");
}

}  // namespace dsgd
