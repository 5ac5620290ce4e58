#include "io/export/part_writer.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/column_page.h>
#include <parquet/column_writer.h>
#include <parquet/file_writer.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "io/model_verification.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

constexpr size_t kPageBytes = size_t{512} << 10;  // Stays in the L2 cache until it is written.
constexpr size_t kRowGroupBytes = size_t{16} << 20;
constexpr char kElementDefinitionLevel = 2;

parquet::schema::NodePtr MakeSchema(IdType id_type, bool has_trend_scales) {
  using parquet::LogicalType;
  using parquet::Repetition;
  using parquet::Type;
  using parquet::schema::GroupNode;
  using parquet::schema::PrimitiveNode;
  const auto id =
      id_type == IdType::kString
          ? PrimitiveNode::Make("id", Repetition::REQUIRED, LogicalType::String(), Type::BYTE_ARRAY)
          : PrimitiveNode::Make("id", Repetition::REQUIRED,
                                LogicalType::Int(64, id_type == IdType::kInt64), Type::INT64);
  // An optional element makes the Arrow type equal to the default list<float32>.
  const auto element = PrimitiveNode::Make("element", Repetition::OPTIONAL, Type::FLOAT);
  const auto features = GroupNode::Make("features", Repetition::REQUIRED,
                                        {GroupNode::Make("list", Repetition::REPEATED, {element})},
                                        LogicalType::List());
  const auto bias = PrimitiveNode::Make("bias", Repetition::REQUIRED, Type::FLOAT);
  parquet::schema::NodeVector fields = {id, features, bias};
  if (has_trend_scales)
    fields.push_back(PrimitiveNode::Make("trend_scale", Repetition::REQUIRED, Type::FLOAT));
  return GroupNode::Make("schema", Repetition::REQUIRED, fields);
}

// Appends a run of Parquet's RLE encoding: a varint of twice the length, then the level.
void AppendRun(size_t length, char level, std::string& output) {
  if (length == 0) return;
  size_t header = length * 2;
  for (; header >= 0x80; header >>= 7) output.push_back(static_cast<char>(header | 0x80));
  output.push_back(static_cast<char>(header));
  output.push_back(level);
}

// Returns the repetition and definition levels of a page of `row_count` lists of `rank` values.
std::string EncodeLevels(size_t row_count, size_t rank) {
  std::string repetition;
  for (size_t row = 0; row < row_count; ++row) {
    AppendRun(1, 0, repetition);
    AppendRun(rank - 1, 1, repetition);
  }
  std::string definition;
  AppendRun(row_count * rank, kElementDefinitionLevel, definition);
  std::string levels;
  for (const std::string* section : {&repetition, &definition}) {
    const auto size = static_cast<uint32_t>(section->size());
    levels.append(reinterpret_cast<const char*>(&size), sizeof(size)).append(*section);
  }
  return levels;
}

// Parquet's column writer takes two levels per value, which costs several times more than the
// values do. All lists have one length, so the pages of `features` are assembled here instead; see
// journal/design/model-export.md.
class PartWriter {
 public:
  PartWriter(const Shard& shard, Side side, const ModelInfo& model,
             std::shared_ptr<arrow::io::OutputStream> sink)
      : shard_(shard),
        side_(side),
        id_type_(model.GetIdType(side)),
        has_trend_scales_(model.HasTrendScales(side)),
        sink_(std::move(sink)) {
    schema_.Init(MakeSchema(id_type_, has_trend_scales_));
  }

  void Write(uint32_t stripe, const std::string& model_digest) {
    ThrowIfFailed(sink_->Write("PAR1", 4), "cannot write a Parquet header");
    const auto file = parquet::FileMetaDataBuilder::Make(&schema_, properties_);
    const size_t row_count = shard_.GetTable(side_).ids.size();
    // WriteIds holds a string, a view and a parquet::ByteArray for each string id.
    const size_t id_bytes =
        id_type_ != IdType::kString
            ? sizeof(uint64_t)
            : 64 + shard_.GetTable(side_).ids.GetTextBytes() / std::max<size_t>(row_count, 1);
    const size_t group_rows =
        kRowGroupBytes / ((shard_.header.rank + 1) * sizeof(float) + id_bytes);
    for (size_t first = 0; first < row_count; first += group_rows) {
      WriteRowGroup(first, std::min(group_rows, row_count - first), *file->AppendRowGroup());
    }
    PartSummary id_summary;
    id_summary.AddIds(shard_.GetTable(side_).ids);
    const auto footer =
        arrow::key_value_metadata({kPartDigestKey, kPartChecksumKey, kPartIdChecksumKey},
                                  {model_digest, FormatPartChecksum(summary_, side_, stripe),
                                   FormatPartChecksum(id_summary, side_, stripe)});
    if (has_trend_scales_)
      footer->Append(kPartTrendChecksumKey, FormatPartChecksum(trend_summary_, side_, stripe));
    parquet::WriteFileMetaData(*file->Finish(footer), sink_.get());
  }

 private:
  void WriteRowGroup(size_t first, size_t row_count, parquet::RowGroupMetaDataBuilder& group) {
    std::vector<float> biases(row_count);
    group.set_num_rows(std::ssize(biases));
    int64_t byte_count = WriteIds(first, row_count, group.NextColumnChunk());
    byte_count += WriteFeatures(first, biases, group.NextColumnChunk());
    byte_count += WriteColumn<parquet::FloatWriter>(biases, group.NextColumnChunk());
    if (has_trend_scales_) {
      const std::vector<float> scales = shard_.ReadTrendScales(first, row_count);
      trend_summary_.AddTrendScales(scales);
      byte_count += WriteColumn<parquet::FloatWriter>(scales, group.NextColumnChunk());
    }
    group.Finish(byte_count);
  }

  std::unique_ptr<parquet::PageWriter> OpenPages(parquet::ColumnChunkMetaDataBuilder* chunk) {
    return parquet::PageWriter::Open(sink_, parquet::Compression::UNCOMPRESSED, chunk);
  }

  template <typename Writer>
  int64_t WriteColumn(const std::vector<typename Writer::T>& values,
                      parquet::ColumnChunkMetaDataBuilder* chunk) {
    const auto writer = parquet::ColumnWriter::Make(chunk, OpenPages(chunk), properties_.get());
    static_cast<Writer&>(*writer).WriteBatch(values.size(), nullptr, nullptr, values.data());
    return writer->Close();
  }

  int64_t WriteIds(size_t first, size_t row_count, parquet::ColumnChunkMetaDataBuilder* chunk) {
    const IdColumn& ids = shard_.GetTable(side_).ids;
    if (id_type_ == IdType::kString) {
      std::vector<std::string> texts(row_count);
      for (size_t row = 0; row < row_count; ++row) texts[row] = ids[first + row].ToText();
      const std::vector<std::string_view> views(texts.begin(), texts.end());
      return WriteColumn<parquet::ByteArrayWriter>({views.begin(), views.end()}, chunk);
    }
    std::vector<int64_t> values(row_count);
    for (size_t row = 0; row < row_count; ++row) {
      const IdView id = ids[first + row];
      values[row] = static_cast<int64_t>(id.bits);
      const bool is_negative = id_type_ == IdType::kInt64 && values[row] < 0;
      if (id.kind != (is_negative ? IdKind::kNegative : IdKind::kUnsigned)) {
        throw Error(ErrorCode::kCorruption, "id {:?} does not fit the model's id type",
                    id.ToText());
      }
    }
    return WriteColumn<parquet::Int64Writer>(values, chunk);
  }

  // Also fills `biases`, whose size is the number of rows.
  int64_t WriteFeatures(size_t first, std::span<float> biases,
                        parquet::ColumnChunkMetaDataBuilder* chunk) {
    const size_t rank = shard_.header.rank;
    const size_t page_rows = std::min(biases.size(), kPageBytes / (rank * sizeof(float)));
    std::string levels = EncodeLevels(page_rows, rank);
    // The levels end where the aligned values begin.
    const size_t level_capacity = levels.size() / sizeof(float) + 1;
    std::vector<float> page(level_capacity + page_rows * rank);
    float* const values = page.data() + level_capacity;
    const auto pages = OpenPages(chunk);
    int64_t byte_count = 0;
    for (size_t row = 0; row < biases.size(); row += page_rows) {
      const size_t row_count = std::min(page_rows, biases.size() - row);
      if (row_count < page_rows) levels = EncodeLevels(row_count, rank);
      uint8_t* const start = reinterpret_cast<uint8_t*>(values) - levels.size();
      std::ranges::copy(levels, start);
      shard_.ReadFactors(side_, first + row, {values, row_count * rank},
                         biases.subspan(row, row_count));
      summary_.AddRows({&shard_.GetTable(side_).ids,
                        first + row,
                        {values, row_count * rank},
                        biases.subspan(row, row_count)});
      const auto value_count = static_cast<int32_t>(row_count * rank);
      const int64_t size = std::ssize(levels) + value_count * int64_t{sizeof(float)};
      byte_count += pages->WriteDataPage(parquet::DataPageV1(
          std::make_shared<arrow::Buffer>(start, size), value_count, parquet::Encoding::PLAIN,
          parquet::Encoding::RLE, parquet::Encoding::RLE, size));
    }
    pages->Close(/*has_dictionary=*/false, /*fallback=*/false);
    return byte_count;
  }

  const Shard& shard_;
  const Side side_;
  const IdType id_type_;
  const bool has_trend_scales_;
  const std::shared_ptr<arrow::io::OutputStream> sink_;
  const std::shared_ptr<parquet::WriterProperties> properties_ =
      parquet::WriterProperties::Builder()
          .disable_dictionary()
          ->memory_pool(arrow::system_memory_pool())
          ->build();
  parquet::SchemaDescriptor schema_;
  PartSummary summary_;
  PartSummary trend_summary_;
};

}  // namespace

void WriteModelPart(uint32_t stripe, const Shard& shard, Side side, const ModelInfo& model,
                    const std::shared_ptr<arrow::io::OutputStream>& sink) {
  PartWriter(shard, side, model, sink).Write(stripe, model.digest);
}

}  // namespace dsgd
