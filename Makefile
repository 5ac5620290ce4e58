# Entry points. Every target first creates the conda-forge environment in .env/ if it is missing.
export PATH := $(CURDIR)/.env/bin:$(PATH)
export AWS_EC2_METADATA_DISABLED := true

JOBS ?= $(shell nproc)
BUILD_DIRECTORY ?= build/release
COMPILER ?= g++
# Applies to a new build directory. OFF doubles a full build, but an edit recompiles only its file.
UNITY_BUILD ?= ON
CMAKE_OPTIONS ?=
# The Python tests that run at once. Most of them start a cluster.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# A regular expression that selects C++ tests.
TESTS ?= .
CTEST := ctest --parallel $(JOBS) --output-on-failure --no-tests=error --tests-regex '$(TESTS)'

# `make --jobs` runs any of the targets side by side. Compilers and linters then yield to the tests,
# whose clusters have timeouts.
.PHONY: build build-all bundle demo environment configure test test-cpp test-python test-etcd test-iceberg
.PHONY: build-address build-thread build-fuzz test-sanitizers test-address test-thread fuzz lint format
LOW_PRIORITY := nice --adjustment 19

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target dsgd

bundle: build
	scripts/create-bundle $(BUILD_DIRECTORY) dist

demo: build
	@scripts/demo $(BUILD_DIRECTORY)/dsgd build/demo

environment:
	@scripts/create-environment

configure: environment
	@test -f $(BUILD_DIRECTORY)/build.ninja || cmake -S . -B $(BUILD_DIRECTORY) -G Ninja \
	  -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=$(CURDIR)/.env/bin/$(COMPILER) \
	  -DCMAKE_PREFIX_PATH=$(CURDIR)/.env -DDSGD_UNITY_BUILD=$(UNITY_BUILD) $(CMAKE_OPTIONS)

# The first ctest writes the list of the tests, so later ones may run at once.
build-all: build
	$(LOW_PRIORITY) cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) --show-only >/dev/null

test: test-cpp test-python

# A target that must end before any C++ test or fuzzer starts. Their builds do not wait for it.
CPP_TESTS_AFTER ?=
test-cpp test-etcd test-address test-thread fuzz: | $(CPP_TESTS_AFTER)

test-cpp: build-all
	$(CTEST) --test-dir $(BUILD_DIRECTORY)

test-python: build
	pytest --dist worksteal --numprocesses $(PYTEST_JOBS) --durations 10

# Runs the supervisor's tests on another etcd than the bundled one.
ETCD_BINARY ?= build/etcd-3.5/etcd
test-etcd: build-all $(ETCD_BINARY)
	DSGD_TEST_ETCD=$(abspath $(ETCD_BINARY)) $(CTEST) --test-dir $(BUILD_DIRECTORY) --label-regex '^meta_test$$'

build/etcd-3.5/etcd:
	scripts/download-etcd $@

# PyIceberg needs another Python than environment.yml has. The import fails where pytest would skip.
test-iceberg: build
	scripts/create-environment tests/iceberg-environment.yml build/iceberg-env
	build/iceberg-env/bin/python -c 'import pyiceberg.catalog.sql, pyiceberg.manifest'
	build/iceberg-env/bin/python -m pytest tests/cluster/test_iceberg_input.py

# $(call build_instrumented,DIRECTORY,SANITIZERS,TARGET)
define build_instrumented
	$(MAKE) configure BUILD_DIRECTORY=$1 COMPILER=clang++-22 CMAKE_OPTIONS=-DDSGD_SANITIZERS=$2
	$(LOW_PRIORITY) cmake --build $1 --parallel $(JOBS) --target $3
endef
ADDRESS_SANITIZERS := address,undefined
# libprotobuf is not instrumented, so the annotations of its containers would be incomplete.
# Recording ASan's default of 30 frames per allocation makes the simulation a third slower.
export ASAN_OPTIONS := allow_addr2line=1:detect_container_overflow=0:malloc_context_size=5
export UBSAN_OPTIONS := allow_addr2line=1:print_stacktrace=1
export TSAN_OPTIONS := allow_addr2line=1:halt_on_error=1:suppressions=$(CURDIR)/tests/support/tsan_suppressions.txt

test-sanitizers: test-address test-thread

build-address: environment
	$(call build_instrumented,build/address,$(ADDRESS_SANITIZERS),tests)

test-address: build-address
	$(CTEST) --test-dir build/address

build-thread: environment
	$(call build_instrumented,build/thread,thread,tests)

# The simulation and the decoder tests run on one thread.
test-thread: build-thread
	$(CTEST) --test-dir build/thread --label-exclude '^(simulation|fuzz)_test$$'

# libFuzzer's options for each test of tests/fuzz. Corpora accumulate in build/fuzz/corpus.
FUZZ_OPTIONS ?= -max_total_time=300
FUZZ_SANITIZERS := $(ADDRESS_SANITIZERS),fuzzer-no-link
build-fuzz: environment
	$(call build_instrumented,build/fuzz,$(FUZZ_SANITIZERS),fuzz_test)

fuzz: build-fuzz
	mkdir -p build/fuzz/tmp
	DSGD_FUZZ_OPTIONS='$(FUZZ_OPTIONS)' TEST_TMPDIR=$(CURDIR)/build/fuzz/tmp \
	  $(CTEST) --test-dir build/fuzz --label-regex '^fuzz_test$$'
	rm -rf build/fuzz/tmp

# clang-tidy needs a compile command for each source file, the generated headers, and Clang's precompiled ones.
lint: environment
	$(MAKE) configure BUILD_DIRECTORY=build/lint COMPILER=clang++-22 UNITY_BUILD=OFF
	cmake --build build/lint --parallel $(JOBS) --target schemas dsgd_pch dsgd_test_pch
	$(LOW_PRIORITY) scripts/lint build/lint $(JOBS)

format: environment
	git ls-files '*.cc' '*.h' | xargs clang-format -i
	ruff format .
