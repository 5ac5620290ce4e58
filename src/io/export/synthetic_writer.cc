// Writes a synthetic data set as files.
#include <arrow/io/interfaces.h>
#include <fmt/compile.h>
#include <parquet/api/writer.h>

#include <algorithm>
#include <atomic>

#include "io/arrow_library.h"
#include "io/sources/file_system.h"
#include "io/synthetic/daily_log.h"
#include "io/synthetic/event_log.h"

namespace dsgd {
namespace {

// A shard of a table has about kFileCount files, unless they would be smaller than a row group (1M
// rows) or larger than kMaxRowGroupsPerFile of them.
constexpr uint64_t kFileCount = 128;
constexpr uint64_t kMaxRowGroupsPerFile = 16;

// The rows of one directory.
struct GeneratedTable {
  std::string directory;
  std::string identity;  // Tables with different identities cannot share a directory.
  std::string item_column = "item_id";
  bool has_text_ids = false;
  bool has_values = false;
  bool has_times = false;
  uint64_t chunk_count = 0;
  uint64_t chunks_per_row_group = 0;
  std::function<RatingBatch(uint64_t begin_chunk, uint64_t end_chunk)> generate_rows;
};

// The rows of one file.
struct ChunkRange {
  // Passes on the rows of each row group, and returns their count.
  template <typename Consumer>
  uint64_t GenerateRowGroups(const Consumer& consume) const {
    uint64_t row_count = 0;
    for (uint64_t first = begin; first < end; first += table.chunks_per_row_group) {
      const RatingBatch batch =
          table.generate_rows(first, std::min(end, first + table.chunks_per_row_group));
      if (!batch.values.empty()) consume(batch);
      row_count += batch.values.size();
    }
    return row_count;
  }

  const GeneratedTable& table;
  uint64_t begin;
  uint64_t end;
  std::string location;
};

// Times are Unix seconds.
uint64_t WriteCsv(const ChunkRange& chunks, arrow::io::OutputStream& stream) {
  const GeneratedTable& table = chunks.table;
  const std::string header =
      fmt::format("user_id,{}{}{}\n", table.item_column, table.has_values ? ",value" : "",
                  table.has_times ? ",time" : "");
  ThrowIfFailed(stream.Write(header), chunks.location);
  fmt::memory_buffer text;
  const fmt::appender output(text);
  return chunks.GenerateRowGroups([&](const RatingBatch& batch) {
    for (size_t row = 0; row < batch.values.size(); ++row) {
      const IdView user = batch.users[row];
      const IdView item = batch.items[row];
      if (table.has_text_ids) {
        fmt::format_to(output, FMT_COMPILE("{},{}"), user.text, item.text);
      } else {
        fmt::format_to(output, FMT_COMPILE("{},{}"), user.bits, item.bits);
      }
      if (table.has_values) fmt::format_to(output, FMT_COMPILE(",{}"), batch.values[row]);
      if (table.has_times) fmt::format_to(output, FMT_COMPILE(",{}"), batch.times[row] / 1'000'000);
      text.push_back('\n');
    }
    ThrowIfFailed(stream.Write(std::string_view(text.data(), text.size())), chunks.location);
    text.clear();
  });
}

// Integer ids are int64, which Spark reads without conversion.
std::shared_ptr<parquet::schema::GroupNode> CreateSchema(const GeneratedTable& table) {
  using parquet::LogicalType;
  using parquet::schema::PrimitiveNode;
  constexpr auto kRequired = parquet::Repetition::REQUIRED;
  parquet::schema::NodeVector fields;
  for (const char* name : {"user_id", table.item_column.c_str()}) {
    fields.push_back(
        table.has_text_ids
            ? PrimitiveNode::Make(name, kRequired, LogicalType::String(), parquet::Type::BYTE_ARRAY)
            : parquet::schema::Int64(name, kRequired));
  }
  if (table.has_values) fields.push_back(parquet::schema::Float("value", kRequired));
  if (table.has_times) {
    const auto type =
        LogicalType::Timestamp(/*is_adjusted_to_utc=*/true, LogicalType::TimeUnit::MICROS);
    fields.push_back(PrimitiveNode::Make("time", kRequired, type, parquet::Type::INT64));
  }
  return std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", kRequired, fields));
}

template <typename Writer>
void WriteNextColumn(parquet::RowGroupWriter& group, const typename Writer::T* values,
                     size_t count) {
  static_cast<Writer*>(group.NextColumn())
      ->WriteBatch(static_cast<int64_t>(count), nullptr, nullptr, values);
}

void WriteNextIdColumn(parquet::RowGroupWriter& group, const IdColumn& ids) {
  if (ids.HasOnlyUnsignedIds()) {
    return WriteNextColumn<parquet::Int64Writer>(
        group, reinterpret_cast<const int64_t*>(ids.GetUnsignedIds().data()), ids.size());
  }
  std::vector<parquet::ByteArray> texts(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) texts[row] = ids[row].text;
  WriteNextColumn<parquet::ByteArrayWriter>(group, texts.data(), texts.size());
}

uint64_t WriteParquet(const ChunkRange& chunks,
                      const std::shared_ptr<arrow::io::OutputStream>& stream) {
  const auto properties = parquet::WriterProperties::Builder()
                              .memory_pool(arrow::system_memory_pool())
                              ->compression(arrow::Compression::SNAPPY)
                              ->enable_page_checksum()
                              ->build();
  const auto writer =
      parquet::ParquetFileWriter::Open(stream, CreateSchema(chunks.table), properties);
  const uint64_t row_count = chunks.GenerateRowGroups([&](const RatingBatch& batch) {
    parquet::RowGroupWriter& group = *writer->AppendRowGroup();
    WriteNextIdColumn(group, batch.users);
    WriteNextIdColumn(group, batch.items);
    if (chunks.table.has_values) {
      WriteNextColumn<parquet::FloatWriter>(group, batch.values.data(), batch.values.size());
    }
    if (!chunks.table.has_times) return;
    WriteNextColumn<parquet::Int64Writer>(group, batch.times.data(), batch.times.size());
  });
  writer->Close();
  return row_count;
}

void PrepareDirectory(const FileSystemPath& directory, const std::string& suffix) {
  ThrowIfFailed(directory.file_system->CreateDir(directory.path), directory.path);
  const auto entries = directory.ListEntries(/*is_recursive=*/false);
  for (const auto& file : GetValueOrThrow(entries, directory.location)) {
    const std::string name = file.base_name();
    if (!name.starts_with('.') && !name.ends_with(suffix)) {
      throw Error(ErrorCode::kConflict,
                  "{} belongs to another data set, format or shard count; remove it or choose "
                  "another output directory",
                  file.path());
    }
  }
}

GeneratedTable DescribePairs(const SyntheticSpec& spec, const SyntheticOutput& output) {
  std::string identity = fmt::format("{}/{}", FormatSyntheticSpec(spec), output.shard_count);
  if (output.events.repeat_count)
    identity += fmt::format(",repeats={}", *output.events.repeat_count);
  if (output.events.has_text_ids) identity += ",text_ids";
  const EventLog log(spec, output.events);
  return {.directory = output.directory,
          .identity = identity,
          .has_text_ids = output.events.has_text_ids,
          .has_values = true,
          .has_times = output.events.repeat_count.has_value(),
          .chunk_count = log.GetChunkCount(),
          .chunks_per_row_group = 16,
          .generate_rows = std::bind_front(&EventLog::GenerateRows, log)};
}

// Returns the table of groups, or one table per day. Their identity does not include the days, so
// later days can be added to a directory.
std::vector<GeneratedTable> DescribeDailyLog(const SyntheticSpec& spec,
                                             const SyntheticOutput& output) {
  const auto log = std::make_shared<const DailyLog>(spec);
  const auto describe_table = [&](const std::string& directory, const auto& generate_chunk) {
    return GeneratedTable{.directory = directory,
                          .identity = fmt::format("{}/{}", FormatSyntheticSpec(spec.SelectDay(0)),
                                                  output.shard_count),
                          .item_column = spec.is_group_split ? "group" : "item_id",
                          .has_text_ids = true,
                          .chunk_count = log->GetChunkCount(),
                          .chunks_per_row_group = 256,
                          .generate_rows = [generate_chunk](uint64_t begin, uint64_t end) {
                            RatingBatch rows;
                            for (uint64_t chunk = begin; chunk < end; ++chunk) {
                              const RatingBatch batch = generate_chunk(chunk);
                              for (size_t row = 0; row < batch.values.size(); ++row) {
                                rows.users.Append(batch.users[row]);
                                rows.items.Append(batch.items[row]);
                                rows.values.push_back(batch.values[row]);
                              }
                            }
                            return rows;
                          }};
  };
  if (spec.is_group_split) {
    return {describe_table(output.directory, std::bind_front(&DailyLog::GenerateGroups, log))};
  }
  std::vector<GeneratedTable> tables;
  for (int64_t day = spec.first_day; day < spec.first_day + spec.day_count; ++day) {
    tables.push_back(describe_table(
        fmt::format("{}/{}={}", output.directory, kSyntheticDayColumn, FormatDay(day)),
        std::bind_front(&DailyLog::GeneratePlays, log, day)));
  }
  return tables;
}

// Prepares the table's directory, and appends the files of the shard.
void PlanFiles(const GeneratedTable& table, const SyntheticOutput& output,
               std::vector<ChunkRange>& files) {
  const std::string suffix =
      fmt::format("-{}.{}", Digest::Compute(table.identity).ToHex().substr(0, 8),
                  output.is_csv ? "csv" : "parquet");
  const FileSystemPath directory = OpenFileSystem(table.directory);
  PrepareDirectory(directory, suffix);
  const uint64_t begin = table.chunk_count * output.shard_index / output.shard_count;
  const uint64_t end = table.chunk_count * (output.shard_index + 1) / output.shard_count;
  const uint64_t step =
      table.chunks_per_row_group *
      std::clamp<uint64_t>((end - begin) / kFileCount / table.chunks_per_row_group, 1,
                           kMaxRowGroupsPerFile);
  for (uint64_t first = begin; first < end; first += step) {
    files.push_back({table, first, std::min(first + step, end),
                     fmt::format("{}/part-{:08}{}", directory.location, first, suffix)});
  }
}

}  // namespace

uint64_t plugin::WriteSyntheticShard(const SyntheticSpec& spec, const SyntheticOutput& output,
                                     Executor& executor) {
  const std::vector<GeneratedTable> tables =
      spec.HasDays() ? DescribeDailyLog(spec, output) : std::vector{DescribePairs(spec, output)};
  std::vector<ChunkRange> files;
  for (const GeneratedTable& table : tables) PlanFiles(table, output, files);
  std::atomic<uint64_t> row_count = 0;
  RunParallelFor(executor, files.size(), [&](size_t index) {
    const ChunkRange& file = files[index];
    WriteAtomically(file.location, [&](const auto& stream) {
      row_count += output.is_csv ? WriteCsv(file, *stream) : WriteParquet(file, stream);
    });
  });
  return row_count;
}

}  // namespace dsgd
