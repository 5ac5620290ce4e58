"""Repeated requests, after other requests have published, deleted or displaced what they did."""

import json
import shlex
import tarfile

import pytest
from support.local_cluster import REPOSITORY, wait_until
from test_publishing import JOB, fail_publication, run_job


def fail_nightly_job(cluster, model, target, night):
    """Returns the command that repeats the job, and the digest of its version."""
    job = ["submit", *JOB, "--model", model, "--seed", night, "--publish", target]
    job += ["--request-id", f"{model}-{night}", "--overwrite"]
    digest = json.loads(fail_publication(cluster, target, *job).stdout)["digest"]
    (target / "notes.txt").unlink()
    return [*job, "--wait"], digest


def read_digest(target):
    return json.loads((target / "model.json").read_text())["digest"]


@pytest.mark.parametrize(
    ("model", "spelling"), [("slash", "model/"), ("dot", "./model"), ("link", "link/model")]
)
def test_a_retry_keeps_a_later_publication_under_another_path(
    shared_cluster, tmp_path, model, spelling
):
    (tmp_path / "link").symlink_to(tmp_path)
    command, _ = fail_nightly_job(shared_cluster, model, tmp_path / "model", 1)
    digest = run_job(shared_cluster, model, "--seed", 2)["digest"]
    shared_cluster.run("model", "publish", model, f"{tmp_path}/{spelling}")
    message = shared_cluster.run(*command, expected_exit_code=1).stderr
    assert f"{model}@2" in message and "dsgd model publish" not in message
    assert read_digest(tmp_path / "model") == digest
    wait_until(lambda: not list(tmp_path.glob(".*")), "the removal of the staging directory")


@pytest.mark.parametrize("model", ["repeated", "repaired"])
def test_retries_in_order_end_with_the_newest_model(shared_cluster, tmp_path, model):
    target = tmp_path / "model"
    first_command, _ = fail_nightly_job(shared_cluster, model, target, 1)
    second_command, digest = fail_nightly_job(shared_cluster, model, target, 2)
    repair_command = ["model", "publish", f"{model}@1", f"{target}/"]
    shared_cluster.run(*(first_command if model == "repeated" else repair_command))
    for command in (second_command, first_command):
        shared_cluster.run(*command)
        assert read_digest(target) == digest


def test_no_repair_command_is_printed_once_a_later_job_has_published(shared_cluster, tmp_path):
    target = tmp_path / "model"
    fail_nightly_job(shared_cluster, "obsolete", target, 1)
    job_id = shared_cluster.run_json("job", "list")[-1]["job_id"]
    run_job(shared_cluster, "obsolete", "--publish", target)
    message = shared_cluster.run("job", "wait", job_id, expected_exit_code=1).stderr
    assert "notes.txt" in message and "dsgd model publish" not in message


def test_the_printed_repair_command_repeats_the_whole_request(shared_cluster, tmp_path):
    root = tmp_path / "the team's root"
    options = ["--publish", root / "{version}", "--keep-versions", 1, "--overwrite"]
    run_job(shared_cluster, "kept", *options)
    job = ["submit", *JOB, "--model", "kept", *options]
    message = fail_publication(shared_cluster, root / "2", *job).stderr
    (root / "2/notes.txt").unlink()
    shared_cluster.run(*shlex.split(message.split("`")[-2])[1:])
    assert [path.parent.name for path in root.glob("*/model.json")] == ["2"]


def test_a_failed_publication_is_remembered_as_long_as_its_job(start_cluster, tmp_path):
    cluster = start_cluster(2, "--meta-nodes", 1)
    command, digest = fail_nightly_job(cluster, "m", tmp_path / "model", 1)
    request = {"location": str(tmp_path / "missing")}
    for _ in range(4001):
        wait_until(lambda: cluster.request("meta-0", "/v1/models/other/import", request)[0] == 200)
    cluster.run(*command)
    assert read_digest(tmp_path / "model") == digest


def test_a_publication_without_copies_does_not_block_other_transfers(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    run_job(cluster, "m")
    cluster.kill(*cluster.list_nodes("worker"), wipe=True)
    cluster.start()
    request = {"location": str(tmp_path / "model")}
    assert cluster.request("meta-0", "/v1/models/m/versions/1/publish", request)[0] == 200
    job = run_job(cluster, "m", "--seed", 2, "--publish", tmp_path / "model", timeout=120)
    assert read_digest(tmp_path / "model") == job["digest"]


LARGE_METADATA = {
    "long-value": lambda metadata: metadata.update(notes="x" * (12 << 20)),
    "escaped-value": lambda metadata: metadata.update(notes='"' * (5 << 19)),
    "long-metric-name": lambda metadata: metadata["metrics"].update(
        validation={"x" * (3 << 20): 1}
    ),
    "deep-nesting": lambda metadata: metadata.update(notes="NESTED_ARRAYS"),
    "many-stripes": lambda metadata: [
        metadata[key].update(grid_size=4_000_000_000) for key in ("dataset", "options")
    ],
}


@pytest.mark.parametrize("name", LARGE_METADATA)
def test_an_import_that_the_catalog_cannot_store_fails(start_cluster, tmp_path, name):
    cluster = start_cluster(2, "--meta-nodes", 1)
    with tarfile.open(REPOSITORY / "tests/fixtures/format-3.tar.xz") as archive:
        members = [member for member in archive if member.name.startswith("models/ratings")]
        archive.extractall(tmp_path, members, filter="data")
    path = tmp_path / "models/ratings/model.json"
    metadata = json.loads(path.read_text())
    LARGE_METADATA[name](metadata)
    path.write_text(json.dumps(metadata).replace('"NESTED_ARRAYS"', "[" * 10**6 + "]" * 10**6))
    options = {"expected_exit_code": 1, "timeout": 60}
    message = cluster.run(
        "model", "import", "m", path.parent, "--allow-unverified", **options
    ).stderr
    assert ("nested deeper" if name == "deep-nesting" else "model.json") in message
    assert cluster.run_json("model", "list") == []
    assert run_job(cluster, "m")["version"] == 1
