// The interface of libdsgd_arrow.so, which is built from io/sources and io/export and holds all
// code that needs Arrow's libraries. They add 30 MB to a process and most of its start-up time, so
// every program, tests included, loads them on first use (journal/memory.md).
//
// The library has its own copy of the modules that it calls.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/executor.h"
#include "io/factor_source.h"
#include "io/input_source.h"
#include "io/model_output.h"
#include "io/shared_output.h"
#include "io/split.pb.h"
#include "io/synthetic/event_log.h"

namespace dsgd {

struct SyntheticOutput {
  std::string directory;  // A local path or an s3:// prefix.
  bool is_csv = false;
  uint64_t shard_index = 0;
  uint64_t shard_count = 1;
  EventLogOptions events;
};

// Thread-safe. The methods block, and throw Error.
class ArrowLibrary {
 public:
  virtual ~ArrowLibrary() = default;

  // Appends the splits of `inputs`, and the state of each file to listing.fingerprint. It opens
  // only a few files per input, so its time does not depend on the files' sizes.
  virtual void ListFileSplits(const std::vector<std::string>& inputs, bool is_validation,
                              const InputOptions& options, Objective objective,
                              const AllowedRoots& roots, InputListing& listing) const = 0;

  // See InputSource::ReadSplit. It fails if the file has changed since it was listed.
  virtual SplitSummary ReadFileSplit(
      const proto::input::SplitDescriptor& split, const InputOptions& options, Objective objective,
      const AllowedRoots& roots, const std::function<void(const RatingBatch&)>& consume) const = 0;

  // See InputSource::CountSteps.
  virtual ReleaseHandle CountSteps(std::atomic<uint64_t>& step_count) const = 0;

  // Writes one shard of the split that `spec` names into output.directory, and returns its row
  // count. Each file appears atomically. Shards may share a directory and may be written again;
  // files of any other data set in it cause kConflict.
  virtual uint64_t WriteSyntheticShard(const SyntheticSpec& spec, const SyntheticOutput& output,
                                       Executor& executor) const = 0;

  // Other modules call these through io/factor_source.h and ModelOutput::Open.
  virtual std::string FindModelDirectory(const std::string& location) const = 0;
  virtual std::unique_ptr<FactorSource> OpenModelDirectory(const std::string& location) const = 0;
  virtual std::unique_ptr<ModelOutput> OpenModelOutput(const std::string& location,
                                                       const ExportIdentity& identity) const = 0;
  // See SharedOutput::Open. The location is resolved.
  virtual std::unique_ptr<SharedOutput> OpenSharedOutput(Publication publication) const = 0;

  // See S3ShutdownGuard.
  virtual void FinalizeS3() const = 0;
};

// Loads the library on the first call. Throws kIo if it is missing or of another release.
const ArrowLibrary& GetArrowLibrary();

// A main function that may use S3 holds one, since Arrow must finalize S3 before exit and does not
// support an atexit handler. It does not load the library.
struct S3ShutdownGuard {
  ~S3ShutdownGuard();
};

struct ArrowLibraryEntry {
  const char* version;  // DSGD_VERSION. It stays the first field.
  const ArrowLibrary* library;
};

// The library's entry point. Only the library defines it.
extern "C" const ArrowLibraryEntry kDsgdArrowPlugin;

}  // namespace dsgd
