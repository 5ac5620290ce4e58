"""Tables, lists and listings far larger than the log stay within the memory limit."""

import json
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.s3_server import run_proxy, s3_server  # noqa: F401
from test_memory_limit import (
    MEBIBYTE,
    PROCESS_MIB,
    check_job_within_limit,
    get_peak_mebibytes,
    get_required_mebibytes,
    run_job,
    set_memory_limit,
)

OPTIONS = ["--objective=plays", "--model=m", "--rank=4", "--epochs=1"]


def write_groups(path, column, row_count):
    ids = np.arange(row_count)
    pq.write_table(pa.table({column: ids, "group": pa.array(ids % 256).cast(pa.string())}), path)
    return path


def write_log(path):
    users, items = np.random.default_rng(1).integers(0, 1000, (2, 20_000))
    pq.write_table(pa.table({"user_id": users, "item_id": items}), path)
    return path


def run_job_within_limit(cluster, job, limit_mib):
    """Samples private memory, since the kernel's own peak includes the pages that ingest spills."""
    set_memory_limit(cluster, limit_mib)
    paths = [
        Path(f"/proc/{cluster.get_process(name).pid}/status") for name in cluster.list_workers()
    ]
    with ThreadPoolExecutor() as executor:
        result = executor.submit(run_job, cluster, job)
        while wait([result], timeout=0.003).not_done:
            for path in paths:
                private_mib = int(path.read_text().split("RssAnon:")[1].split()[0]) // 1024
                assert private_mib < limit_mib + PROCESS_MIB
    return result.result()


def check_first_named_amount(cluster, job):
    """The job is refused at a limit of 256 MiB, and commits with the named amount."""
    limit_mib = get_required_mebibytes(run_job_within_limit(cluster, job, 256))
    assert run_job_within_limit(cluster, job, limit_mib)["error"] is None


def test_the_estimate_counts_users_who_are_only_in_the_table_of_groups(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=2")
    users = write_groups(tmp_path / "users.parquet", "user_id", 8_000_000)
    job = [write_log(tmp_path / "log.parquet"), *OPTIONS, "--user-groups", users]
    assert cluster.run_json("submit", *job, "--dry-run")["memory_bytes_per_worker"] > 256 * MEBIBYTE
    check_first_named_amount(cluster, job)


def test_a_refusal_counts_the_held_out_day_of_a_long_window(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1")
    job = ["synthetic:users=40000,items=1000,days=120,plays_per_day=1", "--time-column=day"]
    job += ["--objective=plays", "--model=m", "--rank=1024", "--epochs=1"]
    check_first_named_amount(cluster, [*job, "--validation-after=2027-04-30"])


@pytest.mark.parametrize("option", ["--group-items", "--exclude-file"])
def test_restrictions_of_many_items_are_published_within_the_limit(start_cluster, tmp_path, option):
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=2", "--memory-limit=256MiB")
    users = write_groups(tmp_path / "users.parquet", "user_id", 1000)
    path = tmp_path / "items"
    if option == "--group-items":
        write_groups(path, "item_id", 6_000_000)
    else:
        # The last entry has another reading, so each segment compares the list with its items.
        path.write_text("".join(f"{item}\n" for item in range(500, 8_000_000)) + "-1\n")
    job = [write_log(tmp_path / "log.parquet"), *OPTIONS, "--user-groups", users, option, path]
    status = run_job(cluster, [*job, "--publish", tmp_path / "model", "--publish-top-k=2"])
    assert status["publication"]["error"] is None
    assert get_peak_mebibytes(cluster, ["worker-0"]) < 256 + PROCESS_MIB
    table = pq.read_table(tmp_path / "model" / "recommendations.parquet").to_pandas()
    assert len(table) == 1000
    table = table.explode("items").dropna()
    assert len(table) > 1500
    if option == "--group-items":
        assert (table["items"] % 256 == table["id"] % 256).all()
    else:
        assert table["items"].max() < 500


@pytest.mark.parametrize("kind", ["json", "s3"])
def test_a_long_list_of_excluded_users_is_not_held_as_text(
    start_cluster,
    s3_server,  # noqa: F811
    tmp_path,
    monkeypatch,
    kind,
):
    users = [f"user-{user:095}" for user in range(1_000_000)]
    ratings = tmp_path / "ratings.csv"
    ratings.write_text(f"user_id,item_id,value\na,1,3\na,2,4\nb,1,5\n{users[-1]},2,1\n")
    if kind == "json":
        location = tmp_path / "deleted.ids.json"
        location.write_text(json.dumps(users))
    else:
        location = f"s3://{s3_server.bucket}/many-deleted.txt"
        with s3_server.file_system.open_output_stream(location.removeprefix("s3://")) as stream:
            stream.write("\n".join(users).encode())
    with run_proxy(s3_server, lambda *_: None) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        status = check_job_within_limit(start_cluster, ratings, "--exclude-user-file", location)
    assert (status["state"], status["rating_count"]) == ("committed", 3)


def write_files_with_long_paths(parent, file_count):
    directory = parent.joinpath(*["d" * 200] * 15)
    directory.mkdir(parents=True)
    for index in range(file_count):
        (directory / f"{index}.csv").write_text(f"user_id,item_id\n{index % 90},{index % 70}\n")
    return directory


def test_a_listing_that_exceeds_the_limit_is_refused_with_its_amount(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes=1", "--threads=1")
    check_first_named_amount(cluster, [write_files_with_long_paths(tmp_path, 12_000), *OPTIONS])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="file names precede the check")
def test_the_names_of_a_refused_listing_stay_within_the_limit(start_cluster, tmp_path):
    directory = write_files_with_long_paths(tmp_path, 60_000)
    check_job_within_limit(start_cluster, directory, "--objective=plays", limit_mib=256)
