#include <gtest/gtest.h>

#include <filesystem>

#include "base/release_handle.h"
#include "io/export/file_store.h"

namespace dsgd {
namespace {

// The store's paths were resolved when they were checked, so a link in one has appeared since.
TEST(DirectoryStoreTest, ChangesNothingThroughASymbolicLink) {
  namespace fs = std::filesystem;
  const fs::path root = fs::canonical(testing::TempDir()) / ("store-" + std::to_string(getpid()));
  const ReleaseHandle cleanup = MakeReleaseHandle([&] { fs::remove_all(root); });
  fs::create_directories(root / "outside/model");
  fs::create_directory(root / "staging");
  fs::create_directory_symlink(root / "outside", root / "link");
  DirectoryStore& store = DirectoryStore::GetDefault();
  EXPECT_ANY_THROW(store.WriteFile(root / "link/file", MakeTextWriter("text")));
  EXPECT_ANY_THROW(store.CreateDirectory(root / "link/directory"));
  EXPECT_ANY_THROW(store.ExchangeEntries(root / "staging", root / "link/model"));
  EXPECT_ANY_THROW(store.RenameEntry(root / "staging", root / "link/other"));
  store.RemoveTree(root / "link/model");
  EXPECT_EQ(std::vector<fs::path>(fs::directory_iterator(root / "outside"), {}),
            std::vector{root / "outside/model"});
}

}  // namespace
}  // namespace dsgd
