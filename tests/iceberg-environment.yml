# The Python of `make test-iceberg`, which creates it in build/iceberg-env/.
name: dsgd-iceberg
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.13
  - pyiceberg
  - sqlalchemy
  - pyarrow
  - pandas
  - psutil
  - tqdm
  - pytest
  - pytest-timeout
  - python-xxhash
