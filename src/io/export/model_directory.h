// Reads the Parquet parts of a model directory.
#pragma once

#include <memory>
#include <string>

#include "io/factor_source.h"

namespace dsgd {

// These implement FindModelDirectory and OpenModelDirectory.
std::string FindParquetModel(const std::string& location);
std::unique_ptr<FactorSource> OpenParquetModel(const std::string& location);

}  // namespace dsgd
