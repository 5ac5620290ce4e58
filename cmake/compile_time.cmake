# Reduces the CPU time of a build; see journal/measurements/build-time.md.

# For code that is on no hot path. Clang's precompiled header is valid at only one level.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  set(DSGD_COLD_CODE_OPTIONS $<$<CONFIG:Release>:-O1>)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    # -O2 implies these, and a precompiled header is valid only with equal target options.
    list(APPEND DSGD_COLD_CODE_OPTIONS $<$<CONFIG:Release>:-munroll-only-small-loops>
                                       $<$<CONFIG:Release>:-mvzeroupper>)
  endif()
endif()

add_library(dsgd_common_libraries INTERFACE)
target_include_directories(dsgd_common_libraries INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(dsgd_common_libraries INTERFACE spdlog::spdlog nlohmann_json::nlohmann_json
                                                      protobuf::libprotobuf)
# Leaves the stream and std::format support out of libstdc++'s <chrono>, which instantiates
# std::format in every source file. Times are formatted with fmt.
target_compile_definitions(dsgd_common_libraries INTERFACE _GLIBCXX_CHRONO_IO_H)

add_library(dsgd_test_libraries INTERFACE)
target_link_libraries(dsgd_test_libraries INTERFACE dsgd_common_libraries GTest::gmock_main rapidcheck)
# Applies to the tests' own code only. The modules under test are the ones that dsgd links.
target_compile_options(dsgd_test_libraries INTERFACE -O1)

# dsgd_add_precompiled_header(TARGET LIBRARY HEADER...) defines a target for REUSE_FROM. Headers are
# named in angle brackets: an absolute path would stop checkouts from sharing ccache's results.
function(dsgd_add_precompiled_header target library)
  file(CONFIGURE OUTPUT ${target}.cc CONTENT "")
  add_library(${target} OBJECT ${PROJECT_BINARY_DIR}/${target}.cc)
  target_link_libraries(${target} PRIVATE ${library})
  target_precompile_headers(${target} PRIVATE ${ARGN})
  # GCC's output differs on every run, so ccache hashes this description of its input instead.
  file(SHA256 ${PROJECT_SOURCE_DIR}/src/base/precompiled.h header_hash)
  file(CONFIGURE OUTPUT CMakeFiles/${target}.dir/cmake_pch.hxx.gch.sum CONTENT
       "${ARGN} ${header_hash} ${CMAKE_CXX_COMPILER_VERSION} ${absl_VERSION} ${fmt_VERSION}
        ${GTest_VERSION} ${protobuf_VERSION} ${spdlog_VERSION}")
endfunction()

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/base/precompiled.h)
dsgd_add_precompiled_header(dsgd_pch dsgd_common_libraries <base/precompiled.h>)
dsgd_add_precompiled_header(dsgd_test_pch dsgd_test_libraries <base/precompiled.h> <gmock/gmock.h>)

add_library(dsgd_cli11 STATIC ${CMAKE_CURRENT_LIST_DIR}/cli11.cc)
target_compile_definitions(dsgd_cli11 PUBLIC CLI11_COMPILE)
target_compile_options(dsgd_cli11 PRIVATE -O1)
target_link_libraries(dsgd_cli11 PUBLIC CLI11::CLI11)
