# Entry points. Every target first creates the conda-forge environment in .env/ if it is missing.
export PATH := $(CURDIR)/.env/bin:$(PATH)
export AWS_EC2_METADATA_DISABLED := true

JOBS ?= $(shell nproc)
BUILD_DIRECTORY ?= build/release
CMAKE_OPTIONS ?=

.PHONY: build bundle demo environment configure test lint format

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
	  -DCMAKE_BUILD_TYPE=Release -DCMAKE_CXX_COMPILER=$(CURDIR)/.env/bin/g++ \
	  -DCMAKE_PREFIX_PATH=$(CURDIR)/.env $(CMAKE_OPTIONS)

test: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
	ctest --test-dir $(BUILD_DIRECTORY) --parallel $(JOBS) --output-on-failure
	pytest --numprocesses $$(( ($(JOBS) + 7) / 8 ))

lint: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)
	scripts/lint $(BUILD_DIRECTORY) $(JOBS)

format: environment
	git ls-files '*.cc' '*.h' | xargs clang-format -i
	ruff format .
