"""The candidates of jobs that the quality gate refuses, and `model promote`."""

import concurrent.futures
import json
import shutil

import dsgd
import pytest
from support.gate_jobs import FRACTION_GATE, GatedModel, create_log, get_check
from support.local_cluster import has_exited, wait_until
from support.ratings import read_files

JOB = ["synthetic:ratings=20000", "--rank=4", "--epochs=2", "--validation-fraction=0.2"]


def commit(cluster, model, *options):
    return cluster.run_json("submit", *JOB, f"--model={model}", "--wait", *options)


def refuse(cluster, model, *options):
    job = ["submit", *JOB, f"--model={model}", "--wait", "--quality-threshold=0", *options]
    status = cluster.run_json(*job, expected_exit_code=1)
    assert status["error"].startswith("quality gate failed")
    return status


def promote(cluster, status, *options, **run_options):
    command = ["model", "promote", status["model"], "--job", status["job_id"], *options]
    return cluster.run_json(*command, **run_options)


def get_candidate(cluster, status):
    return cluster.run_json("job", "status", status["job_id"])["candidate"]


def list_versions(cluster, model):
    return [entry["version"] for entry in cluster.run_json("model", "versions", model)]


def list_candidates(cluster, model):
    candidates = cluster.run_json("model", "candidates")
    return [entry["job_id"] for entry in candidates if entry["model"] == model]


def list_blobs(cluster):
    return {path.name for path in cluster.directory.glob("*/blobs/*.blob")}


def expect_expiry(cluster, status):
    assert get_candidate(cluster, status)["state"] == "expired"
    assert "its candidate has expired" in promote(cluster, status, expected_exit_code=1)["error"]


@pytest.mark.parametrize("refit", [[], ["--refit"]], ids=["plain", "refit"])
def test_a_promotion_commits_and_publishes_what_an_ungated_job_does(
    shared_cluster, tmp_path, refit
):
    cluster, (gated, ungated) = shared_cluster, (f"{name}{len(refit)}" for name in "ab")

    def list_options(model, seed):
        location = tmp_path / model / "{version}"
        options = [f"--publish={location}", "--publish-top-k=3", "--keep-versions=1", "--overwrite"]
        # A refitted version has trained on all of this input, so it cannot be compared.
        options += refit or ["--max-regression=100"]
        return [*options, f"--seed={seed}", f"--warm-start={model}"]

    for model in (gated, ungated):
        commit(cluster, model, *list_options(model, 1))
    expected = commit(cluster, ungated, *list_options(ungated, 2))
    old_files = read_files(tmp_path / gated)
    status = refuse(cluster, gated, *list_options(gated, 2))
    assert status["candidate"] == {"state": "available", "digest": expected["digest"]}
    assert (status["version"], status["digest"]) == (None, None) and "publication" not in status
    assert list_versions(cluster, gated) == [1] and read_files(tmp_path / gated) == old_files
    assert list_candidates(cluster, gated) == [status["job_id"]]

    result = promote(cluster, status)
    assert (result["version"], result["digest"]) == (2, expected["digest"])
    assert result["publication"]["state"] == "succeeded"
    assert list_versions(cluster, gated) == [2] and not list_candidates(cluster, gated)
    assert (tmp_path / gated / "2/recommendations.parquet").exists()
    files, expected_files = (read_files(tmp_path / model) for model in (gated, ungated))
    assert files.keys() == expected_files.keys()
    assert all(files[name] == expected_files[name] for name in files if "parquet" in str(name))
    assert json.loads((tmp_path / gated / "latest.json").read_text())["version"] == 2
    final = cluster.run_json("job", "status", status["job_id"])
    assert (final["state"], final["error"]) == ("failed", status["error"])
    assert final["candidate"] == {"state": "promoted", "digest": result["digest"], "version": 2}
    assert final["revision"] != status["revision"]

    nights = [commit(cluster, model, *list_options(model, 3)) for model in (gated, ungated)]
    assert nights[0]["warm_start"]["version"] == 2
    assert refit or nights[0]["comparison"]["version"] == 2
    assert all(
        nights[0].get(key) == nights[1].get(key) for key in ("digest", "comparison", "checks")
    )
    assert promote(cluster, status) == result and list_versions(cluster, gated) == [3]


def test_a_refused_input_is_trained_and_is_the_baseline_only_once_promoted(
    shared_cluster, tmp_path
):
    model, rows = GatedModel(shared_cluster, tmp_path / "rows.parquet"), create_log("ratings")
    model.commit(rows, "--epochs=2")
    few_rows = rows[rows.user_id.isin(rows.user_id.unique()[:400])]
    for _ in range(2):
        status = model.commit(few_rows, "--epochs=2", expected_exit_code=1)
        (name, *_) = (check["name"] for check in status["checks"] if check["outcome"] == "failed")
    digest = promote(shared_cluster, status)["digest"]
    next_status = model.commit(few_rows, "--epochs=2")
    assert (next_status["version"], next_status["digest"]) == (3, digest)
    assert get_check(next_status, name)["outcome"] == "passed"


def test_a_promotion_accepts_a_lasting_drop_of_the_metric(shared_cluster, tmp_path):
    model, rows = GatedModel(shared_cluster, tmp_path / "rows.parquet"), create_log("ratings")
    for _ in range(3):
        model.commit(rows, *FRACTION_GATE)
    rescaled = rows.assign(value=20 * rows.value)
    promote(shared_cluster, model.expect_refusal("metric_drop", rescaled, *FRACTION_GATE))
    check = get_check(model.commit(rescaled, *FRACTION_GATE), "metric_drop")
    assert check["value"] == pytest.approx(0, abs=1e-5)


def test_only_the_newest_candidate_is_kept_until_a_version_or_a_deletion(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    first = refuse(cluster, "m", "--seed=1")
    first_blobs = list_blobs(cluster)
    other, second = refuse(cluster, "other", "--seed=2"), refuse(cluster, "m", "--seed=3")
    expect_expiry(cluster, first)
    assert cluster.run_json("model", "list") == []
    assert list_candidates(cluster, "m") == [second["job_id"]]
    assert commit(cluster, "m", "--seed=4")["version"] == 1
    expect_expiry(cluster, second)
    wait_until(lambda: not first_blobs & list_blobs(cluster), "the deletion of the first shards")

    third = refuse(cluster, "m", "--seed=5")
    cluster.run("model", "rollback", "m", "--version=1")
    expect_expiry(cluster, third)
    fourth = refuse(cluster, "m", "--seed=6")
    cluster.run("model", "delete", "m@1")
    cluster.run("model", "delete", "m", "--job", third["job_id"])
    assert get_candidate(cluster, fourth)["state"] == "available"
    deletion = cluster.run_json("model", "delete", "m", "--all")
    assert (deletion["deleted_versions"], deletion["deleted_candidate"]) == ([2], fourth["job_id"])
    expect_expiry(cluster, fourth)
    assert cluster.run_json("model", "delete", "other", "--all")["deleted_versions"] == []
    expect_expiry(cluster, other)
    wait_until(lambda: not list_blobs(cluster), "the deletion of all shards")


def test_a_job_without_a_candidate_gets_the_reason(shared_cluster):
    cluster = shared_cluster
    committed, refused = commit(cluster, "reasons"), refuse(cluster, "reasons")
    running = cluster.run_json("submit", *JOB[:2], "--epochs=1000", "--model=reasons")
    cluster.run("job", "cancel", running["job_id"])
    for status, reason in (
        (committed, "it has committed version 1 itself"),
        (running, "it has failed without a candidate"),
        (refused | {"model": "another"}, "it is a job of model reasons"),
        (refused | {"job_id": "job-0"}, "there is no job"),
    ):
        assert reason in promote(cluster, status, expected_exit_code=1)["error"]
    path = f"/v1/models/reasons/candidates/{committed['job_id']}/promote"
    assert cluster.request(cluster.get_leader(), path, {})[0] == 409
    assert promote(cluster, refused)["version"] == 2


def test_the_text_output_and_the_status_page_show_the_candidate(shared_cluster):
    cluster = shared_cluster
    commit(cluster, "shown")
    status = refuse(cluster, "shown")
    command = f"dsgd model promote shown --job {status['job_id']}"

    def read_page(path):
        return cluster.request(cluster.get_leader(), path)[1].decode()

    assert command in cluster.run("job", "status", status["job_id"]).stdout
    assert command in cluster.run("model", "versions", "shown").stdout
    assert status["job_id"] in cluster.run("model", "candidates").stdout
    assert command in read_page("/") and command in read_page("/?model=shown")
    assert 'dsgd_model_last_job_failed{model="shown"} 1' in read_page("/metrics")
    lines = [line.split() for line in cluster.run(*command.split()[1:]).stdout.splitlines()]
    assert ["version", "2"] in lines and ["digest", status["candidate"]["digest"]] in lines
    assert command not in read_page("/") and "promoted to version 2" in read_page("/")
    assert "promoted from" in read_page("/?model=shown")
    assert 'dsgd_model_last_job_failed{model="shown"} 0' in read_page("/metrics")


def test_python_promotes_and_a_repetition_retries_the_publication(shared_cluster, tmp_path):
    client, target = dsgd.Cluster(shared_cluster.cluster_file), tmp_path / "target"
    options = {"rank": 4, "epochs": 2, "validation_fraction": 0.2, "quality_threshold": 0}
    job = client.submit(JOB[0], "python", publish=target, **options)
    with pytest.raises(dsgd.JobFailedError) as failure:
        job.wait(progress=False)
    assert failure.value.status["candidate"]["state"] == "available"
    assert job.job_id in [candidate["job_id"] for candidate in client.list_candidates()]
    shutil.rmtree(target, ignore_errors=True)
    target.write_text("a file in place of the directory")
    with pytest.raises(dsgd.PublishFailedError, match="python@1 is committed"):
        client.promote("python", job.job_id)
    assert "python@1 is committed" in shared_cluster.run("job", "status", job.job_id).stderr
    target.unlink()
    assert client.promote("python", job.job_id) == 1
    assert (target / "model.json").exists()
    assert not client.delete_candidate("python", job.job_id)


def test_a_promotion_retires_the_versions_of_a_running_job_without_failing_it(
    sync_gate, start_cluster
):
    cluster = start_cluster(3)
    night = ["--seed=3", "--max-regression=100"]
    commit(cluster, "m")
    status = refuse(cluster, "m", "--seed=2", "--keep-versions=1")
    sync_gate.touch()
    job_id = cluster.run_json("submit", *JOB, "--model=m", "--warm-start=m", *night)["job_id"]
    assert promote(cluster, status)["version"] == 2 and list_versions(cluster, "m") == [2]
    cluster.kill(cluster.get_leader())
    assert cluster.run_json("job", "status", job_id)["warm_start"]["version"] == 1
    sync_gate.unlink()
    final = cluster.run_json("job", "wait", job_id)
    commit(cluster, "reference")
    expected = commit(cluster, "reference", "--warm-start=reference", *night)
    assert (final["version"], final["digest"]) == (3, expected["digest"])


def test_a_candidate_survives_the_replacement_of_every_worker_and_of_the_leader(
    start_cluster, tmp_path
):
    cluster = start_cluster(4)
    publication = [f"--publish={tmp_path / 'target'}", "--publish-top-k=3", "--overwrite"]
    commit(cluster, "m", "--seed=1", *publication)
    status = refuse(cluster, "m", "--seed=2", *publication)
    cluster.kill(cluster.get_leader())
    cluster.start()
    cluster.kill("worker-0", "worker-1", wipe=True)
    cluster.start()
    wait_until(lambda: is_repaired(cluster), "the repair")
    cluster.worker_count = 7
    cluster.start()
    processes = [cluster.get_process(f"worker-{index}") for index in range(4)]
    for process in processes:
        process.terminate()
    wait_until(lambda: all(map(has_exited, processes)), "the handover")
    leader = cluster.get_leader()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        promotions = [
            pool.submit(promote, cluster, status, "--cluster-timeout=60") for _ in range(4)
        ]
        cluster.kill(leader)
    assert {promotion.result()["version"] for promotion in promotions} == {2}
    assert list_versions(cluster, "m") == [1, 2]
    metadata = json.loads((tmp_path / "target/model.json").read_text())
    assert metadata["digest"] == status["candidate"]["digest"]


def is_repaired(cluster):
    status = cluster.get_status()
    copy_count = len(list(cluster.directory.glob("worker-*/blobs/*.blob")))
    is_copied = copy_count >= 3 * len(list_blobs(cluster))
    return is_copied and status["is_settled"] and status["under_replicated"] == 0


def test_a_candidate_without_shards_is_reported_and_not_promoted(start_cluster):
    cluster = start_cluster(3, "--meta-nodes", 1)
    status = refuse(cluster, "m")
    cluster.kill(*cluster.list_nodes("worker"), wipe=True)
    cluster.start()
    command = f"dsgd model delete m --job {status['job_id']}"
    wait_until(lambda: command in "".join(cluster.get_status()["warnings"]), "the warning")
    assert "has no copy" in promote(cluster, status, expected_exit_code=1)["error"]
    cluster.run(*command.split()[1:])
    wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "the end of the repair")


def test_a_backup_has_the_candidate_and_a_restore_reuses_no_number(create_cluster, tmp_path):
    with create_cluster() as cluster:
        status = refuse(cluster, "m")
        cluster.run("cluster", "backup", "--output", tmp_path / "backup")
        assert promote(cluster, status)["version"] == 1
        cluster.run("cluster", "restore", tmp_path / "backup")
        cluster.wait_for_garbage_collection()
        assert list_candidates(cluster, "m") == [status["job_id"]]
        assert promote(cluster, status)["version"] > 1
        assert cluster.export_digest("m") == status["candidate"]["digest"]
