"""The user sample, the gate's comparison and a top-k stay within the memory limit."""

import numpy as np
import pandas as pd
import pytest
from test_memory_limit import (
    PROCESS_MIB,
    get_peak_mebibytes,
    get_required_mebibytes,
    run_job,
    set_memory_limit,
)

OPTIONS = ["--model=m", "--objective=plays", "--epochs=2"]


def write_log(path, users, days):
    items = np.random.default_rng(0).integers(20_000, size=len(users), dtype="int32")
    times = np.datetime64("2026-03-01", "s") + days.astype("timedelta64[D]")
    pd.DataFrame({"user_id": users, "item_id": items, "time": times}).to_parquet(path)
    return [path, *OPTIONS, "--rank=8", "--time-column=time"]


def commit_within_named_limit(cluster, job, limit_mib):
    for _ in range(6):
        set_memory_limit(cluster, limit_mib)
        status = run_job(cluster, job)
        assert get_peak_mebibytes(cluster, cluster.list_workers()) < limit_mib + PROCESS_MIB
        if status["state"] == "committed":
            return limit_mib
        limit_mib = get_required_mebibytes(status)
    raise AssertionError(status["error"])


def test_validation_of_the_most_active_users(start_cluster, tmp_path):
    rows = np.arange(12_000_000, dtype="int32")
    users = np.concatenate([rows // 400, 30_000 + rows[:400_000]])
    days = (users < 30_000) & (np.arange(len(users)) % 28 == 0)
    job = [*write_log(tmp_path / "log", users, days), "--validation-after=2026-03-02"]
    commit_within_named_limit(start_cluster(3, "--meta-nodes=1", "--threads=1"), job, 200)


def test_a_gated_job_with_a_much_shorter_window(start_cluster, tmp_path):
    rows = np.arange(12_000_000, dtype="int32")
    job = write_log(tmp_path / "log", rows // 400, rows % 28)
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=1")
    cluster.run("submit", *job, "--validation-after=2026-03-27", "--until=2026-03-28", "--wait")
    job += ["--since=2026-03-26", "--validation-after=2026-03-28", "--max-regression=0.99"]
    job.append("--max-lost-pairs=1")
    assert commit_within_named_limit(cluster, job, 300) == 300


def test_a_gated_job_needs_no_memory_for_expired_rows(start_cluster, tmp_path):
    rows = np.arange(30_000_000, dtype="int32")
    job = write_log(tmp_path / "log", rows % 10_000, rows // 1_071_429)
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=3")
    cluster.run("submit", *job, "--validation-after=2026-03-27", "--until=2026-03-28", "--wait")
    job += ["--since=2026-03-27", "--validation-after=2026-03-28", "--max-regression=0.99"]
    job.append("--max-lost-pairs=1")
    assert commit_within_named_limit(cluster, job, 200) == 200


def test_a_comparison_with_a_version_of_a_higher_rank(start_cluster):
    job = ["synthetic:ratings=400000,ratings_per_user=12,ratings_per_item=200", *OPTIONS]
    job += ["--validation-fraction=0.2", "--max-regression=0.99"]
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=1")
    cluster.run("submit", *job, "--rank=512", "--wait")
    commit_within_named_limit(cluster, [*job, "--rank=16"], 300)


@pytest.mark.parametrize("short_id_count", [0, 100_000])
def test_a_top_k_of_long_item_ids(start_cluster, tmp_path, short_id_count):
    rows = np.arange(100_000)
    items = pd.Series(rows * 7919 % 2003).astype(str).str.rjust(1000, "x").astype("category")
    log = pd.DataFrame({"user_id": rows // 20, "item_id": items})
    rare_rows = pd.DataFrame({"user_id": 5000 + rows // 1000, "item_id": rows.astype(str)})
    pd.concat([log, rare_rows[:short_id_count]], ignore_index=True).to_parquet(tmp_path / "log")
    job = [tmp_path / "log", *OPTIONS, "--rank=8", "--grid-size=3"]
    job += ["--overwrite", "--publish", tmp_path / "model", "--publish-top-k=150"]
    commit_within_named_limit(start_cluster(3, "--meta-nodes=1", "--threads=1"), job, 300)
    assert (tmp_path / "model/recommendations.parquet").is_dir()


@pytest.mark.parametrize("use", ["warm start", "import"])
def test_a_version_with_large_stripes(start_cluster, tmp_path, use):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1")
    source = "synthetic:ratings=4000000,ratings_per_user=4,ratings_per_item=40"
    options = ["--model=m", "--epochs=1", "--max-shrinkage=1"]
    cluster.run("submit", source, *options, "--grid-size=1", "--publish", tmp_path / "m", "--wait")
    set_memory_limit(cluster, 256)
    if use == "import":
        cluster.run("model", "import", "copy", tmp_path / "m", expected_exit_code=None)
    else:
        run_job(cluster, ["synthetic:ratings=20000", *options, "--warm-start=m"])
    assert get_peak_mebibytes(cluster, cluster.list_workers()) < 256 + PROCESS_MIB
