"""`dsgd train`: its status, progress, exit codes and model directory."""

import json
import os
import pty
import re
import signal
import subprocess
import sys

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.ratings import create_ratings, read_files
from support.s3_server import s3_server  # noqa: F401

PROCESS_MIB = 100  # The libraries and read buffers, which the memory limit leaves out.


@pytest.fixture
def ratings_path(tmp_path):
    train, test = create_ratings()
    train.to_csv(tmp_path / "train.csv", index=False)
    test.to_csv(tmp_path / "test.csv", index=False)
    return tmp_path / "train.csv"


def test_status_progress_and_model_directory(ratings_path, tmp_path):
    output = tmp_path / "missing-parent" / "model"
    options = ["--output", output, "--epochs", 3, "--rank", 20, "--json"]
    result = run_dsgd("train", "--validation", tmp_path / "test.csv", ratings_path, *options)
    status = json.loads(result.stdout)
    assert (status["state"], status["error"], status["epochs_committed"]) == ("committed", None, 3)
    assert status["rating_count"] == len(pd.read_csv(ratings_path))
    assert set(status["seconds"]) == {"ingest", "train", "commit", "total"}
    assert "epoch 2/3  rmse" in result.stderr and "\r" not in result.stderr
    assert json.loads((output / "model.json").read_text())["digest"] == status["digest"]
    users = pq.read_table(output / "users.parquet")
    assert users.schema.types == [pa.int64(), pa.list_(pa.float32()), pa.float32()]
    assert sorted(users["id"].to_pylist()) == list(range(300))
    assert {len(features) for features in users["features"].to_pylist()} == {20}
    assert os.listdir(output.parent) == ["model"]


def test_progress_is_a_bar_on_a_terminal(ratings_path, tmp_path):
    reader, terminal = pty.openpty()
    command = [DSGD_BINARY, "train", ratings_path, "--output", tmp_path / "model", "--epochs", "2"]
    subprocess.run(command, stderr=terminal, check=True)
    text = ""
    while "\n" not in text:
        text += os.read(reader, 4096).decode()
    os.close(reader)
    os.close(terminal)
    assert "\r[########........] training  epoch 1/2" in text and "ETA" in text


def test_files_do_not_depend_on_threads_and_replace_a_model(ratings_path, tmp_path):
    run_dsgd("train", ratings_path, "--output", tmp_path / "a", "--threads", 1)
    run_dsgd("train", ratings_path, "--output", tmp_path / "b", "--grid-size", 40)
    run_dsgd("train", ratings_path, "--output", f"{tmp_path}/b/", "--overwrite", "--threads", 5)
    assert read_files(tmp_path / "a") == read_files(tmp_path / "b")


@pytest.mark.parametrize(
    "ids",
    [
        pa.array([-(2**63), -1, 2**63 - 1]),
        pa.array([0, 2**63, 2**64 - 1], pa.uint64()),
        pa.array(["007", "7", "NA", "-3", "é,\n"]),
    ],
    ids=lambda ids: str(ids.type),
)
def test_ids_come_back_unchanged(ids, tmp_path):
    table = pa.table({"user_id": ids, "item_id": ids, "value": range(len(ids))})
    pq.write_table(table, tmp_path / "input.parquet")
    run_dsgd("train", tmp_path / "input.parquet", "--output", tmp_path / "model")
    assert pq.read_table(tmp_path / "model/users.parquet")["id"].type == ids.type
    for user in ids.to_pylist():
        result = run_dsgd_json("recommend", tmp_path / "model", f"--user={user}")
        assert not result["fallback"]
        assert sorted(item["id"] for item in result["items"]) == sorted(ids.to_pylist())


@pytest.mark.parametrize("name", ["notes.txt", "model.json", "users.parquet/part-0.parquet"])
def test_other_content_is_refused_before_the_input_is_read(name, tmp_path):
    path = tmp_path / "output" / name
    path.parent.mkdir(parents=True)
    path.write_text("{}")
    for output in (tmp_path / "output", path):
        status = run_dsgd_json("train", "missing.csv", "--output", output, expected_exit_code=1)
        assert f"the output {output}" in status["error"]
    assert read_files(tmp_path) == {f"output/{name}": b"{}"}


def test_failed_job_leaves_nothing(ratings_path, tmp_path):
    options = ["--output", tmp_path / "model", "--memory-limit", "1KiB"]
    status = run_dsgd_json("train", ratings_path, *options, expected_exit_code=1)
    assert status["state"] == "failed" and "memory" in status["error"]
    assert sorted(os.listdir(tmp_path)) == ["test.csv", "train.csv"]


def test_memory_error_names_a_valid_memory_limit(tmp_path):
    command = ["train", "synthetic:ratings=100000", "--output", tmp_path / "model"]
    error = run_dsgd_json(*command, "--memory-limit=1MiB", expected_exit_code=1)["error"]
    required_size = re.search(r"needs about (.+) per worker", error)[1]
    assert run_dsgd_json(*command, "--memory-limit", required_size)["state"] == "committed"


def measure_peak_mebibytes(command, limit_mib):
    # A child's peak starts at its parent's size, so a small process starts the job.
    measure_peak = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    job = [DSGD_BINARY, *command, f"--memory-limit={limit_mib}MiB"]
    peak_kib = int(subprocess.check_output([sys.executable, "-c", measure_peak, *job]).split()[-1])
    return peak_kib / 1024


@pytest.mark.parametrize("column", ["user_id", "item_id"])
def test_long_ids_stay_within_the_memory_limit(column, tmp_path):
    numbers = pd.Series(range(100_000))
    rows = pd.DataFrame({"user_id": numbers % 997, "item_id": numbers % 991, "rating": numbers % 5})
    rows.assign(**{column: numbers.map("id-{:0997}".format)}).to_parquet(tmp_path / "long.parquet")
    command = ["train", tmp_path / "long.parquet", "--output", tmp_path / "model"]
    command += ["--rank=4", "--epochs=1", "--threads=2"]
    error = run_dsgd_json(*command, "--memory-limit=1MiB", expected_exit_code=1)["error"]
    limit_mib = int(re.search(r"needs about (\d+) MiB", error)[1])
    assert measure_peak_mebibytes(command, limit_mib) < limit_mib + PROCESS_MIB


def test_warm_start_stays_within_the_memory_limit(tmp_path):
    command = ["train", "synthetic:ratings=4000000,ratings_per_user=5", "--epochs=1", "--threads=2"]
    command += ["--output", tmp_path / "model", "--overwrite"]
    run_dsgd(*command)
    command += ["--warm-start", tmp_path / "model"]
    error = run_dsgd_json(*command, "--memory-limit=300MiB", expected_exit_code=1)["error"]
    limit_mib = int(re.search(r"needs about (\d+) MiB", error)[1])
    assert measure_peak_mebibytes(command, limit_mib) < limit_mib + PROCESS_MIB


@pytest.mark.parametrize(
    "option", ["--rank=0", "--rank=-1", "--objective=x", "--threads=0", "--validation-fraction=1"]
)
def test_usage_errors(option, ratings_path, tmp_path):
    result = run_dsgd(
        "train", ratings_path, "--output", tmp_path / "m", option, expected_exit_code=2
    )
    assert option[2:6] in result.stderr


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_warm_start_in_place_beats_a_cold_start(objective, tmp_path):
    train, test = create_ratings(objective)
    train[train.user_id < 290].to_csv(tmp_path / "yesterday.csv", index=False)
    train.to_csv(tmp_path / "today.csv", index=False)
    test.to_csv(tmp_path / "test.csv", index=False)
    options = ["--objective", objective, "--rank", 8, "--validation", tmp_path / "test.csv"]
    run_dsgd("train", tmp_path / "yesterday.csv", *options, "--output", tmp_path / "model")
    today = ["train", tmp_path / "today.csv", *options, "--epochs", 1, "--overwrite", "--output"]
    cold = run_dsgd_json(*today, tmp_path / "cold")["validation"]
    warm = run_dsgd_json(*today, tmp_path / "model", "--warm-start", tmp_path / "model")[
        "validation"
    ]
    if objective == "ratings":
        assert warm["rmse"] < cold["rmse"]
    else:
        assert warm["ndcg_at_10"] > cold["ndcg_at_10"]


def test_output_on_s3(ratings_path, tmp_path, s3_server):  # noqa: F811
    environment = s3_server.make_environment()
    prefix = f"{s3_server.bucket}/model"
    train = ["train", ratings_path, "--output"]
    run_dsgd(*train, f"s3://{prefix}", env=environment)
    run_dsgd(*train, tmp_path / "local")
    pa.fs.copy_files(prefix, str(tmp_path / "copy"), source_filesystem=s3_server.file_system)
    assert read_files(tmp_path / "copy") == read_files(tmp_path / "local")
    expected = run_dsgd_json("recommend", tmp_path / "local", "--user", 1)
    assert run_dsgd_json("recommend", f"s3://{prefix}", "--user", 1, env=environment) == expected
    result = run_dsgd(*train, f"s3://{prefix}", env=environment, expected_exit_code=1)
    assert "already holds a model" in result.stderr


def test_a_second_writer_to_the_s3_output_prevents_the_commit(s3_server):  # noqa: F811
    prefix = f"{s3_server.bucket}/contended"
    options = ["--output", f"s3://{prefix}", "--threads", "1", "--epochs", "8"]
    command = [DSGD_BINARY, "train", "synthetic:ratings=2000000", *options]
    environment = s3_server.make_environment()
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as process:
        assert "ingesting" in process.stderr.readline()  # The output is open by now.
        process.send_signal(signal.SIGSTOP)
        try:
            s3_server.put_object("contended/users.parquet/part-99999.parquet", b"PAR1")
        finally:
            process.send_signal(signal.SIGCONT)
        assert "another process has changed the output" in process.stderr.read()
    assert process.returncode == 1
    assert not s3_server.file_system.get_file_info(f"{prefix}/model.json").is_file
