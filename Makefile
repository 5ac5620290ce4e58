# Entry points. Every target first creates the conda-forge environment in .env/ if it is missing.
export PATH := $(CURDIR)/.env/bin:$(PATH)
export AWS_EC2_METADATA_DISABLED := true

JOBS ?= $(shell nproc)
BUILD_DIRECTORY ?= build/release
COMPILER ?= g++
# Applies to a new build directory. OFF doubles a full build, but an edit recompiles only its file.
UNITY_BUILD ?= ON
CMAKE_OPTIONS ?=

.PHONY: build bundle demo environment configure test test-etcd test-iceberg test-sanitizers test-address test-thread fuzz lint format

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

test: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure
	pytest --dist worksteal --numprocesses $$(( ($(JOBS) + 3) / 4 ))

# Runs the supervisor's tests on another etcd than the bundled one.
ETCD_BINARY ?= build/etcd-3.5/etcd
test-etcd: configure $(ETCD_BINARY)
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target meta_test
	DSGD_TEST_ETCD=$(abspath $(ETCD_BINARY)) ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) \
	  --output-on-failure --no-tests=error --label-regex '^meta_test$$'

build/etcd-3.5/etcd:
	scripts/download-etcd $@

# PyIceberg needs another Python than environment.yml has. The import fails where pytest would skip.
test-iceberg: build
	scripts/create-environment tests/iceberg-environment.yml build/iceberg-env
	build/iceberg-env/bin/python -c 'import pyiceberg.catalog.sql, pyiceberg.manifest'
	build/iceberg-env/bin/python -m pytest tests/cluster/test_iceberg_input.py

# $(call build_instrumented,DIRECTORY,SANITIZERS,TARGET)
define build_instrumented
	$(MAKE) configure BUILD_DIRECTORY=$1 COMPILER=clang++-22 UNITY_BUILD=OFF CMAKE_OPTIONS=-DDSGD_SANITIZERS=$2
	cmake --build $1 --parallel $(JOBS) --target $3
endef
ADDRESS_SANITIZERS := address,undefined
# libprotobuf is not instrumented, so the annotations of its containers would be incomplete.
export ASAN_OPTIONS := allow_addr2line=1:detect_container_overflow=0
export UBSAN_OPTIONS := allow_addr2line=1:print_stacktrace=1
export TSAN_OPTIONS := allow_addr2line=1:halt_on_error=1:suppressions=$(CURDIR)/tests/support/tsan_suppressions.txt
# A regular expression that selects tests of the following targets.
TESTS ?= .
CTEST := ctest --parallel $(JOBS) --output-on-failure --no-tests=error --tests-regex '$(TESTS)'

test-sanitizers: test-address test-thread

test-address:
	$(call build_instrumented,build/address,$(ADDRESS_SANITIZERS),tests)
	$(CTEST) --test-dir build/address

# The simulation and the decoder tests run on one thread.
test-thread:
	$(call build_instrumented,build/thread,thread,tests)
	$(CTEST) --test-dir build/thread --label-exclude '^(simulation|fuzz)_test$$'

# libFuzzer's options for each test of tests/fuzz. Corpora accumulate in build/fuzz/corpus.
FUZZ_OPTIONS ?= -max_total_time=300
FUZZ_SANITIZERS := $(ADDRESS_SANITIZERS),fuzzer-no-link
fuzz:
	$(call build_instrumented,build/fuzz,$(FUZZ_SANITIZERS),fuzz_test)
	mkdir -p build/fuzz/tmp
	DSGD_FUZZ_OPTIONS='$(FUZZ_OPTIONS)' TEST_TMPDIR=$(CURDIR)/build/fuzz/tmp \
	  $(CTEST) --test-dir build/fuzz --label-regex '^fuzz_test$$'
	rm -rf build/fuzz/tmp

# clang-tidy needs a compile command for each source file, and the generated headers.
lint:
	$(MAKE) configure BUILD_DIRECTORY=build/lint UNITY_BUILD=OFF
	cmake --build build/lint --parallel $(JOBS) --target schemas
	scripts/lint build/lint $(JOBS)

format: environment
	git ls-files '*.cc' '*.h' | xargs clang-format -i
	ruff format .
