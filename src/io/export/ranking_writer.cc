// Writes one part of a ranking table: the best items of each user or item.
#include <arrow/array/array_nested.h>
#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/array/util.h>
#include <arrow/table.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/writer.h>

#include "io/export/part_writer.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

constexpr const char* kErrorContext = "cannot write a ranking table";

std::shared_ptr<arrow::DataType> GetArrowType(IdType type) {
  if (type == IdType::kString) return arrow::utf8();
  return type == IdType::kInt64 ? arrow::int64() : arrow::uint64();
}

std::shared_ptr<arrow::Array> ConvertIds(const IdColumn& ids, IdType type) {
  if (type == IdType::kString) {
    arrow::StringBuilder builder(arrow::system_memory_pool());
    for (size_t row = 0; row < ids.size(); ++row) {
      ThrowIfFailed(builder.Append(ids[row].ToText()), kErrorContext);
    }
    return GetValueOrThrow(builder.Finish(), kErrorContext);
  }
  std::vector<uint64_t> values(ids.size());
  for (size_t row = 0; row < ids.size(); ++row) values[row] = ids[row].bits;
  return arrow::MakeArray(
      arrow::ArrayData::Make(GetArrowType(type), static_cast<int64_t>(ids.size()),
                             {nullptr, arrow::Buffer::FromVector(std::move(values))}));
}

std::shared_ptr<arrow::Array> ConvertFlags(const std::vector<bool>& flags) {
  arrow::BooleanBuilder builder(arrow::system_memory_pool());
  ThrowIfFailed(builder.AppendValues(flags), kErrorContext);
  return GetValueOrThrow(builder.Finish(), kErrorContext);
}

std::shared_ptr<arrow::Array> MakeLists(const RankingBatch& batch,
                                        const std::shared_ptr<arrow::Array>& values) {
  return std::make_shared<arrow::ListArray>(arrow::list(values->type()), batch.ids.size(),
                                            arrow::Buffer::Wrap(batch.offsets), values);
}

}  // namespace

void WriteRankingPart(const RankingTableSchema& schema, const RankingProducer& produce_batches,
                      const std::shared_ptr<arrow::io::OutputStream>& sink) {
  arrow::FieldVector fields = {
      arrow::field("id", GetArrowType(schema.id_type), false),
      arrow::field("items", arrow::list(GetArrowType(schema.item_id_type)), false),
      arrow::field("scores", arrow::list(arrow::float32()), false)};
  if (schema.has_fallback_column)
    fields.push_back(arrow::field("fallback", arrow::boolean(), false));
  const auto arrow_schema = arrow::schema(fields);
  const auto properties = parquet::WriterProperties::Builder()
                              .disable_dictionary()
                              ->enable_dictionary("items.list.element")
                              ->memory_pool(arrow::system_memory_pool())
                              ->build();
  const auto writer =
      GetValueOrThrow(parquet::arrow::FileWriter::Open(*arrow_schema, arrow::system_memory_pool(),
                                                       sink, properties),
                      kErrorContext);
  produce_batches([&](const RankingBatch& batch) {
    const auto scores =
        std::make_shared<arrow::FloatArray>(batch.scores.size(), arrow::Buffer::Wrap(batch.scores));
    arrow::ArrayVector columns = {ConvertIds(batch.ids, schema.id_type),
                                  MakeLists(batch, ConvertIds(batch.items, schema.item_id_type)),
                                  MakeLists(batch, scores)};
    if (schema.has_fallback_column) columns.push_back(ConvertFlags(batch.fallbacks));
    ThrowIfFailed(writer->WriteTable(*arrow::Table::Make(arrow_schema, columns)), kErrorContext);
  });
  ThrowIfFailed(writer->AddKeyValueMetadata(
                    arrow::key_value_metadata({kPartDigestKey}, {schema.model_digest})),
                kErrorContext);
  ThrowIfFailed(writer->Close(), kErrorContext);
}

}  // namespace dsgd
