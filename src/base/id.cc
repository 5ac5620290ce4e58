#include "base/id.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/number_parser.h"

namespace dsgd {
namespace {

template <typename Container>
std::byte* WriteBytes(const Container& source, std::byte* output) {
  return std::ranges::copy(std::as_bytes(std::span(source)), output).out;
}

// Fills `target` with `count` elements from the front of `input`, and removes them from `input`.
template <typename Container>
void ReadBytes(Buffer& input, uint64_t count, Container& target) {
  const size_t element_size = sizeof(target[0]);
  // Clamping prevents overflow and leaves an oversized count out of range.
  const Buffer source = input.Slice(0, std::min(count, input.size() + 1) * element_size);
  target.resize(count);
  std::ranges::copy(source.AsSpan<std::byte>(), reinterpret_cast<std::byte*>(target.data()));
  input = input.Slice(source.size(), input.size() - source.size());
}

}  // namespace

IdView IdView::FromText(std::string_view text) {
  constexpr size_t kMaxIntegerBytes = 20;
  if (text.size() > kMaxIntegerBytes) return {IdKind::kText, 0, text};
  if (text.starts_with('-')) {
    int64_t value = 0;
    if (!text.starts_with("-0") && ParseWholeText(text, value)) return FromSigned(value);
  } else if (text == "0" || !text.starts_with('0')) {
    uint64_t value = 0;
    if (ParseWholeText(text, value)) return FromUnsigned(value);
  }
  return {IdKind::kText, 0, text};
}

std::string IdView::ToText() const {
  if (kind == IdKind::kText) return std::string(text);
  if (kind == IdKind::kNegative) return std::to_string(static_cast<int64_t>(bits));
  return std::to_string(bits);
}

IdColumn IdColumn::FromTexts(std::string text, std::span<const uint32_t> sizes) {
  IdColumn column(std::vector<uint64_t>(sizes.size()));
  column.kinds_.assign(sizes.size(), IdKind::kText);
  constexpr size_t kMaxIntegerBytes = 20;
  bool has_integer = false;
  for (size_t index = 0, offset = 0; index < sizes.size(); offset += sizes[index++]) {
    column.values_[index] = offset << kLengthBits | sizes[index];
    has_integer =
        has_integer || (sizes[index] <= kMaxIntegerBytes && text[offset] <= '9' &&
                        IdView::FromText({&text[offset], sizes[index]}).kind != IdKind::kText);
  }
  column.text_ = std::move(text);
  if (!has_integer && !sizes.empty()) return column;
  IdColumn parsed;
  parsed.reserve(sizes.size());
  for (const uint64_t word : column.values_) parsed.Append(IdView::FromText(column.GetText(word)));
  return parsed;
}

void IdColumn::AppendWithKind(const IdView& id) {
  if (id.text.size() > kMaxIdBytes) {
    throw Error(ErrorCode::kInvalidInput, "an id of {} bytes exceeds the limit of {}",
                id.text.size(), kMaxIdBytes);
  }
  if (kinds_.empty()) kinds_.resize(values_.size(), IdKind::kUnsigned);
  kinds_.push_back(id.kind);
  values_.push_back(id.kind == IdKind::kText ? text_.size() << kLengthBits | id.text.size()
                                             : id.bits);
  text_.append(id.text);
}

Buffer IdColumn::Encode() const {
  const std::array<uint64_t, 3> sizes = {values_.size(), kinds_.size(), text_.size()};
  Buffer encoded = Buffer::Allocate(sizeof(sizes) + sizes[0] * 8 + sizes[1] + sizes[2]);
  std::byte* output = WriteBytes(sizes, encoded.mutable_data());
  WriteBytes(text_, WriteBytes(kinds_, WriteBytes(values_, output)));
  return encoded;
}

IdColumn IdColumn::Decode(const Buffer& encoded) {
  Buffer input = encoded;
  std::vector<uint64_t> sizes;
  ReadBytes(input, 3, sizes);
  IdColumn column;
  ReadBytes(input, sizes[0], column.values_);
  ReadBytes(input, sizes[1], column.kinds_);
  ReadBytes(input, sizes[2], column.text_);
  bool is_valid = input.empty() && (sizes[1] == 0 || sizes[1] == sizes[0]);
  for (size_t index = 0; is_valid && index < column.kinds_.size(); ++index) {
    const uint64_t value = column.values_[index];
    is_valid = column.kinds_[index] < IdKind::kText ||
               (column.kinds_[index] == IdKind::kText && (value & kLengthMask) <= kMaxIdBytes &&
                (value >> kLengthBits) + (value & kLengthMask) <= column.text_.size());
  }
  if (!is_valid) throw Error(ErrorCode::kCorruption, "malformed id column");
  return column;
}

}  // namespace dsgd
