#include "io/sources/parquet_column.h"

#include <absl/strings/ascii.h>
#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/compute/exec.h>
#include <arrow/record_batch.h>
#include <arrow/util/utf8.h>
#include <parquet/column_reader.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <set>
#include <span>

#include "base/short_text.h"
#include "io/csv_id.h"
#include "io/sources/file_system.h"
#include "io/sources/row_collector.h"

namespace dsgd {
namespace {

constexpr int64_t kRowsPerRead = 1024;
// The decoder of DELTA_BYTE_ARRAY copies a shared prefix into every value of one read.
constexpr int64_t kRowsPerDeltaRead = 16;
constexpr int64_t kBinarySampleRows = 256;
constexpr size_t kBinarySampleValueCount = 8;
constexpr int kMaxBinarySampleBatches = 1024;
constexpr uint32_t kNullSize = UINT32_MAX;

arrow::Type::type GetValueTypeId(const parquet::arrow::SchemaField& field) {
  const arrow::DataType& type = *field.field->type();
  if (type.id() != arrow::Type::DICTIONARY) return type.storage_id();
  return static_cast<const arrow::DictionaryType&>(type).value_type()->id();
}

bool IsPrintableText(std::string_view bytes) {
  return std::ranges::none_of(bytes, absl::ascii_iscntrl) && arrow::util::ValidateUTF8(bytes);
}

bool IsAscii(std::string_view text) {
  constexpr size_t kBlockBytes = 256;  // A constant count lets the compiler vectorize the loop.
  uint8_t bits = 0;
  for (; text.size() >= kBlockBytes; text.remove_prefix(kBlockBytes)) {
    for (size_t index = 0; index < kBlockBytes; ++index) bits |= text[index];
  }
  for (const char character : text) bits |= character;
  return bits < 0x80;
}

}  // namespace

bool IsNumericField(const parquet::arrow::SchemaField& field) {
  const arrow::Type::type type = GetValueTypeId(field);
  return arrow::is_numeric(type) || arrow::is_decimal(type);
}

ParquetColumn::ParquetColumn(parquet::arrow::FileReader& reader,
                             const parquet::arrow::SchemaField& field, bool is_time,
                             const std::string& location)
    : reader_(reader), column_index_(field.column_index), location_(location) {
  const arrow::Type::type type = GetValueTypeId(field);
  if (arrow::is_base_binary_like(type) || arrow::is_binary_view_like(type) ||
      type == arrow::Type::FIXED_SIZE_BINARY) {
    kind_ = Kind::kBytes;
  } else if (arrow::is_decimal(type)) {
    kind_ = Kind::kDecimal;
  } else if (arrow::is_floating(type)) {
    kind_ = Kind::kFloat;
    float_precision_bits_ = type == arrow::Type::DOUBLE ? 53 : type == arrow::Type::FLOAT ? 24 : 11;
  } else if (type == arrow::Type::UINT64) {
    kind_ = Kind::kUnsigned;
  } else if (is_time && (type == arrow::Type::TIMESTAMP || arrow::is_date(type))) {
    kind_ = Kind::kTime;
  } else if (!arrow::is_integer(type) && (type != arrow::Type::BOOL || is_time) &&
             type != arrow::Type::NA) {
    throw Error(kInvalid, "{}: column {} has type {}; expected {}a number or a string{}", location,
                QuoteText(field.field->name()), field.field->type()->ToString(),
                is_time ? "a timestamp, a date, " : "",
                type == arrow::Type::STRUCT ? "; set its column option to COLUMN.FIELD" : "");
  }
  descriptor_ = reader.manifest().descr->Column(column_index_);
}

bool ParquetColumn::HasUntypedBytes() const {
  return kind_ == Kind::kBytes && descriptor_->logical_type()->is_none();
}

bool ParquetColumn::ContradictsText(std::string_view bytes) const {
  return !is_hexadecimal_ && HasUntypedBytes() && std::ranges::any_of(bytes, absl::ascii_iscntrl);
}

void ParquetColumn::DetectBinaryValues() {
  if (!HasUntypedBytes()) return;
  arrow::util::InitializeUTF8();
  // One id may have the first rows, and may be printable by chance.
  std::set<std::string, std::less<>> values;
  int batch_count = 0;
  const auto is_complete = [&] {
    return values.size() >= kBinarySampleValueCount ||
           (!values.empty() && batch_count >= kMaxBinarySampleBatches);
  };
  for (int group = 0; group < reader_.num_row_groups() && !is_complete(); ++group) {
    for (OpenRowGroup(group, kBinarySampleRows); !is_complete() && ReadBatch() > 0; ++batch_count) {
      for (int64_t index = 0; index < row_count_; ++index) {
        if (!IsNull(index)) values.emplace(GetText(index));
      }
    }
  }
  is_hexadecimal_ = 2 * std::ranges::count_if(values, IsPrintableText) < std::ssize(values);
}

void ParquetColumn::OpenRowGroup(int group_index, int64_t batch_size) {
  batch_size_ = batch_size;
  if (kind_ != Kind::kBytes) {
    reader_.set_batch_size(batch_size);
    batches_ = GetValueOrThrow(reader_.GetRecordBatchReader({group_index}, {column_index_}),
                               location_, kInvalid);
    return;
  }
  const auto group = reader_.parquet_reader()->RowGroup(group_index);
  const auto chunk = group->metadata()->ColumnChunk(column_index_);
  const bool has_delta =
      std::ranges::count(chunk->encodings(), parquet::Encoding::DELTA_BYTE_ARRAY) > 0;
  rows_per_read_ = has_delta ? kRowsPerDeltaRead : kRowsPerRead;
  bytes_reader_ = group->Column(column_index_);
}

int64_t ParquetColumn::ReadBatch() {
  if (kind_ != Kind::kBytes) {
    const auto batch = GetValueOrThrow(batches_->Next(), location_, kInvalid);
    if (batch == nullptr) return 0;
    std::shared_ptr<arrow::Array> array = batch->column(0);
    while (array->type_id() == arrow::Type::STRUCT) {  // It has only the selected field.
      array = GetValueOrThrow(static_cast<const arrow::StructArray&>(*array).GetFlattenedField(
                                  0, arrow::system_memory_pool()),
                              location_, kInvalid);
    }
    SetBatch(*array);
  } else if (descriptor_->physical_type() == parquet::Type::BYTE_ARRAY) {
    row_count_ = ReadBytesBatch<parquet::ByteArrayReader>();
  } else {
    row_count_ = ReadBytesBatch<parquet::FixedLenByteArrayReader>();
  }
  CountArrowCall();
  return row_count_;
}

void ParquetColumn::SetBatch(const arrow::Array& array) {
  auto options = arrow::compute::CastOptions::Safe(arrow::int64());
  options.allow_time_truncate = true;
  if (kind_ == Kind::kUnsigned) options.to_type = arrow::uint64();
  if (kind_ == Kind::kFloat) options.to_type = arrow::float64();
  if (kind_ == Kind::kDecimal) options.to_type = arrow::large_utf8();
  if (kind_ == Kind::kTime) options.to_type = arrow::timestamp(arrow::TimeUnit::MICRO);
  arrow::compute::ExecContext context(arrow::system_memory_pool());
  array_ = GetValueOrThrow(arrow::compute::Cast(array, options.to_type, options, &context),
                           location_, kInvalid);
  has_nulls_ = array_->null_count() > 0;
  numbers_ = array_->data()->GetValues<uint64_t>(1);
  row_count_ = array_->length();
}

template <typename Reader>
int64_t ParquetColumn::ReadBytesBatch() {
  auto& reader = static_cast<Reader&>(*bytes_reader_);
  const int16_t defined_level = descriptor_->max_definition_level();
  std::vector<int16_t> levels(rows_per_read_);
  std::vector<typename Reader::T> values(rows_per_read_);
  slots_.clear();
  text_size_ = 0;
  while (std::ssize(slots_) < batch_size_) {
    int64_t value_count = 0;
    const int64_t row_count =
        reader.ReadBatch(std::min(rows_per_read_, batch_size_ - std::ssize(slots_)), levels.data(),
                         nullptr, values.data(), &value_count);
    if (row_count == 0) break;
    if constexpr (std::is_same_v<Reader, parquet::ByteArrayReader>) {
      if (value_count == row_count && !is_hexadecimal_ &&
          TryAppendTexts(std::span(values).first(row_count))) {
        continue;
      }
    }
    for (int64_t row = 0, value_index = 0; row < row_count; ++row) {
      if (levels[row] != defined_level) {
        slots_.push_back({0, kNullSize});
      } else if (value_index < value_count) {
        AppendValue(values[value_index++]);
      } else {
        throw Error(kInvalid, "{}: a page has too few values; the file is corrupt", location_);
      }
    }
  }
  return std::ssize(slots_);
}

// The usual case. The first loop also fetches the values, which a dictionary scatters.
bool ParquetColumn::TryAppendTexts(std::span<const parquet::ByteArray> values) {
  size_t end = text_size_;
  for (const parquet::ByteArray& value : values) {
    if (value.len > kMaxIdBytes) return false;
    end += value.len;
    __builtin_prefetch(value.ptr);
    __builtin_prefetch(value.ptr + value.len);
  }
  if (end > text_.size()) text_.resize(2 * end);
  slots_.resize(slots_.size() + values.size());
  TextSlot* slot = &slots_[slots_.size() - values.size()];
  char* const text = text_.data();
  uint32_t offset = std::exchange(text_size_, end);
  for (const parquet::ByteArray value : values) {
    *slot++ = {offset, value.len};
    CopyShortText(std::string_view(value), text + offset);
    offset += value.len;
  }
  return true;
}

inline void ParquetColumn::AppendText(std::string_view text) {
  if (text_size_ + kMaxIdBytes >= text_.size()) text_.resize(2 * (text_size_ + kMaxIdBytes));
  const size_t size = std::min<size_t>(text.size(), kMaxIdBytes + 1);
  slots_.emplace_back(static_cast<uint32_t>(text_size_), static_cast<uint32_t>(text.size()));
  std::copy_n(text.begin(), size, text_.data() + text_size_);
  text_size_ += size;
}

void ParquetColumn::AppendHexadecimal(std::string_view bytes, bool is_uuid) {
  if (bytes.size() > kMaxIdBytes) return AppendText(bytes);  // It is too long either way.
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<char, 2 * kMaxIdBytes> text;
  char* end = text.data();
  for (size_t index = 0; index < bytes.size(); ++index) {
    if (is_uuid && index >= 4 && index <= 10 && index % 2 == 0) *end++ = '-';
    const auto byte = static_cast<uint8_t>(bytes[index]);
    *end++ = kDigits[byte / 16];
    *end++ = kDigits[byte % 16];
  }
  AppendText({text.data(), end});
}

inline void ParquetColumn::AppendValue(const parquet::ByteArray& value) {
  if (is_hexadecimal_) return AppendHexadecimal(std::string_view(value), /*is_uuid=*/false);
  AppendText(std::string_view(value));
}

void ParquetColumn::AppendValue(const parquet::FixedLenByteArray& value) {
  const std::string_view bytes(parquet::ByteArray(descriptor_->type_length(), value.ptr));
  const bool is_uuid = descriptor_->logical_type()->is_UUID();
  if (is_uuid || is_hexadecimal_) return AppendHexadecimal(bytes, is_uuid);
  AppendText(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
}

bool ParquetColumn::IsNull(int64_t index) const {
  if (kind_ == Kind::kBytes) return slots_[index].size == kNullSize;
  return has_nulls_ && array_->IsNull(index);
}

std::string_view ParquetColumn::GetText(int64_t index) const {
  if (kind_ == Kind::kDecimal) {
    return static_cast<const arrow::LargeStringArray&>(*array_).GetView(index);
  }
  const auto [offset, size] = slots_[index];
  return {text_.data() + offset, std::min<size_t>(size, kMaxIdBytes + 1)};
}

double ParquetColumn::GetNumber(int64_t index) const {
  if (kind_ == Kind::kFloat) return std::bit_cast<double>(numbers_[index]);
  return kind_ == Kind::kSigned ? static_cast<double>(static_cast<int64_t>(numbers_[index]))
                                : static_cast<double>(numbers_[index]);
}

std::optional<RowTime> ParquetColumn::GetTime(int64_t index, TimeParser& parser) const {
  if (HoldsText()) return parser.ParseText(GetText(index));
  if (kind_ == Kind::kFloat) return parser.ConvertFloat(GetNumber(index));
  const auto number = static_cast<int64_t>(numbers_[index]);
  if (kind_ == Kind::kUnsigned && number < 0) return std::nullopt;
  return HoldsTimes() ? number : parser.ConvertInteger(number);
}

std::string ParquetColumn::FormatField(int64_t index) const {
  if (HoldsText()) return std::string(GetText(index));
  return kind_ == Kind::kSigned ? fmt::to_string(static_cast<int64_t>(numbers_[index]))
                                : fmt::to_string(GetNumber(index));
}

bool ParquetColumn::IsValidId(int64_t index) const {
  if (kind_ == Kind::kBytes)
    return slots_[index].size <= kMaxIdBytes && !ContradictsText(GetText(index));
  if (IsNull(index)) return false;
  if (kind_ != Kind::kFloat) return true;
  // pandas stores an integer column as floating point if it ever had a missing value. Beyond the
  // type's precision, several ids may have been rounded to one.
  const double number = GetNumber(index);
  return std::abs(number) < static_cast<double>(uint64_t{1} << float_precision_bits_) &&
         number == std::trunc(number);
}

IdView ParquetColumn::GetId(int64_t index) const {
  if (kind_ == Kind::kBytes) return IdView::FromText(GetText(index));
  if (kind_ == Kind::kSigned) return IdView::FromSigned(static_cast<int64_t>(numbers_[index]));
  if (kind_ == Kind::kUnsigned) return IdView::FromUnsigned(numbers_[index]);
  if (kind_ == Kind::kFloat) return IdView::FromSigned(static_cast<int64_t>(GetNumber(index)));
  // Arrow writes 0 as "0E-10" if the scale is large.
  const std::string_view text = GetText(index);
  return IdView::FromText(text.starts_with("0E") ? "0" : RemoveZeroFraction(text));
}

std::string ParquetColumn::DescribeInvalidId(int64_t index, std::string_view role) const {
  if (IsNull(index)) return fmt::format("the {} id is null", role);
  if (kind_ == Kind::kBytes) {
    if (slots_[index].size > kMaxIdBytes) return DescribeLongId(role, slots_[index].size);
    return fmt::format("the {} id is binary, but the first ids are text; write the ids as strings",
                       role);
  }
  const double number = GetNumber(index);
  if (number != std::trunc(number)) {
    return fmt::format("the {} id {} is not an exact integer", role, number);
  }
  return fmt::format(
      "the {} id {} is not an exact integer: a float{} column rounds different ids from 2^{} on to "
      "one; write the original ids as integers or strings",
      role, number, std::bit_ceil(static_cast<unsigned>(float_precision_bits_)),
      float_precision_bits_);
}

// The ids are valid UTF-8 if their concatenation is, and none starts with a continuation byte.
std::optional<IdColumn> ParquetColumn::TryGetTextIds() const {
  std::vector<uint32_t> sizes(slots_.size());
  for (size_t index = 0; index < slots_.size(); ++index) {
    const uint32_t size = slots_[index].size;
    if (size == 0 || size > kMaxIdBytes) return std::nullopt;
    sizes[index] = size;
  }
  const std::string_view text(text_.data(), text_size_);
  if (ContradictsText(text)) return std::nullopt;
  const auto starts_within_character = [&](TextSlot slot) {
    return (text[slot.offset] & 0xc0) == 0x80;
  };
  if (!IsAscii(text) &&
      (!arrow::util::ValidateUTF8(text) || std::ranges::any_of(slots_, starts_within_character))) {
    return std::nullopt;
  }
  return IdColumn::FromTexts(std::string(text), sizes);
}

std::optional<IdColumn> ParquetColumn::TryGetIds() const {
  if (kind_ == Kind::kBytes) return TryGetTextIds();
  if (has_nulls_ || (kind_ != Kind::kSigned && kind_ != Kind::kUnsigned)) return std::nullopt;
  const std::span ids(numbers_, row_count_);
  if (kind_ == Kind::kSigned &&
      std::reduce(ids.begin(), ids.end(), uint64_t{0}, std::bit_or()) >> 63) {
    return std::nullopt;
  }
  return IdColumn({ids.begin(), ids.end()});
}

std::optional<std::vector<float>> ParquetColumn::TryGetValues() const {
  if (has_nulls_ || HoldsText()) return std::nullopt;
  std::vector<float> values(row_count_);
  for (int64_t index = 0; index < row_count_; ++index) values[index] = RoundValue(GetNumber(index));
  return values;
}

std::optional<std::vector<RowTime>> ParquetColumn::TryGetTimes(TimeParser& parser) const {
  if (has_nulls_ || HoldsText()) return std::nullopt;
  if (HoldsTimes()) return std::vector<RowTime>(numbers_, numbers_ + row_count_);
  std::vector<RowTime> times(row_count_);
  for (int64_t index = 0; index < row_count_; ++index) {
    const auto time = GetTime(index, parser);
    if (!time) return std::nullopt;
    times[index] = *time;
  }
  return times;
}

std::optional<std::array<RowTime, 2>> ParquetColumn::FindTimeBounds(int group_index,
                                                                    TimeParser& parser) {
  if (kind_ != Kind::kTime && kind_ != Kind::kSigned) return std::nullopt;
  const auto group = reader_.parquet_reader()->metadata()->RowGroup(group_index);
  const auto statistics = group->ColumnChunk(column_index_)->statistics();
  std::array<std::shared_ptr<arrow::Scalar>, 2> bounds;
  if (!statistics || !statistics->HasMinMax() || statistics->null_count() > 0 ||
      !parquet::arrow::StatisticsAsScalars(*statistics, &bounds[0], &bounds[1]).ok()) {
    return std::nullopt;
  }
  std::array<RowTime, 2> times{};
  std::array<int64_t, 2> numbers{};
  for (size_t index = 0; index < bounds.size(); ++index) {
    SetBatch(*GetValueOrThrow(
        arrow::MakeArrayFromScalar(*bounds[index], 1, arrow::system_memory_pool()), location_));
    const auto time = GetTime(0, parser);
    if (!time) return std::nullopt;
    times[index] = *time;
    numbers[index] = static_cast<int64_t>(numbers_[0]);
  }
  if (!HoldsTimes() && !parser.IsMonotonic(numbers[0], numbers[1])) return std::nullopt;
  return times;
}

}  // namespace dsgd
