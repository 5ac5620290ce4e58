"""The memory estimate covers a job's commit and the stored versions that it reads."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from test_memory_limit import (
    MEBIBYTE,
    get_required_mebibytes,
    run_job,
    set_memory_limit,
)
from test_model_verification import extract_models
from test_shard_memory import OPTIONS, create_source, run_within_named_limit

SMALL_JOB = ["synthetic:ratings=20000", "--epochs=1"]


def test_the_commit_of_one_stripe_per_thread_fits_the_named_limit(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=4")
    job = ["submit", create_source(1_000_000), *OPTIONS, "--grid-size=4", "--rank=256"]
    run_within_named_limit(cluster, [*job, "--initialization=random", "--wait"])


def test_a_dry_run_counts_the_stored_version(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1")
    gate = ["--validation-fraction=0.1", "--max-regression=0.99"]
    first_job = [*SMALL_JOB, "--model=m", "--warm-start=m", *gate]
    assert cluster.run_json("submit", *first_job, "--dry-run")["fits_in_memory"]
    cluster.run("submit", create_source(1_000_000), *OPTIONS, "--grid-size=1", "--wait")
    set_memory_limit(cluster, 256)
    for options in (["--model=warm", "--warm-start=m@1"], ["--model=m", *gate]):
        estimate = cluster.run_json("submit", *SMALL_JOB, *options, "--dry-run")
        required_mib = get_required_mebibytes(run_job(cluster, [*SMALL_JOB, *options]))
        assert not estimate["fits_in_memory"]
        assert estimate["memory_bytes_per_worker"] > 0.9 * required_mib * MEBIBYTE


def write_half_precision_model(directory, user_count, rank):
    """Replaces the rows of a model of format 1, and returns its directory."""
    model = extract_models("format-1", directory) / "ratings"
    metadata = json.loads((model / "model.json").read_text())
    metadata["value_scale"] = 1.0
    metadata["options"]["rank"] = rank
    metadata["dataset"].update(user_count=user_count, item_count=16)
    (model / "model.json").write_text(json.dumps(metadata))
    row = np.geomspace(1e-4, 0.5, rank).astype(np.float16).astype(np.float32)
    for table, row_count in (("users", user_count), ("items", 16)):
        paths = sorted((model / f"{table}.parquet").iterdir())
        for path, ids in zip(paths, np.split(np.arange(row_count), 2), strict=True):
            offsets = np.arange(len(ids) + 1, dtype=np.int32) * rank
            features = pa.ListArray.from_arrays(offsets, np.tile(row, len(ids)))
            columns = [ids, features, np.zeros(len(ids), np.float32)]
            rows = pa.table(columns, schema=pq.read_schema(path))
            pq.write_table(rows, path, row_group_size=16384, use_dictionary=False, compression=None)
    return model


def test_a_warm_start_from_half_precision_rows_fits_the_named_limit(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1")
    cluster.run(
        "model",
        "import",
        "old",
        write_half_precision_model(tmp_path, 1_000_000, 128),
        "--allow-unverified",
    )
    job = ["submit", *SMALL_JOB, "--model=warm", "--warm-start=old", "--rank=128", "--wait"]
    run_within_named_limit(cluster, job)
