"""`submit --priority`. tests/simulation/priority_test.cc has the faults at exact moments."""

import json

import dsgd
import pytest
from support.gate_jobs import create_genre_log
from support.local_cluster import has_exited, run_dsgd_json, wait_until

SMALL_JOB = ("synthetic:ratings=20000,seed=1", "--rank", 16, "--epochs", 2)
ENDLESS_JOB = ("synthetic:ratings=200000,seed=1", "--epochs", 10000)


def get_job(cluster, job):
    return cluster.run_json("job", "status", job["job_id"])


def wait_for_epoch(cluster, job, epoch=1):
    wait_until(lambda: get_job(cluster, job)["epochs_committed"] >= epoch, interval=0)


def suspend_job(cluster, job):
    """Returns the job that has suspended `job`, and that runs until it is cancelled."""
    wait_for_epoch(cluster, job)
    blocker = cluster.run_json("submit", *ENDLESS_JOB, "--model", "blocker", "--priority", 1)
    wait_for_epoch(cluster, blocker)
    assert get_job(cluster, job)["state"] == "suspended"
    return blocker


def test_a_suspended_job_keeps_its_bits_through_a_changed_input_and_a_restart(
    start_cluster, tmp_path
):
    cluster = start_cluster()
    rows = create_genre_log(4000, 1000, 100_000, 6)
    rows.to_parquet(tmp_path / "log", index=False)
    arguments = (
        *(tmp_path / "log", "--objective=plays", "--time-column=time", "--rank=32"),
        *("--validation-after=2026-03-06", "--refit", "--validation-user-fraction=0.25"),
    )
    expected = run_dsgd_json("train", *arguments, "--epochs=200", "--output", tmp_path / "model")
    job = cluster.run_json("submit", *arguments, "--epochs=200", "--model=sweep")
    blocker = suspend_job(cluster, job)
    epoch = get_job(cluster, job)["epochs_committed"]

    # The first of these has the suspended job's input and options, and a worker keeps four inputs.
    rows[1000:].to_parquet(tmp_path / "log", index=False)
    urgent = ("--model=urgent", "--priority=2", "--max-shrinkage=1", "--wait")
    cluster.run("submit", *arguments, "--epochs=2", *urgent)
    for seed in range(4):
        cluster.run("submit", *SMALL_JOB, "--seed", seed, *urgent)
    cluster.stop()
    cluster.start()
    assert get_job(cluster, job)["checkpoint_epoch"] == epoch
    cluster.run("job", "cancel", blocker["job_id"])

    status = cluster.run_json("job", "wait", job["job_id"])
    assert (status["digest"], status["validation"]) == (expected["digest"], expected["validation"])
    assert (status["suspension_count"], status["max_sub_epochs_repeated"]) == (1, 0)
    ledger = cluster.run_json("job", "ledger", job["job_id"])["epochs"]
    assert [entry["attempt"] for entry in ledger] == [1] * epoch + [2] * (200 - epoch)


@pytest.mark.parametrize("is_drained", [False, True], ids=["sigterm", "drain"])
def test_a_suspended_job_survives_the_planned_replacement_of_its_workers(
    create_cluster, tmp_path, is_drained
):
    def list_states():
        nodes = cluster.get_status()["nodes"]
        return {node["state"] for node in nodes if node["name"] in old_names}

    def list_segments(names):
        directories = map(cluster.get_data_directory, names)
        return [path.name for entry in directories for path in entry.glob("segments/*.segment")]

    create_genre_log(4000, 1000, 100_000, 6).to_parquet(tmp_path / "log", index=False)
    arguments = (tmp_path / "log", "--objective=plays", "--rank=32", "--epochs=200")
    arguments += ("--grid-size=6",)
    expected = run_dsgd_json("train", *arguments, "--output", tmp_path / "model")
    with create_cluster(meta_count=1, worker_count=6) as cluster:
        old_names, new_names = cluster.list_nodes("worker")[:3], cluster.list_nodes("worker")[3:]
        for name in new_names:
            cluster.run("cluster", "drain", name)
        job = cluster.run_json("submit", *arguments, "--model=sweep")
        wait_until(lambda: len(list_segments(old_names)) == 9, "three copies of three segments")
        segments = list_segments(old_names)
        blocker = suspend_job(cluster, job)
        (tmp_path / "log").unlink()

        for name in new_names:
            cluster.run("cluster", "drain", name, "--undo")
        for name in old_names:
            if is_drained:
                cluster.run("cluster", "drain", name)
            else:
                cluster.processes[name].terminate()
        wait_until(lambda: list_states() == {"drained" if is_drained else "dead"})
        assert all(list_segments(new_names).count(segment) == 3 for segment in segments)
        cluster.kill(*old_names, wipe=True)
        cluster.run("job", "cancel", blocker["job_id"])
        assert cluster.run_json("job", "wait", job["job_id"])["digest"] == expected["digest"]


def test_a_worker_exits_and_the_status_says_so_if_no_other_can_take_its_segments(create_cluster):
    cluster = create_cluster(meta_count=1, worker_count=4)
    cluster.update_config("worker-3", segment_cache_bytes=0)
    with cluster:
        cluster.run("cluster", "drain", "worker-3")
        job = cluster.run_json("submit", *ENDLESS_JOB, "--grid-size=6", "--model=sweep")
        wait_until(lambda: len(list(cluster.directory.glob("*/segments/*.segment"))) == 9)
        suspend_job(cluster, job)
        cluster.run("cluster", "drain", "worker-3", "--undo")
        process = cluster.get_process("worker-0")
        process.terminate()
        wait_until(lambda: has_exited(process), "the exit")

        def lacks_only_those_segments():
            status = cluster.get_status()
            return (status["under_replicated"], status["tolerated_failure_count"]) == (3, 1)

        wait_until(lacks_only_those_segments)


def test_a_suspended_job_resumes_after_its_warm_start_was_restored(create_cluster, tmp_path):
    def list_shards():
        manifest = json.loads(cluster.request("meta-0", "/v1/models/m/versions/1")[1])
        return [shard["digest"] for shard in manifest["shards"]]

    create_genre_log(4000, 1000, 100_000, 6).to_parquet(tmp_path / "log", index=False)
    arguments = (tmp_path / "log", "--objective=plays", "--rank=32", "--grid-size=6", "--model=m")
    with create_cluster(meta_count=1, worker_count=3) as cluster:
        cluster.run("submit", *arguments, "--epochs=2", "--publish", tmp_path / "m", "--wait")
        shards = list_shards()
        old_segments = set(cluster.directory.glob("*/segments/*.segment"))
        job = cluster.run_json("submit", *arguments, "--epochs=200", "--warm-start=m@1")
        wait_until(
            lambda: len(set(cluster.directory.glob("*/segments/*.segment")) - old_segments) == 9
        )
        blocker = suspend_job(cluster, job)
        (tmp_path / "log").unlink()

        cluster.close()
        for shard in shards:
            for path in cluster.directory.glob(f"*/blobs/{shard}.blob"):
                path.unlink()
        cluster.start()
        cluster.run("model", "export", "m@1", "--output", tmp_path / "export")
        assert list_shards() != shards
        cluster.run("job", "cancel", blocker["job_id"])
        assert cluster.run_json("job", "wait", job["job_id"])["state"] == "committed"


def test_the_status_shows_each_position(start_cluster):
    cluster = start_cluster()
    suspended = cluster.run_json("submit", *ENDLESS_JOB, "--model", "sweep")
    blocker = suspend_job(cluster, suspended)
    client = dsgd.Cluster(cluster.cluster_file)
    last = client.submit(SMALL_JOB[0], "last", priority=-1)
    next_job = client.submit(SMALL_JOB[0], "next", priority=1, epochs=1)
    assert (last.get_status()["priority"], last.get_status()["queue_position"]) == (-1, 3)
    assert [job["queue_position"] for job in cluster.run_json("job", "list")] == [2, 0, 3, 1]
    assert "queue_position    2" in cluster.run("job", "status", suspended["job_id"]).stdout

    leader = cluster.get_leader()
    assert json.loads(cluster.request(leader, "/v1/overview")[1])["job"]["model"] == "blocker"
    assert b'dsgd_jobs{state="suspended"} 1' in cluster.request(leader, "/metrics")[1]
    assert b">3, priority -1<" in cluster.request(leader, "/")[1]

    assert cluster.run_json("job", "cancel", suspended["job_id"])["error"] == "cancelled"
    assert get_job(cluster, blocker)["state"] == "training"
    cluster.run("job", "cancel", blocker["job_id"])
    assert "queue_position" not in last.wait(progress=False)
    assert next_job.get_status()["state"] == "committed"


def test_a_restore_fails_a_suspended_job(start_cluster, tmp_path):
    cluster = start_cluster()
    job = cluster.run_json("submit", *ENDLESS_JOB, "--model", "sweep")
    suspend_job(cluster, job)
    cluster.run("cluster", "backup", "--output", tmp_path / "backup")
    cluster.run("cluster", "restore", tmp_path / "backup")
    assert [job["state"] for job in cluster.run_json("job", "list")] == ["failed"] * 2
    assert cluster.run_json("submit", *SMALL_JOB, "--model", "sweep", "--wait")["version"]


@pytest.mark.parametrize("priority", [1001, -1001, 0.5, "high", 2**64 - 1])
def test_an_invalid_priority_is_refused(shared_cluster, priority):
    arguments = ("submit", *SMALL_JOB, "--model", "invalid", "--priority", priority)
    assert "--priority" in shared_cluster.run(*arguments, expected_exit_code=2).stderr
    request = {"model": "invalid", "input": {"inputs": [SMALL_JOB[0]]}, "priority": priority}
    code, body = shared_cluster.request(shared_cluster.get_leader(), "/v1/jobs", request)
    assert code == 400
    assert b"an integer from -1000 to 1000" in body


def test_the_versions_show_the_options_in_which_they_differ(shared_cluster):
    for rate in (0.01, 0.02):
        shared_cluster.run("submit", *SMALL_JOB, "--model=rates", "--learning-rate", rate, "--wait")
    shared_cluster.run("model", "rollback", "rates", "--version", 1)
    lines = shared_cluster.run("model", "versions", "rates").stdout.splitlines()
    assert [line[lines[0].index("OPTIONS") :] for line in lines[1:]] == [
        f"learning_rate {rate}" for rate in (0.01, 0.02, 0.01)
    ]
    versions = shared_cluster.run_json("model", "versions", "rates")
    assert [version["options"]["rank"] for version in versions] == [16] * 3


def test_a_passed_job_keeps_its_warm_start_through_a_promotion(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1")
    job = ["submit", "synthetic:ratings=20000", "--rank=4", "--validation-fraction=0.1"]
    cluster.run(*job, "--model=base", "--epochs=1", "--wait")
    long_job = cluster.run_json(*job, "--model=other", "--epochs=10000", "--priority=1")
    trial = cluster.run_json(*job, "--model=trial", "--epochs=1", "--warm-start=base")
    urgent = ["--model=base", "--epochs=2", "--priority=2", "--quality-threshold=0", "--wait"]
    refused = cluster.run_json(*job, *urgent, expected_exit_code=1)
    cluster.run("model", "promote", "base", "--job", refused["job_id"])
    cluster.run("job", "cancel", long_job["job_id"])
    assert cluster.run_json("job", "wait", trial["job_id"])["warm_start"]["version"] == 1
