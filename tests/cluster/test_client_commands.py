"""`submit`, `job`, `model` and `cluster status` against real nodes."""

import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json
from support.ratings import create_ratings, read_files
from support.s3_server import s3_server  # noqa: F401

OPTIONS = ["--rank", 8, "--epochs", 3, "--validation-fraction", 0.1]
ENDLESS_JOB = ["synthetic:ratings=2000000,seed=1", "--epochs", 10000]


@pytest.fixture(scope="module")
def workspace(tmp_path_factory):
    """Holds ratings.csv and test.csv, and in local/ the model that `train` makes of the first."""
    directory = tmp_path_factory.mktemp("client")
    for frame, name in zip(create_ratings(), ("ratings.csv", "test.csv"), strict=True):
        frame.to_csv(directory / name, index=False)
    run_dsgd("train", "ratings.csv", *OPTIONS, "--output", "local", cwd=directory)
    return directory


def submit_job(cluster, workspace, model, *options, expected_exit_code=0):
    arguments = ["submit", "ratings.csv", "--model", model, "--wait", *OPTIONS, *options]
    return cluster.run_json(*arguments, cwd=workspace, expected_exit_code=expected_exit_code)


def test_submit_export_and_queries_match_local_training(shared_cluster, workspace, tmp_path):
    status = submit_job(shared_cluster, workspace, "main", "--request-id", "night 1")
    assert (status["state"], status["version"]) == ("committed", 1)
    repeated = submit_job(shared_cluster, workspace, "main", "--request-id", "night 1")
    assert repeated["job_id"] == status["job_id"]
    for command in ("status", "wait"):
        assert shared_cluster.run_json("job", command, status["job_id"])["version"] == 1
    assert len(shared_cluster.run_json("job", "ledger", status["job_id"])["epochs"]) == 3
    shared_cluster.run("model", "export", "main", "--output", tmp_path / "export")
    assert read_files(tmp_path / "export") == read_files(workspace / "local")
    for name, *options in (
        ["recommend", "--user", 5],
        ["recommend", "--user", "x" * 2000],
        ["recommend", "--fold-in", "5=4", "6=1", "unknown=2"],
        ["similar", "--item", 5],
        ["evaluate", "--train", workspace / "ratings.csv", "--test", workspace / "test.csv"],
    ):
        expected = run_dsgd_json(name, workspace / "local", *options) | {"version": 1}
        assert shared_cluster.run_json(name, "main", *options) == expected
    assert status["job_id"] in shared_cluster.run("job", "list").stdout
    assert status["digest"] in shared_cluster.run("model", "list").stdout
    assert "worker-2" in shared_cluster.run("cluster", "status").stdout


def test_export_shards_partition_the_model(shared_cluster, workspace, tmp_path):
    submit_job(shared_cluster, workspace, "sharded")
    parts = []
    for index in range(3):
        output = tmp_path / str(index)
        shared_cluster.run(
            "model", "export", "sharded", "--output", output, "--overwrite", "--shard", f"{index}/3"
        )
        parts += [file for file in read_files(output).items() if file[0] != "model.json"]
    expected = read_files(workspace / "local")
    del expected["model.json"]
    assert sorted(parts) == sorted(expected.items())
    shared_cluster.run(
        "model", "export", "sharded", "--output", output, "--overwrite", "--shard", "999/1000"
    )
    assert pq.read_table(output / "users.parquet").num_rows == 0


def test_export_to_s3(shared_cluster, workspace, tmp_path, s3_server):  # noqa: F811
    submit_job(shared_cluster, workspace, "s3")
    prefix = f"{s3_server.bucket}/export"
    options = ["--cluster", shared_cluster.cluster_file, "--output", f"s3://{prefix}"]
    run_dsgd("model", "export", "s3", *options, env=s3_server.make_environment())
    pyarrow.fs.copy_files(prefix, str(tmp_path), source_filesystem=s3_server.file_system)
    assert read_files(tmp_path) == read_files(workspace / "local")


def test_warm_start_gate_retention_and_rollback(shared_cluster, workspace, tmp_path):
    first = submit_job(shared_cluster, workspace, "nightly")
    warm = submit_job(shared_cluster, workspace, "nightly", "--warm-start", "nightly@1")
    options = ["--warm-start", "local", "--output", tmp_path / "warm"]
    local = run_dsgd_json("train", "ratings.csv", *OPTIONS, *options, cwd=workspace)
    assert first["digest"] != warm["digest"] == local["digest"]
    gate = ["--quality-threshold", 0.001]
    assert (
        "rmse"
        in submit_job(shared_cluster, workspace, "nightly", *gate, expected_exit_code=1)["error"]
    )
    restored = shared_cluster.run_json("model", "rollback", "nightly", "--version", 1)
    assert (restored["version"], restored["digest"]) == (3, first["digest"])
    submit_job(shared_cluster, workspace, "nightly", "--keep-versions", 2)
    versions = shared_cluster.run_json("model", "versions", "nightly")
    assert [entry["version"] for entry in versions] == [3, 4]
    export = ["model", "export", "nightly", "--output", tmp_path / "old", "--version", 1]
    shared_cluster.run(*export, expected_exit_code=1)
    assert not (tmp_path / "old").exists()


def test_cancel_and_deadline(shared_cluster):
    job_id = shared_cluster.run_json("submit", *ENDLESS_JOB, "--model", "endless")["job_id"]
    shared_cluster.run("job", "cancel", job_id)
    assert (
        shared_cluster.run_json("job", "wait", job_id, expected_exit_code=1)["error"] == "cancelled"
    )
    options = ["--model", "endless", "--wait", "--deadline", 1]
    status = shared_cluster.run_json("submit", *ENDLESS_JOB, *options, expected_exit_code=1)
    assert "deadline" in status["error"]


def test_dry_run_submits_nothing(shared_cluster):
    jobs = shared_cluster.run_json("job", "list")
    arguments = ["submit", "synthetic:ratings=25000000000,seed=1", "--model", "big", "--dry-run"]
    arguments += ["--rank", 256]  # Training then needs more memory than ingest.
    arguments += ["--initialization", "random"]  # A core does not grow with the replicas.
    estimate = shared_cluster.run_json(*arguments)
    assert estimate["rating_count"] == pytest.approx(25e9, rel=0.1)
    assert estimate["memory_bytes_per_worker"] > 8 * 25e9
    assert estimate["worker_count"] == 3 and estimate["seconds"]["total"] > 60
    # With one replica, a worker reserves room for a second one.
    single = shared_cluster.run_json(*arguments, "--replicas", 1)
    assert single["memory_bytes_per_worker"] == pytest.approx(
        estimate["memory_bytes_per_worker"] * 2 / 3
    )
    assert "per worker" in shared_cluster.run(*arguments).stdout
    assert len(shared_cluster.run_json("job", "list")) == len(jobs)


def test_exit_codes(shared_cluster):
    assert "DSGD_CLUSTER" in run_dsgd("job", "list", env={}, expected_exit_code=2).stderr
    shared_cluster.run("submit", "ratings.csv", "--model", "../x", expected_exit_code=2)
    shared_cluster.run("job", "status", "no-such-job", expected_exit_code=1)
    shared_cluster.run("recommend", "no-such-model", "--user", 1, expected_exit_code=1)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["train", "ratings.csv"], "--output is required; see `dsgd train --help`"),
        (["submit", "ratings.csv", "--model", "main", "--replicas", 4], "--replicas"),
        (["model", "purge", "main"], 'publish, import, candidates, promote, got "purge"'),
    ],
)
def test_a_command_line_that_does_not_parse_gives_a_json_error(arguments, message):
    assert message in run_dsgd_json(*arguments, expected_exit_code=2)["error"]


def test_client_outlasts_faults_and_then_reports_unavailable(start_cluster, workspace, tmp_path):
    cluster = start_cluster(4)
    submit_job(cluster, workspace, "main")
    cluster.pause(cluster.get_leader(), "worker-0")
    cluster.kill("worker-1")
    cluster.run(
        "model", "export", "main", "--output", tmp_path / "export", "--cluster-timeout", 120
    )
    assert read_files(tmp_path / "export") == read_files(workspace / "local")
    cluster.resume(*cluster.list_nodes())

    assert cluster.run_json("cluster", "drain", "worker-2")["is_draining"]
    assert not cluster.run_json("cluster", "drain", "worker-2", "--undo")["is_draining"]

    cluster.kill(*cluster.list_nodes("meta"))
    error = submit_job(cluster, workspace, "main", "--cluster-timeout", 0.5, expected_exit_code=3)
    assert "retry with --request-id" in error["error"]
