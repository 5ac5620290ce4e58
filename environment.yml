# Everything that builds, tests, lints and runs dsgd. `make` creates it in .env/.
name: dsgd
channels:
  - conda-forge
  - nodefaults
dependencies:
  # Build
  - gxx=15
  - sysroot_linux-64=2.28
  - cmake>=4
  - ninja
  - ccache
  - mold
  - patchelf
  # Libraries
  - libarrow=25
  - libparquet=25
  - libhwy=1.4
  - asio=1.36
  - libprotobuf
  - libcurl
  - openssl=3
  - cli11>=2.7
  - spdlog>=1.15
  - fmt
  - nlohmann_json>=3.12
  - xxhash>=0.8
  - prometheus-cpp
  - cpp-httplib>=0.43
  # Run time
  - etcd=3.4
  # Tests and benchmarks
  - gtest
  - gmock
  - rapidcheck
  - benchmark
  - seaweedfs
  - python=3.12
  - pytest
  - pytest-xdist
  - pytest-timeout
  - numpy
  - pyarrow=25
  - pandas
  - polars
  - deltalake
  - matplotlib-base
  - scipy
  - psutil
  - tqdm
  - faiss-cpu
  - pip
  - hatchling
  # Linters
  - clang-tools=22
  - clang-22
  - ruff
  - mypy
