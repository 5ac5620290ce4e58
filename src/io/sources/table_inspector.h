// Recognizes directories in which not every data file is live: table formats, and the output of
// writers that commit by means of marker files (docs/input.md).
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "io/input_source.h"

namespace dsgd {

// As in Spark and Hive, a component that starts with '.', or with '_' and is no partition, is
// hidden. S3 gateways mark directories with "_$folder$" objects.
bool IsHidden(std::string_view relative_path);

// Returns an error if `location` is an entry that Hadoop or Spark keep only while they write.
std::optional<Error> FindUnfinishedWriteError(const std::string& location);

// It inspects each directory once. Outside `roots` it checks which markers exist and reads no file.
// Directories that the process may not read count as having no markers, except for the possible
// root of a file's table. All locations are absolute and have no trailing slash.
class TableInspector {
 public:
  // `is_unneeded` is as in ListInputFiles.
  TableInspector(AllowedRoots roots, std::function<bool(const std::string&)> is_unneeded)
      : roots_(std::move(roots)), is_unneeded_(std::move(is_unneeded)) {}

  // Records an entry of a directory whose other entries are all recorded too. This saves requests.
  void AddListedEntry(std::string_view location);

  // Reads the Databricks commit markers among `locations`, the entries below `directory`, in
  // parallel. Returns false if it has skipped the directories of unneeded ones, whose files then
  // all count as committed.
  bool ReadCommitMarkers(const std::string& directory, const std::set<std::string>& locations);

  // Returns why the file at `location` is not part of its directory's committed data, or nothing if
  // it is. Throws kInvalidInput if that cannot be decided, as in a Delta, Iceberg, Hudi or Hive
  // table.
  std::optional<std::string> FindExclusionReason(const std::string& location);

  // Throws kInvalidInput if the input `location` is a part file or a KEY=VALUE directory of an
  // output that Spark or Hadoop have not finished.
  void RefuseUnfinishedWriteAbove(const std::string& location);

  // Returns the committed files below `directory` that are not among its entries, `locations`.
  // FindExclusionReason must have been called for each of its data files.
  std::vector<std::string> ListMissingFiles(const std::string& directory,
                                            const std::set<std::string>& locations);

 private:
  using Names = std::set<std::string>;

  // The committed batches of a Spark Structured Streaming file sink.
  struct SinkLog {
    std::string directory;
    std::map<std::string, std::set<std::string>> paths_by_name;  // The paths at the writer.
    Names writer_directories;  // What `directory` was at the writer, for the files found so far.
  };

  // The _started_ID and _committed_ID markers that Databricks writes beside the data files.
  struct Transactions {
    Names uncommitted_ids;
    std::map<std::string, Names> added_names;  // By transaction id.
    Names removed_names;
  };

  struct Listing {
    bool exists = false;
    bool is_complete = true;  // If not, `names` holds only those that were probed.
    Names names;
  };

  Listing ListDirectory(const std::string& directory, const Names& probed_names = {}) const;
  Listing ListMarkerDirectory(const std::string& parent, const std::string& name,
                              const Names& probed_names) const;
  void RefuseTableRoot(const std::string& directory);
  void RequireReadableTableRoot(const std::string& location) const;
  std::shared_ptr<SinkLog> ReadSinkLog(const std::string& directory) const;
  // Inspects `directory` and its ancestors. Returns the sink that contains it, or null.
  std::shared_ptr<SinkLog> InspectAncestors(const std::string& directory);
  const Transactions& ReadTransactions(const std::string& directory);
  std::optional<std::string> FindTransactionExclusionReason(const std::string& location);

  const AllowedRoots roots_;
  const std::function<bool(const std::string&)> is_unneeded_;
  std::map<std::string, std::string> marker_contents_;        // By location, until they are parsed.
  Names skipped_directories_;                                 // By ReadCommitMarkers.
  std::map<std::string, Names, std::less<>> listed_markers_;  // The maps' keys are directories.
  std::map<std::string, std::shared_ptr<SinkLog>> enclosing_sinks_;
  std::map<std::string, Transactions> transactions_;
  Names finished_directories_;  // They have no _temporary.
  Names denied_directories_;    // It is unknown which markers they have.
};

}  // namespace dsgd
