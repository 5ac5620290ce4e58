#include <arrow/api.h>
#include <arrow/io/file.h>
#include <arrow/json/from_string.h>
#include <parquet/arrow/writer.h>

#include <sstream>

#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Type = std::shared_ptr<arrow::DataType>;

struct TestColumn {
  std::string name;
  Type type;
  std::string json;
};

class ParquetReaderTest : public InputTest {
 protected:
  std::string WriteColumns(const std::vector<TestColumn>& columns, int64_t group_rows = 2) {
    arrow::FieldVector fields;
    arrow::ArrayVector arrays;
    for (const TestColumn& column : columns) {
      fields.push_back(arrow::field(column.name, column.type));
      arrays.push_back(*arrow::json::ArrayFromJSONString(column.type, column.json));
    }
    const std::string path = directory / "input.parquet";
    EXPECT_TRUE(parquet::arrow::WriteTable(
                    *arrow::Table::Make(arrow::schema(fields, footer), arrays),
                    arrow::system_memory_pool(), *arrow::io::FileOutputStream::Open(path),
                    group_rows, parquet::default_writer_properties(),
                    parquet::ArrowWriterProperties::Builder().store_schema()->build())
                    .ok());
    return path;
  }

  // Writes three rows, with `column` in place of the default column of its name.
  std::string WriteWithColumn(const TestColumn& column) {
    std::vector<TestColumn> columns = {
        {"value", arrow::float32(), "[1, 1, 1]"},
        {"extra",
         arrow::struct_({arrow::field("a", arrow::int8()), arrow::field("b", arrow::int8())}),
         "[null, null, null]"},
        {"item_id", arrow::int64(), "[5, 5, 5]"},
        {"user_id", arrow::int64(), "[4, 4, 4]"}};
    *std::ranges::find(columns, column.name, &TestColumn::name) = column;
    return WriteColumns(columns);
  }

  std::shared_ptr<arrow::KeyValueMetadata> footer;
};

TEST_F(ParquetReaderTest, ReadsNumericIdTypes) {
  for (const Type& type :
       {arrow::int8(), arrow::uint16(), arrow::int32(), arrow::uint32(), arrow::int64(),
        arrow::uint64(), arrow::float64(), arrow::dictionary(arrow::int8(), arrow::int64())}) {
    EXPECT_THAT(ReadRows(WriteWithColumn({"user_id", type, "[1, 2, 3]"})),
                ElementsAre("1|5|1", "2|5|1", "3|5|1"))
        << type->ToString();
    EXPECT_FALSE(summary.has_string_users);
  }
  EXPECT_THAT(
      ReadRows(WriteWithColumn({"user_id", arrow::int64(), "[0, -9223372036854775808, -1]"})),
      ElementsAre("0|5|1", "-9223372036854775808|5|1", "-1|5|1"));
  for (const auto& [type, json] : std::vector<std::pair<Type, std::string>>{
           {arrow::uint64(), "[0, 18446744073709551615, 10]"},
           {arrow::decimal128(38, 0), R"(["0", "18446744073709551615", "10"])"},
           {arrow::decimal128(38, 10),
            R"(["0.0000000000", "18446744073709551615.0000000000", "10.0000000000"])"}}) {
    EXPECT_THAT(ReadRows(WriteWithColumn({"user_id", type, json})),
                ElementsAre("0|5|1", "18446744073709551615|5|1", "10|5|1"));
  }
}

TEST_F(ParquetReaderTest, ReadsStringIdTypes) {
  for (const Type& type : {arrow::utf8(), arrow::large_utf8(), arrow::binary(), arrow::utf8_view(),
                           arrow::dictionary(arrow::int8(), arrow::utf8())}) {
    EXPECT_THAT(ReadRows(WriteWithColumn({"item_id", type, R"(["007", "7", "NA"])"})),
                ElementsAre("4|007|1", "4|7|1", "4|NA|1"))
        << type->ToString();
    EXPECT_TRUE(summary.has_string_items);
    EXPECT_FALSE(summary.has_string_users);
  }
}

TEST_F(ParquetReaderTest, GivesTheSameValuesAsCsv) {
  const TextRows expected = ReadRows(WriteFile("input.csv", "4,5,0.1\n4,5,-3.3\n4,5,16777217\n"));
  for (const Type& type : {arrow::float32(), arrow::float64()}) {
    EXPECT_EQ(ReadRows(WriteWithColumn({"value", type, "[0.1, -3.3, 16777217]"})), expected);
  }
  for (const Type& type : {arrow::decimal128(10, 1), arrow::utf8()}) {
    EXPECT_EQ(ReadRows(WriteWithColumn({"value", type, R"(["0.1", "-3.3", "16777217.0"])"})),
              expected);
  }
  EXPECT_THAT(ReadRows(WriteWithColumn({"value", arrow::int16(), "[-1, 0, 7]"})),
              ElementsAre("4|5|-1", "4|5|0", "4|5|7"));
  EXPECT_THAT(ReadRows(WriteWithColumn({"value", arrow::boolean(), "[true, false, true]"})),
              ElementsAre("4|5|1", "4|5|0", "4|5|1"));
}

TEST_F(ParquetReaderTest, NamesTheFileRowAndCause) {
  for (const auto& [column, cause] : std::vector<std::pair<TestColumn, std::string>>{
           {{"user_id", arrow::int64(), "[1, 2, null]"}, "the user id is null"},
           {{"item_id", arrow::utf8(), R"(["a", "b", null])"}, "the item id is null"},
           {{"item_id", arrow::float64(), "[1, 2, 2.5]"},
            "the item id 2.5 is not an exact integer"},
           {{"value", arrow::float32(), "[1, 2, null]"}, "the value is null"},
           {{"value", arrow::float32(), "[1, 2, NaN]"}, "the value is NaN"},
           {{"value", arrow::float64(), "[1, 2, 1e300]"}, "the value 1e+300 is not finite"}}) {
    options.max_skipped_rows = 0;
    EXPECT_THAT(GetReadError(WriteWithColumn(column)), HasSubstr("input.parquet, row 3: " + cause));
    options.max_skipped_rows = 1;
    EXPECT_EQ(ReadRows(WriteWithColumn(column)).size(), 2);
    EXPECT_EQ(summary.skipped_row_count, 1);
  }
}

TEST_F(ParquetReaderTest, RejectsUnusableFiles) {
  EXPECT_THAT(GetReadError(WriteWithColumn({"value", arrow::list(arrow::int8()), "[[], [], []]"})),
              HasSubstr("column \"value\" has type list"));
  EXPECT_THAT(GetReadError(WriteColumns({{"user_id", arrow::int64(), "[]"}})),
              HasSubstr("no rows"));
  const std::string path = WriteWithColumn({"value", arrow::int8(), "[1, 2, 3]"});
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(GetReadError(path), HasSubstr("input.parquet: Parquet magic bytes not found"));
}

TEST_F(ParquetReaderTest, RefusesAPageSizeBeyondTheColumnChunk) {
  objective = Objective::kPlays;
  for (const TestColumn& users : {TestColumn{"user_id", arrow::int64(), "[1]"},
                                  TestColumn{"user_id", arrow::utf8(), R"(["abcd"])"}}) {
    const std::string path = WriteColumns({users, {"item_id", arrow::int64(), "[2]"}});
    std::string bytes = (std::stringstream() << std::ifstream(path).rdbuf()).str();
    // The Thrift header of the first page has its type, its uncompressed size and its stored size.
    ASSERT_EQ(bytes.substr(0, 10), "PAR1\x15\x04\x15\x10\x15\x10");
    bytes.replace(9, 1, "\xFE\xFF\xFF\xFF\x07");  // 1 GiB
    EXPECT_THAT(GetReadError(WriteFile("corrupt.parquet", bytes)),
                HasSubstr("exceeds its column chunk; the file is corrupt"));
  }
}

TEST_F(ParquetReaderTest, RangesYieldEachRowGroupOnce) {
  objective = Objective::kPlays;
  const std::string path = WriteColumns({{"user_id", arrow::int64(), "[1, 2, 3, 4, 5]"},
                                         {"item_id", arrow::int64(), "[6, 7, 8, 9, 0]"}},
                                        1);
  for (const int range_count : {1, 2, 7, 100}) {
    EXPECT_THAT(ReadRanges(path, range_count),
                ElementsAre("1|6|1", "2|7|1", "3|8|1", "4|9|1", "5|0|1"));
  }
}

TEST_F(ParquetReaderTest, RefusesAnIcebergDataFileWithoutItsTable) {
  footer = arrow::key_value_metadata({"iceberg.schema"}, {"{}"});
  EXPECT_THAT(GetReadError(WriteWithColumn({"value", arrow::float32(), "[1, 2, 3]"})),
              HasSubstr("data file of an Iceberg table"));
}

}  // namespace
}  // namespace dsgd
