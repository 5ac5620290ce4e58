// Writes a model from several processes, to a shared directory or to S3.
// journal/design/publishing.md explains how each fences a delayed writer.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "io/export/output_layout.h"
#include "io/export/version_root.h"
#include "io/shared_output.h"

namespace dsgd {

// These implement SharedOutput::Open, for a resolved location.
std::unique_ptr<SharedOutput> OpenSharedDirectory(DirectoryStore& store, Publication publication);
std::unique_ptr<SharedOutput> OpenSharedPrefix(ObjectStore& store, Publication publication);

// What the two have in common: the files of a publication.
class SharedFileOutput : public SharedOutput {
 public:
  SharedFileOutput(FileStore& store, Publication publication);

  void WriteStripe(uint32_t stripe, const Shard& shard) final;
  void WriteRankingPart(uint32_t stripe, const RankingTableSchema& schema,
                        const RankingProducer& produce_batches) final;

 protected:
  // Writes one durable file, which appears whole or not at all.
  virtual void WriteFile(const std::string& relative_path, const WriteContent& write_content) = 0;

  std::set<std::string> ListPartPaths() const;
  std::string GetRankingLabel() const;
  static std::string GetRankingMarkerPath();
  // Returns those of `files` that are in a table but not of this publication.
  std::vector<std::string> ListForeignPaths(const FileSizes& files) const;
  // Throws kConflict unless the target, which has `files` and is never replaced, holds this model
  // and no file that this publication lacks.
  void RequireSameModel(FileStore& store, const FileSizes& files) const;
  Error MakeOtherTopKError() const;
  // Runs a step that follows the commit point. Its error is added to `warnings`.
  static void RunCleanup(std::vector<std::string>& warnings, const std::function<void()>& step);
  // Throws unless `files` have every part. Then only model.json remains to be written.
  void CompleteTables(const FileSizes& files);

  const Publication publication_;
  const std::optional<VersionRoot> root_;
  const std::string target_;  // The model directory.
  const ExportIdentity identity_;
  const OutputLayout layout_ = CreateLayout(OutputKind::kModel);
};

}  // namespace dsgd
