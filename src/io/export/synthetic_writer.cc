// Writes a synthetic data set as files.
#include <arrow/io/interfaces.h>
#include <fmt/compile.h>
#include <parquet/api/writer.h>

#include <algorithm>
#include <atomic>

#include "io/arrow_library.h"
#include "io/sources/file_system.h"
#include "io/synthetic/event_log.h"

namespace dsgd {
namespace {

// A shard has about kFileCount files, unless they would be smaller than a row group (1M rows) or
// larger than 16M rows.
constexpr uint64_t kFileCount = 128;
constexpr uint64_t kChunksPerRowGroup = 16;
constexpr uint64_t kMaxChunksPerFile = 256;

struct ChunkRange {
  // Passes on the rows of each row group, and returns their count.
  template <typename Consumer>
  uint64_t GenerateRowGroups(const Consumer& consume) const {
    uint64_t row_count = 0;
    for (uint64_t first = begin; first < end; first += kChunksPerRowGroup) {
      const RatingBatch batch = log.GenerateRows(first, std::min(end, first + kChunksPerRowGroup));
      consume(batch);
      row_count += batch.values.size();
    }
    return row_count;
  }

  const EventLog& log;
  uint64_t begin;
  uint64_t end;
};

// Times are Unix seconds.
uint64_t WriteCsv(const ChunkRange& chunks, arrow::io::OutputStream& stream,
                  const std::string& path) {
  const EventLogOptions& options = chunks.log.GetOptions();
  fmt::memory_buffer text;
  const fmt::appender output(text);
  fmt::format_to(output, "user_id,item_id,value{}\n", options.repeat_count ? ",time" : "");
  return chunks.GenerateRowGroups([&](const RatingBatch& batch) {
    for (size_t row = 0; row < batch.values.size(); ++row) {
      const IdView user = batch.users[row];
      const IdView item = batch.items[row];
      if (options.has_text_ids) {
        fmt::format_to(output, FMT_COMPILE("{},{},{}"), user.text, item.text, batch.values[row]);
      } else {
        fmt::format_to(output, FMT_COMPILE("{},{},{}"), user.bits, item.bits, batch.values[row]);
      }
      if (options.repeat_count)
        fmt::format_to(output, FMT_COMPILE(",{}"), batch.times[row] / 1'000'000);
      text.push_back('\n');
    }
    ThrowIfFailed(stream.Write(std::string_view(text.data(), text.size())), path);
    text.clear();
  });
}

// Integer ids are int64, which Spark reads without conversion.
std::shared_ptr<parquet::schema::GroupNode> CreateSchema(const EventLogOptions& options) {
  using parquet::LogicalType;
  using parquet::schema::PrimitiveNode;
  constexpr auto kRequired = parquet::Repetition::REQUIRED;
  parquet::schema::NodeVector fields;
  for (const char* name : {"user_id", "item_id"}) {
    fields.push_back(
        options.has_text_ids
            ? PrimitiveNode::Make(name, kRequired, LogicalType::String(), parquet::Type::BYTE_ARRAY)
            : parquet::schema::Int64(name, kRequired));
  }
  fields.push_back(parquet::schema::Float("value", kRequired));
  if (options.repeat_count) {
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
      parquet::ParquetFileWriter::Open(stream, CreateSchema(chunks.log.GetOptions()), properties);
  const uint64_t row_count = chunks.GenerateRowGroups([&](const RatingBatch& batch) {
    parquet::RowGroupWriter& group = *writer->AppendRowGroup();
    WriteNextIdColumn(group, batch.users);
    WriteNextIdColumn(group, batch.items);
    WriteNextColumn<parquet::FloatWriter>(group, batch.values.data(), batch.values.size());
    if (batch.times.empty()) return;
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

}  // namespace

uint64_t plugin::WriteSyntheticShard(const SyntheticSpec& spec, const SyntheticOutput& output,
                                     Executor& executor) {
  std::string identity = fmt::format("{}/{}", FormatSyntheticSpec(spec), output.shard_count);
  if (output.events.repeat_count)
    identity += fmt::format(",repeats={}", *output.events.repeat_count);
  if (output.events.has_text_ids) identity += ",text_ids";
  const std::string suffix = fmt::format("-{}.{}", Digest::Compute(identity).ToHex().substr(0, 8),
                                         output.is_csv ? "csv" : "parquet");
  const FileSystemPath directory = OpenFileSystem(output.directory);
  PrepareDirectory(directory, suffix);

  const EventLog log(spec, output.events);
  const uint64_t begin = log.GetChunkCount() * output.shard_index / output.shard_count;
  const uint64_t end = log.GetChunkCount() * (output.shard_index + 1) / output.shard_count;
  const uint64_t step =
      std::clamp((end - begin) / kFileCount / kChunksPerRowGroup * kChunksPerRowGroup,
                 kChunksPerRowGroup, kMaxChunksPerFile);
  std::atomic<uint64_t> row_count = 0;
  RunParallelFor(executor, (end - begin + step - 1) / step, [&](size_t index) {
    const uint64_t first = begin + index * step;
    const ChunkRange chunks{log, first, std::min(first + step, end)};
    const std::string location = fmt::format("{}/part-{:08}{}", directory.location, first, suffix);
    WriteAtomically(location, [&](const auto& stream) {
      row_count +=
          output.is_csv ? WriteCsv(chunks, *stream, location) : WriteParquet(chunks, stream);
    });
  });
  return row_count;
}

}  // namespace dsgd
