// The interface of libdsgd_arrow.so, which is built from io/sources and io/export and holds all
// code that needs Arrow's libraries. They add 30 MB to a process and most of its start-up time, so
// every program, tests included, loads them on first use (journal/measurements/memory.md).
//
// The library has its own copy of the modules that it calls.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/executor.h"
#include "io/content_reader.h"
#include "io/factor_source.h"
#include "io/footer_cache.h"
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

// The arguments of OpenInputSource.
struct SourceSpec {
  InputOptions options;
  Objective objective;
  AllowedRoots roots;
  ListingCheck check_listing;  // May be empty.
  std::shared_ptr<FooterCache> footers = std::make_shared<FooterCache>();
};

// Only the library defines these; other code calls them through ArrowLibrary. They are thread-safe,
// block, and throw Error.
namespace plugin {

// Appends the splits of `inputs`, and the state of each file to listing.fingerprint. It opens only
// a few files per input, so its time does not depend on the files' sizes.
void ListFileSplits(const std::vector<std::string>& inputs, bool is_validation,
                    const SourceSpec& spec, InputListing& listing);

// See InputSource::ReadSplit. It fails if the file has changed since it was listed.
SplitSummary ReadFileSplit(const proto::input::SplitDescriptor& split, const SourceSpec& spec,
                           const std::function<void(const RatingBatch&)>& consume);

// Writes one shard of the split that `spec` names into output.directory, and returns its row count.
// Each file appears atomically. Shards may share a directory and may be written again; files of any
// other data set in it cause kConflict.
uint64_t WriteSyntheticShard(const SyntheticSpec& spec, const SyntheticOutput& output,
                             Executor& executor);

// See io/factor_source.h, ModelOutput::Open and, for a resolved location, SharedOutput::Open.
std::string FindModelDirectory(const std::string& location, const std::vector<std::string>& roots);
std::unique_ptr<FactorSource> OpenModelDirectory(const std::string& location,
                                                 const std::vector<std::string>& roots);
std::unique_ptr<ModelOutput> OpenModelOutput(const std::string& location,
                                             const ExportIdentity& identity);
std::unique_ptr<SharedOutput> OpenSharedOutput(Publication publication);

}  // namespace plugin

struct ArrowLibrary {
  const char* version;  // DSGD_VERSION. It stays the first field.
  decltype(&plugin::ListFileSplits) list_file_splits;
  decltype(&plugin::ReadFileSplit) read_file_split;
  decltype(&plugin::WriteSyntheticShard) write_synthetic_shard;
  decltype(&plugin::FindModelDirectory) find_model_directory;
  decltype(&plugin::OpenModelDirectory) open_model_directory;
  decltype(&plugin::OpenModelOutput) open_model_output;
  decltype(&plugin::OpenSharedOutput) open_shared_output;
  std::string (*read_whole_file)(const std::string& location, const AllowedRoots& roots);
  ContentReader (*open_object)(const std::string& location, const AllowedRoots& roots);
  ReleaseHandle (*count_steps)(std::atomic<uint64_t>&);  // See InputSource::CountSteps.
  void (*finalize_s3)();                                 // See S3ShutdownGuard.
};

// Loads the library on the first call. Throws kIo if it is missing or of another release.
const ArrowLibrary& GetArrowLibrary();

// A main function that may use S3 holds one, since Arrow must finalize S3 before exit and does not
// support an atexit handler. It does not load the library.
struct S3ShutdownGuard {
  ~S3ShutdownGuard();
};

// The library's entry point. Only the library defines it.
extern "C" const ArrowLibrary kDsgdArrowPlugin;

}  // namespace dsgd
