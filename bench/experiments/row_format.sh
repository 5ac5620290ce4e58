#!/usr/bin/env bash
# Compares the factor types of src/model/row.h: kernel speed, and held-out quality on synthetic
# ratings and plays. Results are in journal/row-format.md. Run it from the repository root.
set -euo pipefail
export PATH=$PWD/.env/bin:$PATH
rating_count=${1:-20000000}

for format in kFloat16 kBfloat16 kFloat32; do
  directory=build/$format
  make configure BUILD_DIRECTORY="$directory" \
    CMAKE_OPTIONS="-DCMAKE_CXX_FLAGS=-DDSGD_ROW_FORMAT=$format" >/dev/null
  cmake --build "$directory" --target dsgd kernel_benchmark >/dev/null
  echo "$format"
  "$directory/kernel_benchmark" --benchmark_filter='Training/ratings.*threads:1'
  for objective in ratings plays; do
    rm -rf "$directory/model"
    "$directory/dsgd" train "synthetic:ratings=$rating_count" --objective "$objective" \
      --validation-fraction 0.01 --output "$directory/model" --progress none
  done
done
