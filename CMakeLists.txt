cmake_minimum_required(VERSION 3.29)
project(dsgd VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_OPTIMIZE_DEPENDENCIES ON)
set(CMAKE_ADD_CUSTOM_COMMAND_DEPENDS_EXPLICIT_ONLY ON)
set(CMAKE_LINKER_TYPE MOLD)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_BUILD_RPATH ${CMAKE_PREFIX_PATH}/lib $ORIGIN)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # Clang's precompiled headers hold absolute paths, so only GCC's results are shared by checkouts.
  if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
    set(ccache_sharing CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1)
  endif()
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CMAKE_COMMAND} -E env ${ccache_sharing}
                                  CCACHE_DEPEND=1 CCACHE_PCH_EXTSUM=1
                                  CCACHE_SLOPPINESS=pch_defines,time_macros,include_file_ctime
                                  ${CCACHE_PROGRAM})
endif()
# Bit-identical models require that the compiler never fuses a multiplication and an addition.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off -fno-math-errno)
# The modules are also linked into a plugin. Their functions stay inlinable.
add_compile_options(-fPIC -fno-semantic-interposition)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Prefetches for writing. A CPU without the instruction ignores it.
  add_compile_options(-mprfchw)
endif()

include(cmake/sanitizers.cmake)

find_package(Arrow CONFIG REQUIRED)
find_package(CLI11 CONFIG REQUIRED)
find_package(CURL REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Parquet CONFIG REQUIRED)
find_package(Threads REQUIRED)
find_package(benchmark CONFIG REQUIRED)
find_package(hwy CONFIG REQUIRED)
find_package(nlohmann_json CONFIG REQUIRED)
find_package(prometheus-cpp CONFIG REQUIRED)
find_package(protobuf CONFIG REQUIRED)
find_package(rapidcheck CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)
find_library(XXHASH_LIBRARY xxhash REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)

enable_testing()
include(GoogleTest)
include(cmake/compile_time.cmake)
include(cmake/modules.cmake)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)

# With this pass, GCC copies every sum between registers in each iteration of the inner loop.
set_source_files_properties(src/scoring/tile_kernel.cc PROPERTIES
                            COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-fno-tree-pre>)
set_source_files_properties(src/net/http_server.cc PROPERTIES COMPILE_OPTIONS "${DSGD_COLD_CODE_OPTIONS}")

# A module depends only on the modules above it.
dsgd_add_module(base dsgd_common_libraries Threads::Threads ${XXHASH_LIBRARY} hwy::hwy)

dsgd_add_module(net dsgd_base absl::strings OpenSSL::SSL OpenSSL::Crypto CURL::libcurl anl ${CMAKE_DL_LIBS})

dsgd_add_module(storage dsgd_base)

dsgd_add_module(scoring dsgd_base hwy::hwy_contrib)

dsgd_add_module(model dsgd_scoring absl::strings)
# Vectorizes element-wise loops, which leaves their results unchanged.
target_compile_options(dsgd_model PRIVATE -ftree-vectorize)
# With these passes, GCC computes all products of an unrolled sum first, and spills them.
target_compile_options(dsgd_model PRIVATE "$<$<CXX_COMPILER_ID:GNU>:-fno-tree-ter;-fno-tree-reassoc>")

dsgd_add_module(engine dsgd_model)

dsgd_add_module(protocol dsgd_net dsgd_model)

dsgd_add_module(blob dsgd_protocol dsgd_storage dsgd_model absl::btree)

dsgd_add_module(io dsgd_model absl::flat_hash_set absl::strings absl::time utf8_range::utf8_validity ${CMAKE_DL_LIBS}
                EXCLUDE "/src/io/(sources/|export/|arrow_library_impl)")
include(cmake/arrow_library.cmake)

dsgd_add_module(gate dsgd_io dsgd_protocol)

dsgd_add_module(ingest dsgd_engine dsgd_gate dsgd_net absl::flat_hash_map hwy::hwy_contrib)
# Every program that may read or write a file links this module.
add_dependencies(dsgd_ingest dsgd_arrow)

dsgd_add_module(local dsgd_ingest dsgd_protocol)

dsgd_add_module(ranking dsgd_ingest)

dsgd_add_module(refresh dsgd_local dsgd_ranking)

dsgd_add_module(client dsgd_ingest dsgd_ranking)

dsgd_add_module(worker dsgd_ingest dsgd_ranking dsgd_blob ${ZSTD_LIBRARY})

dsgd_add_module(meta dsgd_net dsgd_storage absl::crc32c absl::strings)

dsgd_add_module(coordinator dsgd_ingest dsgd_blob dsgd_meta prometheus-cpp::core)

dsgd_add_module(node dsgd_coordinator dsgd_worker)
target_compile_definitions(dsgd_node PRIVATE DSGD_VERSION="${PROJECT_VERSION}")

dsgd_add_module(cli dsgd_client dsgd_refresh dsgd_node dsgd_cli11)

foreach(target dsgd_meta dsgd_node dsgd_cli)
  target_compile_options(${target} PRIVATE ${DSGD_COLD_CODE_OPTIONS})
endforeach()

add_executable(dsgd src/cli/main.cc)
# The linker keeps the first copy of an inline function, so fully optimized modules come first.
target_link_libraries(dsgd PRIVATE dsgd_worker dsgd_ingest dsgd_coordinator dsgd_cli)
target_precompile_headers(dsgd REUSE_FROM dsgd_pch)
target_compile_definitions(dsgd PRIVATE DSGD_VERSION="${PROJECT_VERSION}")
# This puts Abseil's 80 libraries last in the loader's search.
target_link_options(dsgd PRIVATE LINKER:--as-needed)
# A meta node runs the etcd that is beside its own executable.
file(CREATE_LINK ${CMAKE_PREFIX_PATH}/bin/etcd ${PROJECT_BINARY_DIR}/etcd SYMBOLIC)

dsgd_add_test(fuzz_test ${PROJECT_SOURCE_DIR}/tests/fuzz dsgd_client dsgd_coordinator dsgd_worker)
dsgd_link_fuzzer(fuzz_test)
dsgd_add_test(simulation_test ${PROJECT_SOURCE_DIR}/tests/simulation dsgd_coordinator dsgd_worker dsgd_local
              dsgd_arrow_code)

file(GLOB benchmark_sources CONFIGURE_DEPENDS bench/*.cc bench/experiments/*.cc)
foreach(source ${benchmark_sources})
  cmake_path(GET source STEM target)
  add_executable(${target} ${source})
  target_precompile_headers(${target} REUSE_FROM dsgd_pch)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${target} PRIVATE dsgd_client dsgd_coordinator dsgd_worker dsgd_local dsgd_cli11
                                          benchmark::benchmark)
endforeach()

find_program(ETCD_PROGRAM etcd REQUIRED)
foreach(target meta_test meta_failover)
  target_compile_definitions(${target} PRIVATE DSGD_ETCD_BINARY="${ETCD_PROGRAM}")
endforeach()
