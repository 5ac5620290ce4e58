"""Outputs delete and overwrite only what dsgd wrote for them, also when S3 requests are delayed."""

import contextlib
import json
import os
import types
import uuid
from unittest import mock

import dsgd
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, LocalCluster, build_preload_library, run_dsgd
from support.s3_server import make_error_reply, read_tree, run_proxy, s3_server  # noqa: F401

JOB = ["synthetic:ratings=20000", "--rank", 4, "--epochs", 1, "--grid-size", 2]


@pytest.fixture(scope="module")
def server(s3_server):  # noqa: F811
    return s3_server


@pytest.fixture(scope="module")
def proxy(server):
    """Tests replace its `intercept` and `relay`, which are as for run_proxy."""
    hooks = types.SimpleNamespace(intercept=lambda *_: None, relay=lambda _, forward: forward())
    with (
        run_proxy(
            server, lambda *call: hooks.intercept(*call), relay=lambda *call: hooks.relay(*call)
        ) as environment,
        mock.patch.dict(os.environ, environment),
    ):
        yield hooks


@pytest.fixture(scope="module")
def cluster(proxy, tmp_path_factory):
    """Has two versions of the model m."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, "--meta-nodes", 1) as cluster:
        for seed in (1, 2):
            submit_job(cluster, "m", "--seed", seed)
        yield cluster


@pytest.fixture(params=["local", "s3"])
def storage(request, server, tmp_path):
    prefix = uuid.uuid4().hex

    def write_file(path, content):
        if request.param == "s3":
            server.put_object(f"{prefix}/{path}", content)
        else:
            (tmp_path / "output" / path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / "output" / path).write_bytes(content)

    is_s3 = request.param == "s3"
    root = f"s3://{server.bucket}/{prefix}" if is_s3 else str(tmp_path / "output")
    return types.SimpleNamespace(
        root=root,
        write_file=write_file,
        read_files=lambda: server.read_objects(prefix) if is_s3 else read_tree(root),
    )


def submit_job(cluster, model, *options, **run_options):
    return cluster.run("submit", *JOB, "--model", model, "--wait", *options, **run_options)


def publish_version(cluster, version, root, **run_options):
    arguments = [f"m@{version}", root + "/{version}", "--keep-versions", 1, "--overwrite"]
    return cluster.run("model", "publish", *arguments, **run_options)


@pytest.mark.parametrize("has_model", [False, True])
@pytest.mark.parametrize("name", ["part-0.parquet", "part-00000.parquet"])
def test_an_output_with_a_users_table_is_refused(cluster, storage, name, has_model):
    if has_model:
        cluster.run("model", "export", "m", "--output", storage.root)
    storage.write_file(f"users.parquet/{name}", b"the user's rows")
    files = storage.read_files()
    run_dsgd("train", *JOB, "--output", storage.root, expected_exit_code=1)
    submit_job(cluster, "refused", "--publish", storage.root, expected_exit_code=1)
    for command in (["export", "m", "--output"], ["publish", "m"]):
        result = cluster.run("model", *command, storage.root, expected_exit_code=1)
        assert "choose another output" in result.stderr
    assert storage.read_files() == files


def test_a_ranking_table_does_not_replace_a_users_table(cluster, tmp_path):
    (tmp_path / "ranking-0.parquet").write_text("the user's rows")
    (tmp_path / "_SUCCESS").touch()
    cluster.run("recommend", "m", "--all-users", "--output", tmp_path, expected_exit_code=1)
    assert (tmp_path / "ranking-0.parquet").exists()


def test_a_root_has_one_name_pattern(cluster, storage):
    publish_version(cluster, 1, storage.root)
    files = storage.read_files()
    location = storage.root + "/archive-{version}"
    result = cluster.run("model", "publish", "m@2", location, expected_exit_code=1)
    assert "another name pattern" in result.stderr
    assert storage.read_files() == files


def test_retention_spares_an_export_with_the_name_of_a_deleted_version(cluster, storage):
    for version in (1, 2):
        publish_version(cluster, version, storage.root)
    cluster.run("model", "export", "m@1", "--output", f"{storage.root}/1")
    publish_version(cluster, 2, storage.root)
    assert "1/model.json" in storage.read_files()


@pytest.mark.parametrize("content", ["table", "metadata", "export", "publication-and-table"])
def test_retention_spares_what_was_not_published(cluster, storage, content):
    if content == "export":
        cluster.run("model", "export", "m@1", "--output", f"{storage.root}/1")
    if content == "publication-and-table":
        publish_version(cluster, 1, storage.root)
    if content.endswith("table"):
        storage.write_file("1/users.parquet/part-0.parquet", b"the user's rows")
    if content == "metadata":
        storage.write_file("1/model.json", b'{"layers": 3}')
    files = {path: data for path, data in storage.read_files().items() if path.startswith("1/")}
    publish_version(cluster, 2, storage.root)
    assert files and files.items() <= storage.read_files().items()


def test_the_root_of_another_cluster_is_refused(cluster, start_cluster, storage):
    other_cluster = start_cluster(1, "--meta-nodes", 1)
    submit_job(other_cluster, "m", "--seed", 7, "--publish", storage.root + "/{version}")
    files = storage.read_files()
    result = publish_version(cluster, 2, storage.root, expected_exit_code=1)
    assert "not a version of this cluster's model" in result.stderr
    assert storage.read_files() == files


def test_retention_removes_a_failed_publication(cluster, server, proxy, monkeypatch):
    root = f"s3://{server.bucket}/failed"
    denial = make_error_reply(403, "AccessDenied")
    monkeypatch.setattr(
        proxy,
        "intercept",
        lambda method, path: method == "PUT" and path.endswith("/1/model.json") and denial,
    )
    publish_version(cluster, 1, root, expected_exit_code=1)
    assert server.read_objects("failed/1")
    publish_version(cluster, 2, root)
    assert not server.read_objects("failed/1")


def test_a_failed_cleanup_does_not_fail_a_served_publication(cluster, server, proxy, monkeypatch):
    root = f"s3://{server.bucket}/cleanup"
    publish_version(cluster, 1, root)
    denial = make_error_reply(403, "AccessDenied")
    monkeypatch.setattr(proxy, "intercept", lambda method, path: method == "DELETE" and denial)
    assert "obsolete files remain" in publish_version(cluster, 2, root).stderr
    assert json.loads(server.read_objects("cleanup")["latest.json"])["version"] == 2
    monkeypatch.undo()
    publish_version(cluster, 2, root)
    assert not server.read_objects("cleanup/1")


@pytest.mark.parametrize("version", [1, 2])
def test_delayed_requests_do_not_change_a_complete_export(
    cluster, server, proxy, monkeypatch, tmp_path, version
):
    """The first export fails with its uploads in flight, and every deletion arrives twice."""
    delayed_requests = []
    prefix = f"delayed-{version}"

    def delay_upload(request, forward):
        if request.command == "POST" and "/part-" in request.path and "uploadId" in request.path:
            delayed_requests.append(forward)
        elif request.command != "DELETE":
            return forward()
        return b"HTTP/1.0 403 Forbidden\r\n\r\n"

    def repeat_deletion(request, forward):
        if request.command == "DELETE":
            delayed_requests.append(forward)
        return forward()

    output = ["--output", f"s3://{server.bucket}/{prefix}"]
    monkeypatch.setattr(proxy, "relay", delay_upload)
    cluster.run("model", "export", "m@1", *output, expected_exit_code=1)
    monkeypatch.setattr(proxy, "relay", repeat_deletion)
    if version == 1:
        delayed_requests.pop()()
    else:
        result = cluster.run("model", "export", "m@2", *output, expected_exit_code=1)
        assert "unfinished publication or export" in result.stderr
    cluster.run("model", "export", "m@1", *output)
    for forward in delayed_requests:
        forward()
    cluster.run("model", "export", "m@1", "--output", tmp_path / "expected")
    assert server.read_objects(prefix) == read_tree(tmp_path / "expected")


def test_a_slow_copy_does_not_move_latest_back(cluster, server, proxy, monkeypatch):
    """The proxy acts as a server that reads the source at once, and writes the target late."""
    delayed_writes = []
    prefix = "slow"

    def delay_copy(request, forward):
        if delayed_writes or request.command != "PUT" or not request.path.endswith("latest.json"):
            return forward()
        files = server.read_objects(prefix)
        (content,) = (files[path] for path in files if path.startswith(".dsgd-latest-"))
        delayed_writes.append((request.headers, content))
        return b""

    monkeypatch.setattr(proxy, "relay", delay_copy)
    root = f"s3://{server.bucket}/{prefix}"
    for version in (1, 2):
        publish_version(cluster, version, root)
    ((headers, content),) = delayed_writes
    if headers["If-None-Match"] != "*":
        server.put_object(f"{prefix}/latest.json", content)
    assert json.loads(server.read_objects(prefix)["latest.json"])["version"] == 2

    delayed_writes.clear()
    with server.file_system.open_input_file(f"{server.bucket}/{prefix}/latest.json") as file:
        entity_tag = file.metadata()["ETag"].decode()
    publish_version(cluster, 2, root)
    assert delayed_writes[0][0]["If-Match"] == entity_tag


@pytest.mark.parametrize("behavior", ["ignores", "rejects"])
def test_a_server_without_conditional_copies_needs_overwrite(
    cluster, server, proxy, monkeypatch, behavior
):
    def answer_conditional_copy(request, forward):
        if request.command != "PUT" or not request.headers["If-Match"]:
            return forward()
        if behavior == "rejects":
            return b"HTTP/1.0 501 Refused\r\n\r\n" + make_error_reply(501, "NotImplemented")[1]
        # The header is signed, so the proxy cannot remove it and answers by itself.
        return b'HTTP/1.0 200 OK\r\n\r\n<CopyObjectResult><ETag>"0"</ETag></CopyObjectResult>'

    location = f"s3://{server.bucket}/{behavior}/{{version}}"
    monkeypatch.setattr(proxy, "relay", answer_conditional_copy)
    for result in (
        cluster.run("model", "publish", "m@1", location, expected_exit_code=1),
        submit_job(cluster, behavior, "--publish", location, expected_exit_code=1),
    ):
        assert "does not honor If-Match" in result.stderr
    assert server.read_objects(behavior) == {}
    cluster.run("model", "publish", "m@1", location, "--overwrite")
    assert json.loads(server.read_objects(behavior)["latest.json"])["version"] == 1


@pytest.mark.parametrize(("status", "code"), [(412, "PreconditionFailed"), (501, "NotImplemented")])
def test_a_refused_conditional_copy_is_resolved(cluster, server, proxy, monkeypatch, status, code):
    """412 answers the repetition of a successful copy, and 501 comes from an older server."""

    def refuse_copy(request, forward):
        if request.command != "PUT" or not (
            request.headers["If-Match"] or request.headers["If-None-Match"]
        ):
            return forward()
        if status == 412:
            forward()
        return f"HTTP/1.0 {status} Refused\r\n\r\n".encode() + make_error_reply(status, code)[1]

    monkeypatch.setattr(proxy, "relay", refuse_copy)
    publish_version(cluster, 1, f"s3://{server.bucket}/{code}")
    assert json.loads(server.read_objects(code)["latest.json"])["version"] == 1


def test_the_same_digest_with_other_metadata_is_refused(cluster, server, tmp_path):
    location = f"s3://{server.bucket}/offset"
    digests = set()
    for offset in (1, 2):
        rows = [f"{row % 50},{row // 50},{offset + row * 7 % 5}\n" for row in range(1000)]
        (tmp_path / f"{offset}.csv").write_text("".join(["user_id,item_id,rating\n", *rows]))
        job = [tmp_path / f"{offset}.csv", *JOB[1:], "--validation-fraction", 0]
        digests.add(cluster.run_json("submit", *job, "--model", "offset", "--wait")["digest"])
    assert len(digests) == 1
    cluster.run("model", "publish", "offset@1", location)
    for command in (["export", "offset@2", "--output"], ["publish", "offset@2"]):
        result = cluster.run("model", *command, location, expected_exit_code=1)
        assert "same digest but another model.json" in result.stderr


def test_only_a_publication_takes_the_version_placeholder(cluster, tmp_path):
    output = ["--output", tmp_path / "{version}"]
    for result in (
        run_dsgd("train", *JOB, *output, expected_exit_code=2),
        cluster.run("model", "export", "m", *output, expected_exit_code=2),
        cluster.run("recommend", "m", "--all-users", *output, expected_exit_code=2),
    ):
        assert "only a publication expands {version}" in result.stderr
    assert os.listdir(tmp_path) == []


def test_publishing_again_repairs_a_damaged_model_json(cluster, storage):
    publish_version(cluster, 2, storage.root)
    files = storage.read_files()
    (path,) = (path for path in files if str(path).endswith("2/model.json"))
    storage.write_file("2/model.json", files[path].replace(b'"seed": 2', b'"seed": 3'))
    assert storage.read_files() != files
    publish_version(cluster, 2, storage.root)
    assert storage.read_files() == files


@contextlib.contextmanager
def deny_writes(proxy, name):
    def relay(request, forward):
        is_denied = request.command in ("PUT", "POST") and name in request.path
        return b"HTTP/1.0 403 Forbidden\r\n\r\n" if is_denied else forward()

    with mock.patch.object(proxy, "relay", relay):
        yield


def test_a_query_reads_latest_while_a_publication_replaces_it(cluster, server, proxy, monkeypatch):
    root = f"s3://{server.bucket}/growing"
    publish_version(cluster, 1, root)

    def publish_before_read(request, forward):
        if request.command == "GET" and request.path.endswith("/latest.json"):
            monkeypatch.undo()
            publish_version(cluster, 2, root)
        return forward()

    monkeypatch.setattr(proxy, "relay", publish_before_read)
    actual = run_dsgd("recommend", root, "--user", 5).stdout
    assert actual == run_dsgd("recommend", f"{root}/2", "--user", 5).stdout


def test_a_publication_completes_an_interrupted_export(cluster, server, proxy):
    location = f"s3://{server.bucket}/completed"
    with deny_writes(proxy, "part-00001-"):
        cluster.run("model", "export", "m@1", "--output", location, expected_exit_code=1)
    cluster.run("model", "publish", "m@1", location)
    assert "model.json" in server.read_objects("completed")


def test_a_ranking_table_is_completed_with_the_same_frame(
    cluster, server, proxy, monkeypatch, tmp_path
):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    cluster.run("model", "export", "m@1", "--output", tmp_path / "model")
    model, output = dsgd.Model(tmp_path / "model"), f"s3://{server.bucket}/table"
    rated = pd.DataFrame(
        {
            side: pd.read_parquet(tmp_path / f"model/{side}s.parquet").id[:3]
            for side in ("user", "item")
        }
    )
    with deny_writes(proxy, "ranking-00001-"), pytest.raises(dsgd.DsgdError):
        model.write_recommendations(output, exclude_rated=rated)
    model.write_recommendations(output, exclude_rated=rated)
    assert "_SUCCESS" in server.read_objects("table")


def test_retention_deletes_a_publication_that_failed_at_latest(cluster, server, proxy):
    location = f"s3://{server.bucket}/unserved/{{version}}"
    with deny_writes(proxy, "/latest.json"):
        cluster.run("model", "publish", "m@1", location, expected_exit_code=1)
    assert "1/model.json" in server.read_objects("unserved")
    cluster.run("model", "publish", "m@2", location, "--keep-versions", 1, "--overwrite")
    names = {path.split("/")[0] for path in server.read_objects("unserved")}
    assert names == {"2", ".dsgd-pairs-2", "latest.json"}


def test_retention_keeps_a_fixed_publication_that_has_a_claim(cluster, server, proxy):
    def deny_deletion(request, forward):
        is_denied = request.command == "DELETE" and "uploadId" not in request.path
        return b"HTTP/1.0 403 Forbidden\r\n\r\n" if is_denied else forward()

    root = f"s3://{server.bucket}/claimed"
    with mock.patch.object(proxy, "relay", deny_deletion):
        submit_job(cluster, "other", "--publish", f"{root}/1")
    files = server.read_objects("claimed/1")
    assert any(path.startswith(".dsgd-claim-") for path in files)
    publish_version(cluster, 2, root)
    assert server.read_objects("claimed/1") == files


def test_a_ranking_table_is_not_completed_from_another_directory(cluster, server, proxy, tmp_path):
    cluster.run("model", "export", "m@1", "--output", tmp_path / "model")
    for seed in (0, 1):
        run_dsgd("generate", "--ratings", 20000, "--seed", seed, "--output", tmp_path / str(seed))
    output = ("--output", f"s3://{server.bucket}/other-table")
    command = ("recommend", tmp_path / "model", "--all-users", *output, "--exclude-rated")
    with deny_writes(proxy, "ranking-00001-"):
        run_dsgd(*command, tmp_path / "0/train", expected_exit_code=1)
    assert "other content" in run_dsgd(*command, tmp_path / "1/train", expected_exit_code=1).stderr


@pytest.mark.parametrize("mount_type", ["nfs4", "fuse", "gcsfuse", "virtiofs", "wekafs"])
def test_nothing_is_published_below_a_failed_network_mount(
    start_cluster, tmp_path, monkeypatch, mount_type
):
    (tmp_path / "share").mkdir()
    (tmp_path / "link").symlink_to("share")
    table = f"server:/models {tmp_path}/link/ {mount_type} nofail 0 0\n"
    for disk in ("/dev/absent", "LABEL=absent"):
        table += f"{disk} {tmp_path} auto nofail 0 0\n"
    (tmp_path / "fstab").write_text(table)
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("mount_table", tmp_path))
    monkeypatch.setenv("MOUNT_TABLE_FILE", str(tmp_path / "fstab"))
    cluster = start_cluster(1, "--meta-nodes=1")
    cluster.run("submit", "synthetic:ratings=2000", "--rank=2", "--epochs=1", "--model=m", "--wait")
    command = ["model", "publish", "m"]
    for arguments in (
        [*command, tmp_path / "share/m/{version}"],
        ["model", "export", "m", "--output", tmp_path / "share/export"],
        ["train", *JOB, "--output", tmp_path / "share/train"],
        ["cluster", "backup", "--output", tmp_path / "share/backup"],
    ):
        assert "is not mounted" in cluster.run(*arguments, expected_exit_code=1).stderr
    assert not any((tmp_path / "share").iterdir())
    cluster.run(*command, tmp_path / "shared/m/{version}")


class LocalPublicationError(Exception):
    """A publication has written to a bare mount point."""


@pytest.mark.xfail(strict=True, raises=LocalPublicationError, reason="/etc/fstab lacks the mount")
def test_nothing_is_published_below_a_failed_manual_mount(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes=1")
    mount_point = tmp_path / "share"
    cluster.run("submit", *JOB, "--model=m", "--wait", "--publish", mount_point / "m/{version}")
    mount_point.rename(tmp_path / "unmounted")
    mount_point.mkdir()
    cluster.run("model", "publish", "m", mount_point / "m/{version}", expected_exit_code=None)
    if paths := list(mount_point.iterdir()):
        raise LocalPublicationError(paths)
