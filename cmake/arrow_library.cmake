# libdsgd_arrow.so, which every program loads on first use; see src/io/arrow_library.h.
file(GLOB arrow_sources CONFIGURE_DEPENDS src/io/sources/*.cc src/io/export/*.cc)
add_library(dsgd_arrow_code STATIC ${arrow_sources})
dsgd_group_sources(dsgd_arrow_code ${arrow_sources})
target_link_libraries(dsgd_arrow_code PUBLIC dsgd_io dsgd_storage Arrow::arrow_shared Parquet::parquet_shared)
# The AWS SDK that Arrow loads; see src/io/sources/s3_http_client.h.
find_library(AWS_CORE_LIBRARY aws-cpp-sdk-core REQUIRED)
target_link_libraries(dsgd_arrow_code PRIVATE ${AWS_CORE_LIBRARY} CURL::libcurl)

add_library(dsgd_arrow MODULE src/io/arrow_library_impl.cc)
target_link_libraries(dsgd_arrow PRIVATE dsgd_arrow_code)
target_link_options(dsgd_arrow PRIVATE LINKER:--as-needed,--exclude-libs,ALL)
if(NOT DSGD_SANITIZERS)
  # A sanitizer's run-time functions are defined by the executable.
  target_link_options(dsgd_arrow PRIVATE LINKER:-z,defs)
endif()
foreach(target dsgd_arrow_code dsgd_arrow)
  target_precompile_headers(${target} REUSE_FROM dsgd_pch)
endforeach()
set_property(SOURCE src/io/arrow_library.cc src/io/arrow_library_impl.cc
             PROPERTY COMPILE_DEFINITIONS DSGD_VERSION="${PROJECT_VERSION}")

# These tests load the library as dsgd does, and use Arrow themselves only to write their inputs.
target_link_libraries(io_test PRIVATE Arrow::arrow_shared Parquet::parquet_shared)
add_dependencies(io_test dsgd_arrow)
# The tests of the library's internal functions.
dsgd_add_test(io_sources_test ${PROJECT_SOURCE_DIR}/tests/unit/io/sources dsgd_arrow_code)
