#include <absl/strings/match.h>
#include <arrow/io/interfaces.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/reader.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "io/sources/column_sample.h"
#include "io/sources/file_readers.h"
#include "io/sources/file_system.h"
#include "io/sources/parquet_column.h"

namespace dsgd {

struct ParquetFooter {
  struct RowGroup {
    uint64_t midpoint = 0;  // An offset in the file.
    int64_t row_count = 0;
  };

  std::shared_ptr<parquet::FileMetaData> metadata;
  std::vector<RowGroup> row_groups;
  int64_t max_chunk_size = 0;  // The most bytes or values of a column chunk.
};

namespace {

// Decoded columns of this many rows stay in the L2 cache. A text column holds up to 1 KB per row.
constexpr int64_t kNumberBatchRows = 32768;
constexpr int64_t kTextBatchRows = 2048;
// Per column. It bounds memory for any row group size, and is the size of an S3 request.
constexpr int64_t kReadBufferBytes = int64_t{4} << 20;
constexpr int64_t kSampleBufferBytes = int64_t{64} << 10;  // A larger page is still read at once.

// Arrow allocates the size in a page header, up to 2 GiB, before it compares it with the column
// chunk. This pool refuses an allocation that no chunk in the footer can need.
class PageMemoryPool : public arrow::ProxyMemoryPool {
 public:
  explicit PageMemoryPool(const ParquetFooter& footer)
      : ProxyMemoryPool(arrow::system_memory_pool()),
        max_chunk_size_(std::max(footer.max_chunk_size, kMinChunkSize)) {}

  arrow::Status Allocate(int64_t size, int64_t alignment, uint8_t** data) override {
    ARROW_RETURN_NOT_OK(CheckSize(size));
    return ProxyMemoryPool::Allocate(size, alignment, data);
  }

  arrow::Status Reallocate(int64_t old_size, int64_t size, int64_t alignment,
                           uint8_t** data) override {
    ARROW_RETURN_NOT_OK(CheckSize(size));
    return ProxyMemoryPool::Reallocate(old_size, size, alignment, data);
  }

 private:
  // A decoded dictionary has 16 bytes for each 4 stored ones, and a decoded length 4 for each
  // value.
  arrow::Status CheckSize(int64_t size) const {
    if (size / 4 <= max_chunk_size_) return arrow::Status::OK();
    return arrow::Status::Invalid("a page needs ", size,
                                  " bytes, which exceeds its column chunk; the file is corrupt");
  }

  static constexpr int64_t kMinChunkSize = int64_t{32}
                                           << 20;  // It covers the reader's other buffers.

  const int64_t max_chunk_size_;
};

// Returns call(), and converts the Parquet library's exceptions to Error.
auto ConvertExceptions(const InputFile& file, const auto& call) {
  try {
    return call();
  } catch (const parquet::ParquetStatusException& error) {
    throw MakeArrowError(error.status(), file.location, kInvalid);
  } catch (const parquet::ParquetException& error) {
    throw Error(kInvalid, "{}: {}", file.location, error.what());
  }
}

ParquetFooter ReadFooter(const InputFile& file) {
  return ConvertExceptions(file, [&] {
    const parquet::ReaderProperties properties(arrow::system_memory_pool());
    ParquetFooter footer{parquet::ParquetFileReader::Open(file.content, properties)->metadata()};
    CountArrowCall();
    for (int index = 0; index < footer.metadata->num_row_groups(); ++index) {
      const auto group = footer.metadata->RowGroup(index);
      uint64_t byte_count = 0;
      for (int column = 0; column < group->num_columns(); ++column) {
        const auto chunk = group->ColumnChunk(column);
        byte_count += chunk->total_compressed_size();
        footer.max_chunk_size = std::max(
            {footer.max_chunk_size, chunk->total_uncompressed_size(), chunk->num_values()});
      }
      const uint64_t offset =
          group->num_columns() > 0 ? group->ColumnChunk(0)->data_page_offset() : 0;
      footer.row_groups.push_back(
          {std::min(offset + byte_count / 2, file.size - 1), group->num_rows()});
    }
    return footer;
  });
}

// Returns read(parquet::arrow::FileReader&). Each column is read in parts of `buffer_bytes`.
auto RunWithReader(const InputFile& file, const ParquetFooter& footer, int64_t buffer_bytes,
                   const auto& read) {
  PageMemoryPool pool(footer);
  parquet::ReaderProperties properties(&pool);
  properties.enable_buffered_stream();
  properties.set_buffer_size(buffer_bytes);
  properties.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties arrow_properties(/*use_threads=*/false);
  arrow_properties.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
  arrow_properties.set_pre_buffer(false);
  return ConvertExceptions(file, [&] {
    parquet::arrow::FileReaderBuilder builder;
    ThrowIfFailed(builder.Open(file.content, properties, footer.metadata), file.location, kInvalid);
    builder.memory_pool(arrow::system_memory_pool())->properties(arrow_properties);
    return read(*GetValueOrThrow(builder.Build(), file.location, kInvalid));
  });
}

using ParquetFields = std::vector<std::pair<std::string, const parquet::arrow::SchemaField*>>;

// Appends the fields in the struct `parent` that a column option names, as COLUMN.FIELD.
void AppendNamedFields(const std::string& parent_name, const parquet::arrow::SchemaField& parent,
                       const InputOptions& options, ParquetFields& fields) {
  if (parent.field->type()->id() != arrow::Type::STRUCT) return;
  const auto is_named = [&](const std::string& name) {
    return std::ranges::any_of(
        std::array{&options.user_column, &options.item_column, &options.value_column,
                   &options.time_column},
        [&](const auto* option) { return absl::EqualsIgnoreCase(option->value_or(""), name); });
  };
  for (const auto& child : parent.children) {
    const std::string name = fmt::format("{}.{}", parent_name, child.field->name());
    if (is_named(name)) fields.emplace_back(name, &child);
    AppendNamedFields(name, child, options, fields);
  }
}

// Returns what InputLayout::column_indexes counts: the columns, and then the selected fields.
ParquetFields ListFields(const parquet::arrow::FileReader& reader, const InputOptions& options) {
  const auto& columns = reader.manifest().schema_fields;
  ParquetFields fields;
  for (const auto& column : columns) fields.emplace_back(column.field->name(), &column);
  for (const auto& column : columns)
    AppendNamedFields(column.field->name(), column, options, fields);
  return fields;
}

// Returns the first fields of a column that are not missing, or none if its type is a timestamp or
// a date.
std::vector<std::string> SampleFields(parquet::arrow::FileReader& reader,
                                      const parquet::arrow::SchemaField& field,
                                      const std::string& location) {
  ParquetColumn column(reader, field, /*is_time=*/true, location);
  std::vector<std::string> fields;
  if (column.HoldsTimes()) return fields;
  for (int group = 0; group < reader.num_row_groups(); ++group) {
    column.OpenRowGroup(group, kTextBatchRows);
    while (const int64_t row_count = column.ReadBatch()) {
      for (int64_t index = 0; index < row_count; ++index) {
        if (column.IsNull(index)) continue;
        if (std::string text = column.FormatField(index); !IsMissingValue(text))
          fields.push_back(std::move(text));
        if (fields.size() == kSampleRowCount) return fields;
      }
    }
  }
  return fields;
}

// Returns whether the column has numbers, or strings that may be counts and are not named as an id
// or a code.
bool MayHoldNumbers(const parquet::arrow::FileReader& reader,
                    const parquet::arrow::SchemaField& field) {
  constexpr std::array<std::string_view, 6> kLabelSuffixes = {"id",  "code", "version",
                                                              "zip", "upc",  "ean"};
  if (IsNumericField(field)) return true;
  const std::string name = NormalizeName(field.field->name());
  return field.is_leaf() &&
         reader.manifest().descr->Column(field.column_index)->logical_type()->is_string() &&
         std::ranges::none_of(kLabelSuffixes, [&](auto suffix) { return name.ends_with(suffix); });
}

// TableInspector cannot find a table whose metadata is stored apart from its data. Such a table
// marks its files with field ids, and some of its writers with nothing else.
void RefuseIcebergFile(const parquet::FileMetaData& metadata, const std::string& location) {
  const auto has_key = [footer = metadata.key_value_metadata()](std::string_view key) {
    return footer != nullptr && footer->Contains(key);
  };
  const parquet::schema::GroupNode& schema = *metadata.schema()->group_node();
  // Protobuf and Thrift write the numbers of their fields there, and some writers 0 for every
  // field.
  const auto ids =
      std::views::iota(0, schema.field_count()) |
      std::views::transform([&](int index) { return schema.field(index)->field_id(); });
  const bool has_table_field_ids = !has_key("parquet.proto.class") && !has_key("thrift.class") &&
                                   std::ranges::all_of(ids, [](int id) { return id >= 0; }) &&
                                   std::ranges::count(ids, 0) <= 1;
  if (!has_key("iceberg.schema") && !has_table_field_ids) return;
  throw Error(kInvalid,
              "{} is a data file of an Iceberg table ({}), and may hold deleted and replaced rows; "
              "give a file list (*.files.json) of the live files, as from dsgd.write_file_list",
              location,
              has_key("iceberg.schema") ? "its footer has iceberg.schema"
                                        : "or of a similar one, judging by its field ids");
}

// A sample of the values can only cause an error, so one check of a file is enough.
InputLayout SelectFields(parquet::arrow::FileReader& reader, const LayoutRequest& request,
                         bool checks_values) {
  if (request.list_entry == nullptr) {
    RefuseIcebergFile(*reader.parquet_reader()->metadata(), request.location);
  }
  const ParquetFields schema_fields = ListFields(reader, request.options);
  std::vector<ColumnDescription> columns;
  for (const auto& [name, field] : schema_fields) {
    const auto read_sample = [&, field] {
      return checks_values && MayHoldNumbers(reader, *field)
                 ? SampleFields(reader, *field, request.location)
                 : std::vector<std::string>();
    };
    columns.push_back({name, read_sample});
  }
  return SelectColumns(columns, request);
}

// Passes the rows of the selected columns to a collector.
class RowGroupReader {
 public:
  RowGroupReader(parquet::arrow::FileReader& reader, const InputLayout& layout,
                 const ReadRequest& request)
      : location_(request.location),
        collector_(request, layout, [](uint64_t row, bool) { return fmt::format("row {}", row); }) {
    const ParquetFields fields = ListFields(reader, request.options);
    for (int role = 0; role < kRoleCount; ++role) {
      if (const int index = layout.column_indexes(role); index != kNoColumn) {
        columns_[role] = std::make_unique<ParquetColumn>(reader, *fields[index].second,
                                                         role == kTimeRole, location_);
        if (columns_[role]->HoldsText()) max_batch_size_ = kTextBatchRows;
      }
    }
    for (const ColumnRole role : {kUserRole, kItemRole}) columns_[role]->DetectBinaryValues();
  }

  void ReadRowGroup(int group_index, uint64_t first_row, int64_t row_count) {
    if (const auto& times = columns_[kTimeRole]) {
      const auto bounds = times->FindTimeBounds(group_index, collector_.GetTimeParser());
      if (bounds && collector_.TrySkipRows(bounds->front(), bounds->back())) return;
    }
    for (const auto& column : columns_) {
      if (column) column->OpenRowGroup(group_index, max_batch_size_);
    }
    for (int64_t offset = 0; offset < row_count; offset += max_batch_size_) {
      const int64_t batch_size = std::min(max_batch_size_, row_count - offset);
      for (const auto& column : columns_) {
        if (column && column->ReadBatch() != batch_size) {
          throw Error(kInvalid, "{}, row {}: a column has the wrong length; the file is corrupt",
                      location_, first_row + offset);
        }
      }
      if (TryAppendColumns()) continue;
      for (int64_t index = 0; index < batch_size; ++index) {
        AppendRow(first_row + offset + index, index);
      }
    }
  }

  SplitSummary Finish() {
    ContentEvidence evidence;
    for (const ColumnRole role : {kUserRole, kItemRole}) {
      auto& ids = role == kUserRole ? *evidence.mutable_users() : *evidence.mutable_items();
      ids.set_has_other_text_id(columns_[role]->IsDeclaredAsText());
      if (columns_[role]->IsHexadecimal()) ids.set_binary_location(location_);
    }
    SplitSummary summary = collector_.Finish(std::move(evidence));
    summary.has_string_users = columns_[kUserRole]->IsDeclaredAsText();
    summary.has_string_items = columns_[kItemRole]->IsDeclaredAsText();
    return summary;
  }

 private:
  // The usual case, several times faster than row by row.
  bool TryAppendColumns() {
    auto users = columns_[kUserRole]->TryGetIds();
    auto items = users ? columns_[kItemRole]->TryGetIds() : std::nullopt;
    if (!items) return false;
    auto values = columns_[kValueRole] ? columns_[kValueRole]->TryGetValues()
                                       : std::vector<float>(users->size(), 1);
    auto times = columns_[kTimeRole] ? columns_[kTimeRole]->TryGetTimes(collector_.GetTimeParser())
                                     : std::vector<RowTime>();
    return values && times &&
           collector_.TryAppendBatch(
               {std::move(*users), std::move(*items), std::move(*values), std::move(*times)});
  }

  bool SelectRow(uint64_t row, int64_t index) {
    const ParquetColumn* times = columns_[kTimeRole].get();
    if (times == nullptr) return collector_.SelectRow(row);
    if (times->IsNull(index)) {
      collector_.RejectRow(row, "the time is null");
      return false;
    }
    if (const auto time = times->GetTime(index, collector_.GetTimeParser())) {
      return collector_.SelectRowByTime(*time);
    }
    collector_.RejectTime(row, times->FormatField(index));
    return false;
  }

  void AppendRow(uint64_t row, int64_t index) {
    if (!SelectRow(row, index)) return;
    const ParquetColumn& users = *columns_[kUserRole];
    const ParquetColumn& items = *columns_[kItemRole];
    const ParquetColumn* values = columns_[kValueRole].get();
    if (!users.IsValidId(index)) {
      collector_.RejectRow(row, users.DescribeInvalidId(index, "user"));
    } else if (!items.IsValidId(index)) {
      collector_.RejectRow(row, items.DescribeInvalidId(index, "item"));
    } else if (values && values->IsNull(index)) {
      collector_.RejectRow(row, "the value is null");
    } else if (values && values->HoldsText()) {
      collector_.AppendRow(row, users.GetId(index), items.GetId(index), values->GetText(index));
    } else {
      collector_.AppendRow(row, users.GetId(index), items.GetId(index),
                           values ? values->GetNumber(index) : 1);
    }
  }

  const std::string& location_;
  RowCollector collector_;
  int64_t max_batch_size_ = kNumberBatchRows;
  std::array<std::unique_ptr<ParquetColumn>, kRoleCount> columns_;  // Null for an absent role.
};

}  // namespace

FileSample SampleParquetFile(const InputFile& file) {
  const ParquetFooter footer = ReadFooter(file);
  return {static_cast<double>(footer.metadata->num_rows()) / static_cast<double>(file.size),
          file.size / std::max<size_t>(1, footer.row_groups.size())};
}

InputLayout DetectParquetLayout(const InputFile& file, const LayoutRequest& request) {
  const ParquetFooter footer = ReadFooter(file);
  if (footer.metadata->num_rows() == 0) return {};
  return RunWithReader(file, footer, kSampleBufferBytes, [&](parquet::arrow::FileReader& reader) {
    return SelectFields(reader, request, /*checks_values=*/true);
  });
}

SplitSummary ReadParquetRange(const InputFile& file, const ReadRequest& request,
                              FooterCache& footers) {
  const proto::input::SplitDescriptor& split = request.split;
  const auto footer = footers.GetFooter(
      fmt::format("{:?} {} {} {} {}", file.location, file.size, split.modified_at_ns(),
                  split.entity_tag(), split.file_version()),
      [&] { return std::make_shared<const ParquetFooter>(ReadFooter(file)); });
  if (footer->metadata->num_rows() == 0) {
    if (split.may_be_empty()) return {};
    throw Error(kInvalid, "{}: the file is empty: it has no rows", file.location);
  }
  const InputLayout layout =
      RunWithReader(file, *footer, kSampleBufferBytes, [&](parquet::arrow::FileReader& reader) {
        return SelectFields(reader, request, /*checks_values=*/split.begin() == 0);
      });
  CheckSameColumns(split.layout(), layout);
  return RunWithReader(file, *footer, kReadBufferBytes, [&](parquet::arrow::FileReader& reader) {
    RowGroupReader group_reader(reader, layout, request);
    uint64_t first_row = 1;
    for (int group_index = 0; const auto [midpoint, row_count] : footer->row_groups) {
      if (midpoint >= split.begin() && midpoint < split.end()) {
        group_reader.ReadRowGroup(group_index, first_row, row_count);
      }
      first_row += row_count;
      ++group_index;
    }
    return group_reader.Finish();
  });
}

}  // namespace dsgd
