include(${CMAKE_CURRENT_LIST_DIR}/unity_build.cmake)

add_custom_target(schemas)
add_custom_target(tests)

# Each of these tests runs up to five etcd members.
set(meta_test_properties PROCESSORS 2)
# The longest tests start first. Simulated time does not depend on the load, so they yield to the
# tests with real timeouts.
set(simulation_test_properties COST 1)
set(simulation_test_launcher nice)

# dsgd_add_module(NAME LIBRARY... [EXCLUDE REGEX]) builds every .cc and .proto file under src/NAME,
# except those whose paths match REGEX, into the static library dsgd_NAME, and every .cc file in
# tests/unit/NAME into the executable NAME_test.
function(dsgd_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" EXCLUDE "")
  set(directory ${PROJECT_SOURCE_DIR}/src/${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS ${directory}/*.proto)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  if(module_EXCLUDE)
    list(FILTER sources EXCLUDE REGEX ${module_EXCLUDE})
  endif()
  add_library(dsgd_${name} STATIC ${sources} ${schemas})
  target_include_directories(dsgd_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(dsgd_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
  target_link_libraries(dsgd_${name} PUBLIC ${module_UNPARSED_ARGUMENTS})
  target_precompile_headers(dsgd_${name} REUSE_FROM dsgd_pch)
  dsgd_group_sources(dsgd_${name} ${sources})
  if(schemas)
    # Lite messages register no descriptors, which a process can do only once. So both dsgd and
    # libdsgd_arrow.so may link them.
    protobuf_generate(TARGET dsgd_${name} PLUGIN_OPTIONS lite IMPORT_DIRS ${PROJECT_SOURCE_DIR}/src
                      PROTOC_OUT_DIR ${PROJECT_BINARY_DIR}/generated OUT_VAR generated_files)
    set_source_files_properties(${generated_files} PROPERTIES UNITY_GROUP group_0)
    add_custom_target(${name}_schemas DEPENDS ${generated_files})
    add_dependencies(schemas ${name}_schemas)
  endif()
  dsgd_add_test(${name}_test ${PROJECT_SOURCE_DIR}/tests/unit/${name} dsgd_${name})
endfunction()

# dsgd_add_test(TARGET DIRECTORY LIBRARY...) builds the .cc files of DIRECTORY as one test program.
function(dsgd_add_test target directory)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(sources)
    add_executable(${target} ${sources})
    target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${target} PRIVATE ${ARGN} dsgd_test_libraries)
    target_precompile_headers(${target} REUSE_FROM dsgd_test_pch)
    set_target_properties(${target} PROPERTIES TEST_LAUNCHER "${${target}_launcher}")
    add_dependencies(tests ${target})
    gtest_discover_tests(${target} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES LABELS ${target} ${${target}_properties})
  endif()
endfunction()
