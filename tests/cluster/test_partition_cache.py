"""A night reads only the partitions that are new or changed, and the cache changes no result."""

import shutil
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xxhash
from support.local_cluster import run_dsgd_json, wait_until
from test_memory_limit import PROCESS_MIB, get_peak_mebibytes

FIRST_DAY = pd.Timestamp("2027-01-01")
DAY_COUNT = 9
TRAINING = ["--rank=4", "--epochs=1", "--grid-size=12"]


def format_day(index):
    return (FIRST_DAY + pd.Timedelta(days=index)).date().isoformat()


def create_rows(day, seed=0, row_count=1500):
    random = np.random.default_rng([day, seed])
    milliseconds = random.integers(0, 86_400_000, row_count)
    return pd.DataFrame(
        {
            "user_id": [f"user-{user}" for user in random.integers(0, 200, row_count)],
            "item_id": random.zipf(1.3, row_count) % 150 + day,
            "value": random.integers(1, 6, row_count) * [1, 0.7][day % 2],
            "time": FIRST_DAY + pd.Timedelta(days=day) + pd.to_timedelta(milliseconds, "ms"),
        }
    )


def write_rows(rows, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    if path.suffix == ".csv":
        rows.to_csv(path, index=False)
    else:
        rows.to_parquet(path)


def write_log(directory, suffix="parquet", seed=0, name="day={}/part"):
    for day in range(DAY_COUNT):
        write_rows(create_rows(day, seed), directory / f"{name.format(format_day(day))}.{suffix}")
    return directory


def select_window(first_day, day_count=5, time_column="day"):
    return [
        f"--time-column={time_column}",
        f"--since={format_day(first_day)}",
        f"--until={format_day(first_day + day_count)}",
        f"--validation-after={format_day(first_day + day_count - 1)}",
    ]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "--meta-nodes", 1)


@pytest.fixture
def run_night(cluster, tmp_path):
    """Returns a function that compares a job with `dsgd train`, and returns its reused count."""

    def run(*options, submit_options=(), is_older_window=False):
        # A file that has only just changed has no version.
        newest_change = max(path.stat().st_ctime for path in tmp_path.glob("*/**/*.[cp]*"))
        wait_until(lambda: time.time() > newest_change + 0.05)
        output = ["--output", tmp_path / "expected", "--overwrite"]
        expected = run_dsgd_json("train", *options, *TRAINING, *output)
        job = ["--model=m", "--wait", "--max-shrinkage=1", "--allow-empty-days", *submit_options]
        status = cluster.run_json(
            "submit", *options, *TRAINING, *job, expected_exit_code=int(is_older_window)
        )
        if is_older_window:
            assert status["error"].endswith("(check window_end)")
            status |= cluster.run_json("model", "promote", "m", "--job", status["job_id"])
        reused_count = status["dataset"].pop("reused_partition_count")
        assert expected["dataset"].pop("reused_partition_count") == 0
        assert (status["digest"], status["dataset"]) == (expected["digest"], expected["dataset"])
        return reused_count

    return run


def list_cache_files(cluster, name, pattern="*"):
    return list((cluster.get_data_directory(name) / "segments").glob(f"*-100000?.{pattern}"))


def wait_for_one_snapshot_per_worker(cluster):
    for name in cluster.list_workers():
        wait_until(lambda name=name: len(list_cache_files(cluster, name, "snapshot")) == 1)


def wait_for_snapshot_copies(cluster):
    def list_datasets():
        return [
            path.name.split("-")[0]
            for name in cluster.list_workers()
            for pattern in ("snapshot", "copy")
            for path in list_cache_files(cluster, name, pattern)
        ]

    wait_until(lambda: list(Counter(list_datasets()).values()) == [2 * cluster.worker_count])


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_nights_reuse_the_days_of_other_windows_and_options(run_night, tmp_path, suffix):
    stars = write_log(tmp_path / "stars", suffix, seed=1)
    groups = tmp_path / "groups" / "groups.csv"
    write_rows(pd.DataFrame({"user_id": ["user-1", "user-2"], "group": ["DE", "FR"]}), groups)
    job = [write_log(tmp_path / "plays", suffix), "--objective=plays", "--user-groups", groups]
    job += ["--with-ratings", stars]
    other_job = [*job, "--neutral-rating=2"]
    job.append("--neutral-rating=3")
    assert run_night(*job, *select_window(0), "--half-life=2d", "--refit") == 0
    assert run_night(*job, *select_window(1), "--half-life=2d", "--refit") == 4
    assert run_night(*job, *select_window(1, 7), "--half-life=5h", "--min-item-pairs=3") == 5
    assert run_night(*other_job, *select_window(3), "--min-user-pairs=8") == 5
    assert run_night(*job, *select_window(4), submit_options=["--force-ingest"]) == 0
    assert run_night(*job, *select_window(3), "--value-column=none", is_older_window=True) == 0
    assert run_night(*job, *select_window(4), "--seed=5") == 0


def write_user_list(path, users):
    path.write_text("".join(f"user-{user}\n" for user in users))
    return ["--exclude-user-file", path]


def test_only_a_user_who_returns_invalidates_cached_days(run_night, cluster, tmp_path):
    log = write_log(tmp_path / "plays")
    rows = create_rows(2, row_count=5).assign(user_id="user-999")
    write_rows(rows, log / f"day={format_day(2)}/rare.parquet")
    job, path = [log, "--objective=plays", "--half-life=2d"], tmp_path / "deleted"
    assert run_night(*job, *select_window(0)) == 0
    assert run_night(*job, *select_window(0), *write_user_list(path, [999, *range(20)])) == 5
    assert run_night(*job, *select_window(1), *write_user_list(path, [*range(40), 999])) == 4
    wait_for_snapshot_copies(cluster)
    cluster.run("cluster", "drain", "worker-0")  # The other workers' ranges move.
    assert run_night(*job, *select_window(1), *write_user_list(path, [*range(41), 999])) == 5
    cluster.run("cluster", "drain", "worker-0", "--undo")
    assert run_night(*job, *select_window(1), *write_user_list(path, [*range(42), 999])) == 5
    assert run_night(*job, *select_window(1), *write_user_list(path, range(42))) == 4
    assert run_night(*job, *select_window(1)) == 0


def test_a_late_file_and_a_rewritten_or_deleted_day_are_noticed(run_night, tmp_path):
    log = write_log(tmp_path / "plays")
    job = [log, "--objective=plays", *select_window(0, 7), "--half-life=3d"]
    assert run_night(*job) == 0
    write_rows(create_rows(2, seed=1, row_count=10), log / f"day={format_day(2)}/late.parquet")
    assert run_night(*job) == 6
    write_rows(create_rows(3, seed=1), log / f"day={format_day(3)}/part.parquet")
    assert run_night(*job) == 6
    shutil.rmtree(log / f"day={format_day(0)}")
    assert run_night(*job) == 6


@pytest.mark.parametrize(
    ("objective", "name"), [("plays", "day={}/part"), ("ratings", "{}"), ("plays", "{}/part")]
)
def test_times_may_be_finer_than_the_partitions(run_night, tmp_path, objective, name):
    suffix = "csv" if objective == "ratings" else "parquet"
    job = [write_log(tmp_path / "log", suffix, name=name), "--objective", objective]
    assert run_night(*job, *select_window(0, time_column="time"), "--half-life=2d") == 0
    assert run_night(*job, *select_window(1, time_column="time"), "--half-life=3h") == 4
    # A bound within a day needs that day's rows, and so does the end of a half-life.
    job += ["--time-column=time", f"--until={format_day(6)}", f"--since={format_day(1)}T12:00"]
    assert run_night(*job) == 4
    assert run_night(*job, f"--validation-after={format_day(5)}T06:00") == 4
    assert 0 < run_night(*job, "--half-life=60h") < 5


def test_files_without_times_are_reused_with_their_held_out_pairs(run_night, tmp_path):
    log = write_log(tmp_path / "log", name="{}")
    job = [log, "--value-column=value", "--validation-fraction"]
    assert run_night(*job, 0.1) == 0
    write_rows(create_rows(20), log / "new.parquet")
    assert run_night(*job, 0.1, "--refit") == DAY_COUNT
    assert run_night(*job, 0.2) == 0


def write_history(directory, index, day_count=9000):
    days = np.arange(day_count)
    rows = pd.DataFrame({"user_id": 100 * index + days % 97, "item_id": days % 500})
    times = pd.to_datetime(days * 24 + index % 24, unit="h", origin="2000-01-01")
    write_rows(
        rows.assign(value=np.float32(1 + days % 5), time=times), directory / f"{index}.parquet"
    )


def test_files_with_long_histories_are_reused_together(cluster, run_night, tmp_path):
    log = tmp_path / "log"
    for index in range(8):
        write_history(log, index, day_count=9000 if index < 5 else 3700)
    job = [log, "--time-column=time", "--until=2025-01-01"]
    assert run_night(*job, "--half-life=730d") == 0
    # With nine partitions, 3,700 days exceed the share of one too.
    write_history(log, 8, day_count=10)
    assert run_night(*job, "--half-life=100d", "--validation-after=2024-01-01") == 8
    assert run_night(*job, "--half-life=3d", "--validation-after=2005-01-01", "--refit") == 9
    wait_for_snapshot_copies(cluster)
    write_history(log, 6, day_count=3701)
    assert run_night(*job, "--half-life=3d") == 1
    wait_for_snapshot_copies(cluster)
    assert run_night(*job, "--half-life=3d", "--validation-after=2024-01-01T02:30") == 1


def test_many_files_with_a_long_history_stay_within_the_memory_limit(start_cluster, tmp_path):
    for index in range(120):
        write_history(tmp_path / "log", index)
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1", "--memory-limit=100MiB")
    job = [tmp_path / "log", "--time-column=time", "--half-life=730d", "--until=2025-01-01"]
    for min_pairs, reused_count in [(1, 0), (2, 120)]:
        options = [*TRAINING, f"--min-user-pairs={min_pairs}", "--model=m", "--wait"]
        status = cluster.run_json("submit", *job, *options)
        assert (status["attempt"], status["dataset"]["reused_partition_count"]) == (1, reused_count)
    assert get_peak_mebibytes(cluster, ["worker-0"]) < 100 + PROCESS_MIB


def test_users_who_are_excluded_from_many_days_stay_within_the_limit(start_cluster, tmp_path):
    users = np.arange(51_000)
    for day in range(60):
        rows = pd.DataFrame({"user_id": users, "item_id": (users + day % 2) % 100})
        write_rows(rows, tmp_path / f"plays/day={format_day(day)}/part.parquet")
    path = tmp_path / "deleted.txt"
    path.write_text("".join(f"{user}\n" for user in range(50_000)))
    cluster = start_cluster(1, "--meta-nodes=1", "--threads=1", "--memory-limit=100MiB")
    job = [
        tmp_path / "plays",
        "--objective=plays",
        "--time-column=day",
        "--exclude-user-file",
        path,
    ]
    for min_pairs, reused_count in [(1, 0), (2, 60)]:
        options = [*TRAINING, f"--min-user-pairs={min_pairs}", "--model=m", "--wait"]
        dataset = cluster.run_json("submit", *job, *options)["dataset"]
        assert dataset["reused_partition_count"] == reused_count
        assert dataset["excluded_user_count"] == 50_000
    assert get_peak_mebibytes(cluster, ["worker-0"]) < 100 + PROCESS_MIB


def test_a_generated_log_is_cached_by_day(cluster):
    digests = []
    for first_day, options, reused_count in [(0, [], 0), (1, [], 4), (1, ["--force-ingest"], 0)]:
        log = f"synthetic:users=300,days=5,first_day={format_day(first_day)}"
        job = [log, "--objective=plays", *select_window(first_day), *TRAINING, *options]
        status = cluster.run_json("submit", *job, "--model=m", "--wait")
        assert status["dataset"]["reused_partition_count"] == reused_count
        digests.append(status["digest"])
    assert digests[0] != digests[1] == digests[2]


def test_the_cache_follows_restarts_damage_and_other_workers(cluster, run_night, tmp_path):
    job = [write_log(tmp_path / "plays"), "--objective=plays", "--half-life=2d"]
    run_night(*job, *select_window(0))
    wait_for_one_snapshot_per_worker(cluster)
    cluster.kill(*cluster.list_nodes())
    cluster.worker_count = 4
    cluster.start()
    assert run_night(*job, *select_window(1)) == 4
    for first_day, damage in [(2, lambda data: data[:-1] + b"?"), (3, lambda data: data[:100])]:
        wait_for_snapshot_copies(cluster)
        name, copy_holder = f"worker-{first_day}", f"worker-{(first_day + 1) % 4}"
        names = [name] if first_day == 2 else [name, copy_holder]
        cluster.kill(*names)
        for holder in names:
            for part in list_cache_files(cluster, holder, "0"):
                part.write_bytes(damage(part.read_bytes()))
        cluster.start()
        reused_count = run_night(*job, *select_window(first_day))
        assert reused_count == (0 if copy_holder in names else 4)
        assert "does not match its digest" in cluster.read_log(name)
    assert run_night(*job, *select_window(4)) == 4


@pytest.mark.parametrize("is_well_formed", [False, True])
def test_a_night_replaces_a_malformed_snapshot_whose_digests_match(
    cluster, run_night, tmp_path, is_well_formed
):
    def compute_digest(data):
        return xxhash.xxh3_128_hexdigest(data).encode()

    job = [write_log(tmp_path / "plays"), "--objective=plays"]
    run_night(*job, *select_window(0))
    wait_for_one_snapshot_per_worker(cluster)
    cluster.kill("worker-0")
    (manifest,) = list_cache_files(cluster, "worker-0", "snapshot")
    part = manifest.with_suffix(".0")
    original = part.read_bytes()
    malformed = original[:-500] + b"\xff" * 500
    if is_well_formed:  # The values of the odd days are float32.
        malformed = original.replace(np.float32(0.7).tobytes(), np.float32(70).tobytes())
    message = manifest.read_bytes()[32:]
    message = message.replace(compute_digest(original), compute_digest(malformed))
    part.write_bytes(malformed)
    manifest.write_bytes(compute_digest(message) + message)
    cluster.start()
    assert run_night(*job, *select_window(1)) == 0
    cause = "differ from those that were read" if is_well_formed else "on worker-0 is damaged"
    assert cause in cluster.read_log("meta-0")
    assert run_night(*job, *select_window(2)) == 4


def test_the_cache_quotes_no_skipped_row(cluster, run_night, tmp_path):
    log = write_log(tmp_path / "plays", "csv")
    with (log / f"day={format_day(0)}/part.csv").open("a") as file:
        file.write("deleted-user,1\n")
    job = [log, "--objective=plays", "--max-skipped-rows=1", *select_window(0)]
    run_night(*job)
    wait_for_one_snapshot_per_worker(cluster)
    for name in cluster.list_workers():
        paths = filter(Path.is_file, (cluster.get_data_directory(name) / "segments").rglob("*"))
        assert not [path for path in paths if b"deleted-user" in path.read_bytes()]
    assert run_night(*job, "--min-item-pairs=2") == 5


def test_a_failed_night_keeps_the_cache_and_model_delete_removes_it(cluster, run_night, tmp_path):
    log = write_log(tmp_path / "plays", "csv")
    job = [log, "--objective=plays"]
    run_night(*job, *select_window(0))
    malformed = log / f"day={format_day(5)}/malformed.csv"
    malformed.write_text("user_id,item_id,value,time\nuser-1,1,many,2027-01-06\n")
    failed = cluster.run(
        "submit", *job, *select_window(1), "--model=m", "--wait", expected_exit_code=1
    )
    assert "is not a number" in failed.stderr
    malformed.unlink()
    assert run_night(*job, *select_window(1)) == 4
    wait_for_one_snapshot_per_worker(cluster)
    cluster.run("model", "delete", "m", "--all")
    wait_until(lambda: not any(list_cache_files(cluster, name) for name in cluster.list_workers()))


def test_a_job_whose_rows_crowd_one_worker_ingests_again_without_the_cache(start_cluster, tmp_path):
    cluster = start_cluster(8, "--meta-nodes", 1, "--threads", 1, "--memory-limit", "96MiB")
    # With their values and times, the guest's rows take over twice the limit, so they cannot spill.
    index = np.arange(3_000_000)
    rows = pd.DataFrame({"user_id": np.where(index % 16, 0, index % 640), "item_id": index % 101})
    for day in range(DAY_COUNT):
        times = FIRST_DAY + pd.Timedelta(days=day) + pd.to_timedelta(index % 997 * 80, "s")
        write_rows(rows.assign(value=0.5, time=times), tmp_path / "log" / f"{day}.parquet")
    job = [tmp_path / "log", "--objective=plays", "--time-column=time", *TRAINING]
    expected = run_dsgd_json("train", *job, "--output", tmp_path / "expected")
    status = cluster.run_json("submit", *job, "--model=m", "--wait")
    assert (status["digest"], status["attempt"]) == (expected["digest"], 2)
    assert status["cache_miss_reason"] == "the cache did not fit into a worker's memory"
    # The failure is not remembered.
    job[0] = write_log(tmp_path / "small")
    cluster.run("submit", *job, "--model=m", "--max-shrinkage=1", "--allow-empty-days", "--wait")
    status = cluster.run_json("submit", *job, "--model=m", "--min-user-pairs=2", "--wait")
    assert (status["attempt"], status["dataset"]["reused_partition_count"]) == (1, DAY_COUNT)
