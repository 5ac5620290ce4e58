#include <gmock/gmock.h>

#include <filesystem>

#include "base/error.h"
#include "io/export/shared_file_output.h"

namespace dsgd {
namespace {

class RetentionTest : public testing::Test, public DirectoryStore {
 protected:
  RetentionTest() {
    for (uint64_t version = 1; version <= 3; ++version) PublishVersion(version, 0);
  }
  ~RetentionTest() override { std::filesystem::remove_all(root_); }

  // The model has no parts. Returns the warnings.
  std::vector<std::string> PublishVersion(uint64_t version, uint64_t keep_versions) {
    const Json metadata = {
        {"format_version", 1}, {"digest", std::string(32, 'a')}, {"dataset", {{"grid_size", 0}}}};
    const auto output =
        OpenSharedDirectory(*this, {.location = root_ / "{version}",
                                    .attempt_id = std::to_string(version),
                                    .metadata = metadata,
                                    .model = "m",
                                    .version = version,
                                    .last_version = version,
                                    .keep_versions = keep_versions,
                                    .overwrites = true,
                                    .report_progress = [this] { ++progress_count_; }});
    output->Prepare();
    return output->Commit();
  }

  const std::filesystem::path root_ =
      std::filesystem::canonical(testing::TempDir()) / ("retention-" + std::to_string(getpid()));
  std::string protected_path_;
  int progress_count_ = 0;

 public:
  bool RenameEntry(const std::string& source, const std::string& target) override {
    if (source == protected_path_) throw Error(ErrorCode::kIo, "cannot rename {}", source);
    return DirectoryStore::RenameEntry(source, target);
  }
};

TEST_F(RetentionTest, AVersionThatCannotBeDeletedDoesNotProtectLaterOnes) {
  protected_path_ = root_ / "1";
  EXPECT_THAT(PublishVersion(4, 1), testing::ElementsAre(testing::HasSubstr(protected_path_)));
  EXPECT_FALSE(exists(root_ / "2") || exists(root_ / "3"));
}

TEST_F(RetentionTest, EachDeletedVersionCountsAsProgress) {
  PublishVersion(4, 1);
  EXPECT_EQ(progress_count_, 3);
}

}  // namespace
}  // namespace dsgd
