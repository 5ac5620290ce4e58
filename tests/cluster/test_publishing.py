"""Publishing a version from the workers, and importing a model directory."""

import json
import os
import re
import shutil
import struct
import tarfile
import threading
from unittest import mock

import dsgd
import polars as pl
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, REPOSITORY, run_dsgd_json, wait_until
from support.s3_server import make_error_reply, run_proxy, s3_server  # noqa: F401
from support.s3_server import read_tree as read_files

INPUT = "synthetic:ratings=50000"
JOB = [INPUT, "--rank", 8, "--epochs", 2, "--grid-size", 16]


@pytest.fixture
def server(s3_server):  # noqa: F811
    return s3_server


def export_files(cluster, reference, output_directory):
    cluster.run("model", "export", reference, "--output", output_directory, "--overwrite")
    return read_files(output_directory)


def run_job(cluster, model, *options, **run_options):
    return cluster.run_json("submit", *JOB, "--model", model, "--wait", *options, **run_options)


def fail_publication(cluster, target, *job):
    """Makes `target` unusable once `job` is acknowledged, and returns the result of `job wait`."""
    blocker = cluster.run_json("submit", INPUT, "--model", "blocker", "--epochs", 10000)
    job_id = cluster.run_json(*job)["job_id"]
    target.mkdir(parents=True, exist_ok=True)
    (target / "notes.txt").write_text("text")
    files = read_files(target)
    cluster.run("job", "cancel", blocker["job_id"])
    result = cluster.run("job", "wait", job_id, "--json", expected_exit_code=1)
    assert read_files(target) == files
    return result


def test_a_publication_equals_the_export_and_replaces_the_previous_one(shared_cluster, tmp_path):
    target = tmp_path / "published" / "model"
    for version, grid_size in ((1, 16), (2, 4)):
        job = [
            INPUT,
            "--rank",
            8,
            "--epochs",
            1,
            "--grid-size",
            grid_size,
            "--keep-versions",
            1,
            "--overwrite",
        ]
        status = shared_cluster.run_json(
            "submit", *job, "--model", "a", "--wait", "--publish", "published/model", cwd=tmp_path
        )
        assert status["publication"]["state"] == "succeeded"
        assert read_files(target) == export_files(shared_cluster, f"a@{version}", tmp_path / "out")
        assert os.listdir(target.parent) == ["model"]


@pytest.mark.parametrize("model", ["resubmitted", "republished"])
def test_a_failed_publication_is_visible_and_can_be_repeated(shared_cluster, tmp_path, model):
    cluster, target = shared_cluster, tmp_path / "model"
    job = ["submit", *JOB, "--model", model, "--publish", target, "--request-id", model]
    result = fail_publication(cluster, target, *job)
    status = json.loads(result.stdout)
    assert (status["state"], status["version"]) == ("committed", 1)
    assert "notes.txt" in status["publication"]["error"]
    assert f"dsgd model publish {model}@1 {target}" in result.stderr
    assert "notes.txt" in cluster.run(*job, "--wait", expected_exit_code=1).stderr

    def find_alarms():
        metrics, page = (
            cluster.request(cluster.get_leader(), path)[1].decode() for path in ("/metrics", "/")
        )
        return {
            f'dsgd_model_publication_failed{{model="{model}"}} 1' in metrics,
            bool(re.search(f'"alert">The publication of model <[^>]*>{model}<', page)),
            bool(
                re.search(
                    f"{status['job_id']}.*failed.*notes.txt", cluster.run("job", "list").stdout
                )
            ),
        }

    assert find_alarms() == {True}
    (target / "notes.txt").unlink()
    cluster.run(
        *([*job, "--wait"] if model == "resubmitted" else ["model", "publish", model, target])
    )
    assert find_alarms() == {False}
    assert len(cluster.run_json("model", "versions", model)) == 1
    assert read_files(target) == export_files(cluster, model, tmp_path / "export")


def test_a_repeated_request_does_not_replace_a_later_publication(shared_cluster, tmp_path):
    target = tmp_path / "model"
    job = ["submit", *JOB, "--model", "late", "--publish", target, "--request-id", "late"]
    fail_publication(shared_cluster, target, *job)
    (target / "notes.txt").unlink()
    digest = run_job(shared_cluster, "late", "--seed", 9, "--publish", target)["digest"]
    shared_cluster.run(*job, "--wait", expected_exit_code=1)
    assert json.loads((target / "model.json").read_text())["digest"] == digest


def test_an_unusable_location_is_refused_at_submission(shared_cluster, tmp_path):
    run_job(shared_cluster, "owner", "--publish", tmp_path / "root/{version}")
    (tmp_path / "file").touch()
    for location, expected_error in {
        "": "not part of a model",
        "file": "not a directory",
        "file/model": "Not a directory",
        "root": "not part of a model",
        "root/{version}": "names owner@1",
        "root/1/{version}": "is a model directory",
        "{version}/model": "last component",
    }.items():
        job = ["submit", *JOB, "--model", "refused", "--publish", tmp_path / location]
        result = shared_cluster.run(*job, expected_exit_code=None)
        assert result.returncode > 0 and expected_error in result.stderr
    assert "refused" not in [job["model"] for job in shared_cluster.run_json("job", "list")]


def test_a_reader_that_listed_a_replaced_model_gets_an_error(shared_cluster, tmp_path):
    options = ["--publish", tmp_path / "model", "--publish-top-k", 3]
    run_job(shared_cluster, "listed", *options)
    tables = list((tmp_path / "model").glob("*.parquet"))
    datasets = [pyarrow.dataset.dataset(table) for table in tables]
    assert len(tables) == 3
    assert [len(pl.read_parquet(table)) for table in tables] == [
        dataset.count_rows() for dataset in datasets
    ]
    run_job(shared_cluster, "listed", *options, "--seed", 9, "--overwrite")
    for dataset in datasets:
        with pytest.raises(FileNotFoundError):
            dataset.to_table()


@pytest.mark.parametrize("is_s3", [False, True])
def test_versions_get_their_own_directories(server, start_cluster, tmp_path, is_s3):
    path = f"{server.bucket}/versions" if is_s3 else str(tmp_path / "versions")
    root, file_system = (f"s3://{path}", server.file_system) if is_s3 else (path, None)

    def assert_versions(*versions):
        files = read_files(path, file_system)
        names = {f"{prefix}{version}" for version in versions for prefix in ("", ".dsgd-pairs-")}
        assert {name.split("/")[0] for name in files} == {"latest.json", *names}
        expected = {
            "version": versions[-1],
            "digest": status["digest"],
            "path": f"{root}/{versions[-1]}",
        }
        assert expected.items() <= json.loads(files["latest.json"]).items()

    with mock.patch.dict(os.environ, server.make_environment(), DSGD_BINARY=str(DSGD_BINARY)):
        cluster = start_cluster(2, "--meta-nodes", 1)
        location = root + "/{version}"
        for seed, options in enumerate([["--publish", location], [], ["--publish", location]]):
            status = run_job(cluster, "m", "--seed", seed, *options)
        assert_versions(1, 3)
        assert f"to {root}/3\n" in cluster.run("job", "status", status["job_id"]).stdout
        assert f"version 3 to {root}/3" in str(cluster.request(cluster.get_leader(), "/")[1])
        assert f"to {root}/2\n" in cluster.run("model", "publish", "m@2", location).stdout
        assert_versions(1, 2, 3)
        status = run_job(cluster, "m", "--seed", 9, "--publish", location, "--keep-versions", 2)
        assert_versions(3, 4)
        assert read_files(f"{path}/4", file_system) == export_files(cluster, "m", tmp_path / "out")
        dsgd.Cluster(cluster.cluster_file).publish("m", location, keep_versions=1, overwrite=True)
        result = cluster.run("model", "publish", "m@3", location, expected_exit_code=1)
        assert "retains only the versions from 4 on" in result.stderr
        assert_versions(4)

        assert run_dsgd_json("recommend", root, "--user", 1)["digest"] == status["digest"]
        assert dsgd.Model(location).find_similar_items(1)["digest"] == status["digest"]
        assert dsgd.load_factors(root).metadata["digest"] == status["digest"]
        assert dsgd.load_factors(location).metadata["digest"] == status["digest"]
        other = root + "/podcasts-{version}"
        for command in (["recommend", other, "--user", 1], ["model", "import", "copy", other]):
            assert "of another pattern" in cluster.run(*command, expected_exit_code=1).stderr
        with pytest.raises(dsgd.DsgdError, match="of another pattern"):
            dsgd.load_factors(other)
        assert cluster.run_json("model", "import", "copy", root)["digest"] == status["digest"]
        run_dsgd_json("train", *JOB, "--warm-start", root, "--output", tmp_path / "warm")


def test_the_metadata_has_the_time_window_and_half_life(shared_cluster, tmp_path):
    rows = [f"{index % 31},{index % 17},1,2027-01-0{1 + index % 9}" for index in range(300)]
    (tmp_path / "plays.csv").write_text("\n".join(["user_id,item_id,value,day", *rows]))
    expected = {"since": "2027-01-02", "until": "2027-01-09", "half_life": "30d"}
    job = [tmp_path / "plays.csv", "--objective", "plays", "--rank", 4, "--time-column", "day"]
    job += [f"--{name.replace('_', '-')}={value}" for name, value in expected.items()]
    run_dsgd_json("train", *job, "--output", tmp_path / "local")
    shared_cluster.run(
        "submit", *job, "--model", "window", "--wait", "--publish", tmp_path / "model"
    )
    assert json.loads((tmp_path / "model/model.json").read_text())["input"] == expected
    assert read_files(tmp_path / "local") == read_files(tmp_path / "model")


def test_the_umask_of_the_systemd_unit_exposes_only_publications(start_cluster, tmp_path):
    unit = (REPOSITORY / "deploy/dsgd@.service").read_text()
    previous_umask = os.umask(int(re.search(r"UMask=(\d+)", unit)[1], 8))
    try:
        cluster = start_cluster(1, "--meta-nodes", 1)
    finally:
        os.umask(previous_umask)
    run_job(cluster, "m", "--publish", tmp_path / "root/{version}", "--publish-top-k", 3)

    def list_public_files(path):
        if not path.stat().st_mode & 0o004:
            return []
        return (
            [path]
            if path.is_file()
            else [file for child in path.iterdir() for file in list_public_files(child)]
        )

    assert len(list_public_files(tmp_path / "root")) == len(read_files(tmp_path / "root"))
    cluster.stop()
    for name in cluster.list_nodes():
        assert list_public_files(cluster.get_data_directory(name)) == []


def test_transfers_stay_under_the_allowed_roots(start_cluster, tmp_path):
    root, outside = tmp_path / "root", tmp_path / "outside"
    root.mkdir()
    cluster = start_cluster(1, "--meta-nodes", 1, "--allowed-root", root)
    run_job(cluster, "m", "--publish", root / "model")
    files = export_files(cluster, "m", outside)
    (root / "link").symlink_to(outside)
    for location in (outside, root / "link", root / "../outside", root):
        for command in (["submit", *JOB, "--model", "m", "--publish"], ["model", "publish", "m"]):
            result = cluster.run(*command, location, expected_exit_code=1)
            assert "allowed root" in result.stderr
    part = sorted(files)[3]
    (root / "model" / part).unlink()
    (root / "model" / part).symlink_to(outside / part)
    for location in (outside, root / "model"):
        result = cluster.run("model", "import", "m", location, expected_exit_code=1)
        assert "outside the allowed roots" in result.stderr
    assert read_files(outside) == files
    assert len(cluster.run_json("model", "versions", "m")) == 1
    body = {"location": "relative"}
    assert cluster.request("meta-0", "/v1/models/m/import", body)[0] == 400


class RequestGate:
    """Blocks the S3 requests of one method for one part, until they are released."""

    def __init__(self):
        self.method = None
        self.is_reached = threading.Event()
        self.is_released = threading.Event()

    def intercept(self, method, path):
        if method == self.method and "users.parquet/part-00005" in path:
            self.is_reached.set()
            self.is_released.wait()

    def block(self, method):
        self.is_reached.clear()
        self.is_released.clear()
        self.method = method

    def release(self):
        self.method = None
        self.is_released.set()


@pytest.mark.parametrize("kills_leader", [False, True])
def test_transfers_on_s3_survive_two_crashes(server, start_cluster, tmp_path, kills_leader):
    prefix = f"{server.bucket}/published-{kills_leader}"
    gate = RequestGate()

    def inject_faults():
        assert gate.is_reached.wait(120)
        cluster.kill("worker-0", "worker-1", *([cluster.get_leader()] if kills_leader else []))

    with run_proxy(server, gate.intercept) as environment, mock.patch.dict(os.environ, environment):
        try:
            cluster = start_cluster(3, "--threads", 1)
            gate.block("PUT")
            job = cluster.run_json("submit", *JOB, "--model", "m", "--publish", f"s3://{prefix}")
            inject_faults()
            assert "model.json" not in read_files(prefix, server.file_system)
            cluster.run("model", "rollback", "m", "--version", 1)
            cluster.run("model", "delete", "m@1")
            gate.release()
            status = cluster.run_json("job", "wait", job["job_id"])
            assert status["publication"]["state"] == "succeeded"
            files = export_files(cluster, "m", tmp_path / "export")
            assert read_files(prefix, server.file_system) == files

            cluster.start()
            gate.block("GET")
            request = {"location": f"s3://{prefix}", "request_id": "restore"}
            assert cluster.request(cluster.get_leader(), "/v1/models/n/import", request)[0] == 200
            inject_faults()
            gate.release()
            cluster.run("model", "import", "n", f"s3://{prefix}", "--request-id", "restore")
            assert len(cluster.run_json("model", "versions", "n")) == 1
            assert export_files(cluster, "n", tmp_path / "export") == files
        finally:
            gate.release()


def test_s3_refuses_another_model_and_reports_a_denied_write(server, start_cluster, tmp_path):
    prefix = f"{server.bucket}/denied"
    denied_names = ["part-00005"]

    def deny_write(method, path):
        if method in ("PUT", "POST") and any(name in path for name in denied_names):
            return make_error_reply(403, "AccessDenied")
        return None

    with run_proxy(server, deny_write) as environment, mock.patch.dict(os.environ, environment):
        cluster = start_cluster(2, "--meta-nodes", 1)
        status = run_job(cluster, "m", "--publish", f"s3://{prefix}", expected_exit_code=1)
        assert "ACCESS_DENIED" in status["publication"]["error"]
        assert "model.json" not in read_files(prefix, server.file_system)
        denied_names.clear()
        job = ["submit", *JOB, "--model", "m", "--seed", 9, "--publish"]
        result = cluster.run(*job, f"s3://{prefix}", expected_exit_code=1)
        assert "unfinished publication" in result.stderr
        for _ in range(2):
            cluster.run("model", "publish", "m", f"s3://{prefix}")
        result = cluster.run(*job, f"s3://{prefix}", expected_exit_code=1)
        assert "already holds a model" in result.stderr
        denied_names.append("read-only")
        result = cluster.run(*job, f"s3://{server.bucket}/read-only", expected_exit_code=1)
        assert "ACCESS_DENIED" in result.stderr
    assert read_files(prefix, server.file_system) == export_files(cluster, "m@1", tmp_path / "out")


def test_a_directory_is_replaced_whole_after_two_crashes_and_a_new_leader(start_cluster, tmp_path):
    cluster = start_cluster(4, "--threads", 1)
    target = tmp_path / "published" / "model"
    run_job(cluster, "m", "--publish", target)
    previous_files = read_files(target)
    run_job(cluster, "m", "--seed", 9)
    leader = cluster.get_leader()
    # The paused worker still counts as live, so the publication waits for its stripes.
    cluster.pause("worker-3")
    request = {"location": str(target), "request_id": "second", "overwrite": True}
    assert cluster.request(leader, "/v1/models/m/versions/2/publish", request)[0] == 200
    wait_until(lambda: len(os.listdir(target.parent)) > 1 or read_files(target) != previous_files)
    cluster.kill("worker-2", "worker-3", leader)
    files = export_files(cluster, "m@2", tmp_path / "export")
    cluster.run("model", "publish", "m@2", target, "--request-id", "second")
    assert read_files(target) == files != previous_files
    assert os.listdir(target.parent) == ["model"]


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_an_import_restores_a_lost_cluster_and_warm_starts_to_the_same_bits(
    shared_cluster, start_cluster, tmp_path, objective
):
    target, name = tmp_path / "model", f"restored-{objective}"
    job = [INPUT, "--objective", objective, "--rank", 8, "--epochs", 2]
    job = ["submit", *job, "--model", name, "--wait", "--warm-start", name]
    original = shared_cluster.run_json(*job, "--publish", target)
    expected = shared_cluster.run_json(*job)

    cluster = start_cluster(2, "--meta-nodes", 1)
    imported = cluster.run_json("model", "import", name, target)
    assert (imported["version"], imported["digest"]) == (1, original["digest"])
    cluster.stop()
    cluster.start()
    assert export_files(cluster, name, tmp_path / "export") == read_files(target)
    assert cluster.run_json(*job)["digest"] == expected["digest"] != original["digest"]
    assert cluster.request("meta-0", f"/?model={name}")[0] == 200


def list_parts(directory):
    return sorted((directory / "items.parquet").iterdir())


def edit_metadata(directory, edit):
    metadata = json.loads((directory / "model.json").read_text())
    edit(metadata)
    (directory / "model.json").write_text(json.dumps(metadata))


def reduce_grid_size(metadata):
    metadata["dataset"]["grid_size"] = metadata["options"]["grid_size"] = 1


def remove_required_key(metadata):
    del metadata["fold_in"], metadata["checksum"]


def flip_factor_bit(directory, bit):
    part = list_parts(directory)[0]
    content = bytearray(part.read_bytes())
    offset = content.index(struct.pack("4f", *pq.read_table(part)["features"][0].as_py()[:4]))
    content[offset + bit // 8] ^= 1 << bit % 8
    part.write_bytes(content)


def assert_damage_is_refused(cluster, model, tmp_path, damages, *options):
    for index, (expected_error, damage_directory) in enumerate(damages):
        directory = shutil.copytree(model, tmp_path / f"damaged-{index}")
        damage_directory(directory)
        result = cluster.run(
            "model", "import", "damaged", directory, *options, expected_exit_code=1
        )
        assert expected_error in result.stderr
    assert "damaged" not in [model["name"] for model in cluster.run_json("model", "list")]


def test_a_damaged_directory_is_not_imported(shared_cluster, tmp_path):
    for seed in (1, 2):
        run_dsgd_json("train", *JOB, "--seed", seed, "--output", tmp_path / str(seed))
    damages = [
        ("no model", lambda path: (path / "model.json").unlink()),
        ("fold_in", lambda path: edit_metadata(path, remove_required_key)),
        ("incomplete", lambda path: list_parts(path)[2].unlink()),
        (
            "not a part",
            lambda path: shutil.copy(list_parts(tmp_path / "2")[2], list_parts(path)[2]),
        ),
        ("checksum", lambda path: shutil.copy(*list_parts(path)[:2])),
        ("checksum", lambda path: flip_factor_bit(path, 31)),
        ("checksum", lambda path: edit_metadata(path, reduce_grid_size)),
        (
            "checksum",
            lambda path: edit_metadata(path, lambda metadata: metadata.update(global_bias=1)),
        ),
    ]
    assert_damage_is_refused(shared_cluster, tmp_path / "1", tmp_path, damages)


@pytest.mark.parametrize("archive_name", ["format-1", "format-2"])
def test_a_directory_without_checksums_never_keeps_its_digest(
    shared_cluster, tmp_path, archive_name
):
    with tarfile.open(REPOSITORY / f"tests/fixtures/{archive_name}.tar.xz") as archive:
        members = [member for member in archive if "models/" in member.name]
        archive.extractall(tmp_path, members, filter="data")
    for model in (tmp_path / "models/plays", tmp_path / "models/ratings"):
        status = shared_cluster.run_json(
            "model", "import", archive_name, model, "--allow-unverified"
        )
        assert (
            status["digest"] != dsgd.load_factors(model, allow_unverified=True).metadata["digest"]
        )
        assert "no checksums" in status["warnings"][0]
    damages = [
        ("hold the same rows", lambda path: shutil.copy(*list_parts(path)[:2])),
        ("model.json declares", lambda path: edit_metadata(path, reduce_grid_size)),
    ]
    if archive_name != "format-1":
        damages.append(("is damaged", lambda path: flip_factor_bit(path, 0)))
    assert_damage_is_refused(shared_cluster, model, tmp_path, damages, "--allow-unverified")


def test_the_repeated_publication_has_the_recommendations(shared_cluster, tmp_path):
    cluster, target = shared_cluster, tmp_path / "model"
    job = ["submit", *JOB, "--model", "top", "--publish", target, "--publish-top-k", 5]
    result = fail_publication(cluster, target, *job)
    assert f"dsgd model publish top@1 {target} --top-k 5" in result.stderr
    (target / "notes.txt").unlink()
    cluster.run("model", "publish", "top@1", target, "--top-k", 5)
    options = ["--all-users", "--top-k", 5, "--exclude-rated", INPUT]
    cluster.run("recommend", "top@1", *options, "--output", tmp_path / "expected")
    assert read_files(target / "recommendations.parquet") == read_files(tmp_path / "expected")


def test_python_publishes_and_imports(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    cluster = dsgd.Cluster(shared_cluster.cluster_file)
    blocker = cluster.submit(INPUT, "blocker", epochs=10000)
    job = cluster.submit(INPUT, "python", rank=8, epochs=1, publish=tmp_path / "file")
    (tmp_path / "file").touch()
    blocker.cancel()
    with pytest.raises(dsgd.PublishFailedError, match="not a directory") as error:
        job.wait(progress=False)
    assert error.value.status["version"] == 1
    assert cluster.publish("python", tmp_path / "model") == 1
    assert cluster.import_model("python", tmp_path / "model") == 2
