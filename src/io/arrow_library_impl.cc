// The implementation of ArrowLibrary, and the entry point of libdsgd_arrow.so.
#include "io/arrow_library.h"
#include "io/export/file_output.h"
#include "io/export/model_directory.h"
#include "io/export/shared_file_output.h"
#include "io/export/synthetic_writer.h"
#include "io/sources/file_source.h"
#include "io/sources/file_system.h"

namespace dsgd {
namespace {

class ArrowLibraryImpl : public ArrowLibrary {
 public:
  void ListFileSplits(const std::vector<std::string>& inputs, bool is_validation,
                      const InputOptions& options, Objective objective, const AllowedRoots& roots,
                      InputListing& listing) const override {
    dsgd::ListFileSplits(inputs, is_validation, options, objective, roots, listing);
  }

  SplitSummary ReadFileSplit(
      const proto::input::SplitDescriptor& split, const InputOptions& options, Objective objective,
      const AllowedRoots& roots,
      const std::function<void(const RatingBatch&)>& consume) const override {
    return dsgd::ReadFileSplit(split, options, objective, roots, consume);
  }

  ReleaseHandle CountSteps(std::atomic<uint64_t>& step_count) const override {
    return SetArrowCallCounter(step_count);
  }

  uint64_t WriteSyntheticShard(const SyntheticSpec& spec, const SyntheticOutput& output,
                               Executor& executor) const override {
    return dsgd::WriteSyntheticShard(spec, output, executor);
  }

  std::string FindModelDirectory(const std::string& location) const override {
    return FindParquetModel(location);
  }

  std::unique_ptr<FactorSource> OpenModelDirectory(const std::string& location) const override {
    return OpenParquetModel(location);
  }

  std::unique_ptr<ModelOutput> OpenModelOutput(const std::string& location,
                                               const ExportIdentity& identity) const override {
    return OpenFileOutput(location, identity);
  }

  std::unique_ptr<SharedOutput> OpenSharedOutput(Publication publication) const override {
    if (IsS3Location(publication.location)) {
      return OpenSharedPrefix(ObjectStore::GetDefault(), std::move(publication));
    }
    return OpenSharedDirectory(DirectoryStore::GetDefault(), std::move(publication));
  }

  void FinalizeS3() const override { dsgd::FinalizeS3(); }
};

// It is never destroyed, so that it outlives every thread and static object that may use it.
const ArrowLibrary* const kLibrary = new ArrowLibraryImpl();

}  // namespace

const ArrowLibraryEntry kDsgdArrowPlugin = {.version = DSGD_VERSION, .library = kLibrary};

}  // namespace dsgd
