# Instrumented builds, which use Clang; see `make test-sanitizers` and `make fuzz`.
set(DSGD_SANITIZERS "" CACHE STRING "The value of -fsanitize, such as address,undefined")
if(DSGD_SANITIZERS)
  # NDEBUG stays, because the layout of protobuf's and Abseil's types must match their libraries.
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -gline-tables-only -DNDEBUG -D_GLIBCXX_ASSERTIONS")
  add_compile_options(-fsanitize=${DSGD_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_options(-fsanitize-ignorelist=${PROJECT_SOURCE_DIR}/tests/support/ubsan_ignorelist.txt)
  add_link_options(-fsanitize=${DSGD_SANITIZERS})
  if(DSGD_SANITIZERS MATCHES "address")
    include_directories(SYSTEM ${CMAKE_PREFIX_PATH}/include)
    add_compile_options(--include=${PROJECT_SOURCE_DIR}/tests/support/abseil_configuration.h)
  endif()
  # Mangles names as GCC, which built the libraries, does.
  add_compile_options(-fclang-abi-compat=17)
  add_compile_options(-Wno-unknown-pragmas)
  # Lets ccache reuse a precompiled header.
  add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
endif()

# dsgd_link_fuzzer(TARGET) links libFuzzer, without its main function, in a build with coverage.
function(dsgd_link_fuzzer target)
  if(DSGD_SANITIZERS MATCHES "fuzzer-no-link")
    execute_process(COMMAND ${CMAKE_CXX_COMPILER} --print-resource-dir OUTPUT_VARIABLE directory
                    OUTPUT_STRIP_TRAILING_WHITESPACE)
    target_link_libraries(${target} PRIVATE
                          ${directory}/lib/linux/libclang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR}.a)
    target_compile_definitions(${target} PRIVATE DSGD_HAS_LIBFUZZER)
  endif()
endfunction()
