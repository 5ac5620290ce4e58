// The entry point of libdsgd_arrow.so.
#include "io/arrow_library.h"
#include "io/sources/file_system.h"
#include "io/sources/file_version.h"

namespace dsgd {

const ArrowLibrary kDsgdArrowPlugin = {.version = DSGD_VERSION,
                                       .list_file_splits = plugin::ListFileSplits,
                                       .read_file_split = plugin::ReadFileSplit,
                                       .write_synthetic_shard = plugin::WriteSyntheticShard,
                                       .find_model_directory = plugin::FindModelDirectory,
                                       .open_model_directory = plugin::OpenModelDirectory,
                                       .open_model_output = plugin::OpenModelOutput,
                                       .open_shared_output = plugin::OpenSharedOutput,
                                       .read_whole_file = ReadWholeFile,
                                       .open_object = OpenObject,
                                       .count_steps = SetArrowCallCounter,
                                       .finalize_s3 = FinalizeS3};

}  // namespace dsgd
