"""The queue, deadlines, quality gates, warm starts, retention and rollback, through the CLI."""

import json

SMALL_JOB = ("synthetic:ratings=20000,seed=1", "--rank", 16, "--epochs", 2)
LONG_JOB = ("synthetic:ratings=200000,seed=1", "--epochs", 10000)


def train(cluster, model, *options, expected_exit_code=0):
    arguments = ("submit", *SMALL_JOB, "--model", model, "--wait", *options)
    return cluster.run_json(*arguments, expected_exit_code=expected_exit_code)


def list_versions(cluster, model):
    return [entry["version"] for entry in cluster.run_json("model", "versions", model)]


def test_queued_jobs_run_in_order_after_a_cancel(shared_cluster):
    cluster = shared_cluster
    blocker = cluster.run_json("submit", *LONG_JOB, "--model", "queue")
    jobs = [
        cluster.run_json("submit", *SMALL_JOB, "--model", "queue", "--seed", seed)
        for seed in range(3)
    ]
    assert [job["state"] for job in jobs] == ["queued"] * 3
    cluster.run("job", "cancel", jobs[1]["job_id"])
    assert cluster.run_json("job", "cancel", blocker["job_id"])["error"] == "cancelled"

    assert cluster.run_json("job", "wait", jobs[2]["job_id"])["version"] == 2
    versions = cluster.run_json("model", "versions", "queue")
    assert [entry["job_id"] for entry in versions] == [jobs[0]["job_id"], jobs[2]["job_id"]]
    refusal = cluster.run("job", "cancel", jobs[0]["job_id"], expected_exit_code=1)
    assert "already committed" in refusal.stderr


def test_a_deadline_ends_a_running_job_and_frees_the_cluster(shared_cluster):
    arguments = ("submit", *LONG_JOB, "--model", "late", "--deadline", 1, "--wait")
    status = shared_cluster.run_json(*arguments, expected_exit_code=1)
    assert "deadline" in status["error"]
    assert status["version"] is None
    assert train(shared_cluster, "late")["version"] == 1


def test_a_request_id_names_one_job(shared_cluster):
    first = train(shared_cluster, "once", "--request-id", "2027/01/08")
    assert train(shared_cluster, "once", "--request-id", "2027/01/08") == first
    arguments = ("submit", *SMALL_JOB, "--model", "other", "--request-id", "2027/01/08")
    assert "different request" in shared_cluster.run(*arguments, expected_exit_code=1).stderr
    assert list_versions(shared_cluster, "once") == [1]


def test_the_quality_gate_keeps_a_worse_model_out(shared_cluster):
    cluster = shared_cluster
    validation = ("--validation-fraction", 0.1)
    rmse = train(cluster, "gated", *validation)["validation"]["rmse"]
    status = train(
        cluster, "gated", *validation, "--quality-threshold", rmse * 0.99, expected_exit_code=1
    )
    assert "worse than the threshold" in status["error"]
    untrained = ("--learning-rate", 1e-6, "--max-regression", 0.001)
    status = train(cluster, "gated", *validation, *untrained, expected_exit_code=1)
    assert "worse than the current version" in status["error"]
    limits = ("--quality-threshold", rmse * 1.01, "--max-regression", 0)
    assert train(cluster, "gated", *validation, *limits)["version"] == 2


def test_a_warm_start_may_retire_its_own_source(shared_cluster):
    status = train(shared_cluster, "warm", "--warm-start", "other", expected_exit_code=1)
    assert "model other has no committed version" in status["error"]
    cold = train(shared_cluster, "warm", "--warm-start", "warm")
    assert "warm_start" not in cold
    warm = train(shared_cluster, "warm", "--warm-start", "warm", "--keep-versions", 1)
    assert warm["warm_start"] == {"model": "warm", "version": 1}
    assert warm["history"][0]["training_loss"] < cold["history"][0]["training_loss"]
    status = train(shared_cluster, "warm", "--warm-start", "warm@1", expected_exit_code=1)
    assert "has no version 1" in status["error"]


def test_a_rollback_outlives_the_retention_of_its_source(shared_cluster, tmp_path):
    cluster = shared_cluster
    first = train(cluster, "undo")
    train(cluster, "undo", "--seed", 1)
    assert cluster.run_json("model", "rollback", "undo", "--version", 1)["version"] == 3
    train(cluster, "undo", "--seed", 2, "--keep-versions", 2)
    assert list_versions(cluster, "undo") == [3, 4]
    export = ("model", "export", "undo", "--output", tmp_path / "model", "--version")
    cluster.run(*export, 1, expected_exit_code=1)
    cluster.run(*export, 3)
    assert json.loads((tmp_path / "model/model.json").read_text())["digest"] == first["digest"]
