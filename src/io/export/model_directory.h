// Reads the Parquet parts of a model directory.
#pragma once

#include <memory>
#include <string>

#include "io/factor_source.h"

namespace dsgd {

// These implement FindModelDirectory and OpenModelDirectory.
std::string FindParquetModel(const std::string& location);
std::unique_ptr<FactorSource> OpenParquetModel(const std::string& location);

// Opens the parts of a directory that has no model.json yet, which would hold `metadata`.
std::unique_ptr<FactorSource> OpenParquetParts(const std::string& location, const Json& metadata);

}  // namespace dsgd
