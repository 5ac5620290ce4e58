#include "io/id_list.h"

#include <nlohmann/json.hpp>

#include "io/excluded_ids.h"
#include "unit/io/input_test_support.h"

namespace dsgd {
namespace {

class IdListTest : public InputTest {
 protected:
  static std::vector<std::string> DescribeEntries(const IdList& list) {
    std::vector<std::string> entries;
    list.VisitEntries([&](const ListEntry& entry) {
      entries.push_back(
          fmt::format("{} {} {}", entry.number, entry.id.ToText(), entry.may_be_header));
    });
    return entries;
  }
};

TEST_F(IdListTest, AnOpenListHasTheEntriesOfTheWholeText) {
  std::string text;
  for (int index = 0; index < 60'000; ++index) {
    const bool is_in_long_line = index >= 20'000 && index < 40'000;
    text += index % 1000 == 0 ? "user" : fmt::format("\u00e9{}", index);
    text += is_in_long_line ? "\r" : std::array{"\n", "\r\n", "\n\n\uFEFF"}[index % 3];
  }
  const std::string path = WriteFile("list.txt", text + "last");
  const IdList list = IdList::Open(path, {});
  EXPECT_TRUE(list.content.empty());
  const std::vector<std::string> entries = DescribeEntries(list);
  EXPECT_EQ(entries.size(), 60'001);
  EXPECT_EQ(entries, DescribeEntries(IdList::ReadOnce(path)));
  const ExcludedIds excluded(list);
  EXPECT_EQ(excluded.GetDigest(), list.ComputeDigest());
  for (int index = 1; index < 70'000; ++index) {
    ASSERT_EQ(excluded.Contains(IdView::FromText(fmt::format("\u00e9{}", index))),
              index < 60'000 && index % 1000 != 0);
  }
}

TEST_F(IdListTest, AnOpenListReportsErrorsNearTheEndOfABlock) {
  for (size_t line_count = 64'400; line_count < 65'600; line_count += 37) {
    const auto read_error = [&](const std::string& end) {
      const std::string text = std::string(line_count, '\n') + end + std::string(2000, '\n');
      return CatchError([&] { IdList::Open(WriteFile("list.txt", text), {}).ComputeDigest(); });
    };
    const auto has_line = testing::HasSubstr(fmt::format("line {}:", line_count + 1));
    EXPECT_THAT(read_error("\xff"), has_line);
    EXPECT_THAT(read_error("\"a\n" + std::string(100, 'b') + '"'), has_line);
  }
}

TEST_F(IdListTest, AnOpenListSurvivesItsReplacementAndDetectsAnEdit) {
  const std::string path = WriteFile("list.txt", "1\n");
  const IdList replaced = IdList::Open(path, {});
  std::filesystem::rename(WriteFile("new.txt", "2\n"), path);
  EXPECT_THAT(replaced.ListTexts(), testing::ElementsAre("1"));
  const IdList edited = IdList::Open(path, {});
  WriteFile("list.txt", "3\n");
  EXPECT_THAT(CatchError([&] { edited.ListTexts(); }, ErrorCode::kIo),
              testing::HasSubstr("has changed"));
}

TEST_F(IdListTest, AnOpenListIgnoresANewModificationTimeAndAppendedLines) {
  const std::string path = WriteFile("list.txt", "1\n2\n");
  const IdList list = IdList::Open(path, {});
  std::filesystem::last_write_time(path, std::filesystem::file_time_type());
  EXPECT_THAT(list.ListTexts(), testing::ElementsAre("1", "2"));
  WriteFile("list.txt", "1\n2\n3\n");
  EXPECT_THAT(list.ListTexts(), testing::ElementsAre("1", "2"));
  WriteFile("list.txt", "1\n");
  EXPECT_THAT(CatchError([&] { list.ListTexts(); }, ErrorCode::kIo),
              testing::HasSubstr("has changed"));
}

TEST_F(IdListTest, AJsonListIsParsedInBlocksAndSurvivesItsEncoding) {
  std::vector<std::string> ids;
  ids.reserve(600'000);
  for (int index = 0; index < 600'000; ++index)
    ids.push_back(fmt::format("\U0001F3B5{}{}", index, index % 7 == 0 ? "\"\\\n," : "]"));
  const IdList list = IdList::Open(WriteFile("a.ids.json", "\uFEFF" + Json(ids).dump(1)), {});
  EXPECT_TRUE(list.content.empty());
  std::vector<Buffer> blobs;
  list.Encode([&](Buffer blob) { blobs.push_back(std::move(blob)); });
  EXPECT_EQ(blobs.size(), 3);
  EXPECT_TRUE(list.ListTexts() == ids);
  EXPECT_TRUE(IdList::Decode(3, [&](size_t index) { return blobs[index]; }).ListTexts() == ids);
}

TEST_F(IdListTest, AMalformedJsonListIsRefused) {
  for (const char* text : {"", "[", R"(["a")", R"(["a",])", R"(["a" "b"])", R"([,"a"])", "[1]",
                           R"([["a"]])", "[][]", R"(["\x"])", "[\"\n\"]", R"(["a\"])"}) {
    EXPECT_THAT(CatchError([&] { IdList::Open(WriteFile("a.ids.json", text), {}).ListTexts(); }),
                testing::HasSubstr("is not a JSON array of strings"))
        << text;
  }
  EXPECT_TRUE(IdList::Open(WriteFile("a.ids.json", " [ ]\n"), {}).ListTexts().empty());
}

}  // namespace
}  // namespace dsgd
