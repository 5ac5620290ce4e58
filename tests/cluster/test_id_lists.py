"""An entry of a list of ids has one reading, or is refused with its file and line."""

import contextlib
import gzip
import json
import os
import subprocess
import threading
import uuid

import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.s3_server import make_error_reply, run_proxy, s3_server  # noqa: F401

UUID = str(uuid.UUID(int=0xABCDEF << 90))
UPPER_CASE_UUID = str(uuid.UUID(int=0xFEDCBA << 90)).upper()
# Each is both a user and an item.
IDS = ["id-1", "id-2", "zoë", "3", "4", "4.0", UUID, UPPER_CASE_UUID, "auth0|17", 'dj "shadow"']
IDS += ["Heroes", '"Heroes"', "Help ", "Help", "NA", "-5", '"Open', "Earth, Wind & Fire"]
JOB = ["--objective=plays", "--rank=2", "--epochs=1"]


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("id-lists")
    rows = [(user, item) for user in IDS for item in IDS] + [("other", "id-1"), ("id-1", "other")]
    pd.DataFrame(rows, columns=["user_id", "item_id"]).to_parquet(path / "log.parquet")
    run_dsgd("train", path / "log.parquet", *JOB, "--output", path / "model")
    return path


@pytest.fixture(scope="module")
def cluster(shared_cluster, directory):
    job = ["submit", directory / "log.parquet", *JOB, "--model=listed", "--wait"]
    shared_cluster.run(*job, "--publish", directory / "published", "--publish-top-k=1")
    return shared_cluster


def list_commands(directory, path):
    """Return a training, a query and a publication with the list at `path`."""
    output = path.parent / "output"
    training = ["train", directory / "log.parquet", *JOB, "--output", output / "model"]
    return [
        [*training, "--exclude-user-file", path],
        ["recommend", directory / "model", "--user=other", "--top-k=99", "--exclude-file", path],
        ["model", "publish", "listed", output / "published", "--top-k=99", "--exclude-file", path],
    ]


@pytest.mark.parametrize(
    ("name", "content", "expected_ids"),
    [
        ("ids", 'id\r\n id-1 \r\n\r\n3.0\r\n"zoë"\r\nNA\r\nno such id', {"id-1", "3", "zoë", "NA"}),
        ("ids", "auth0|17\nEarth, Wind & Fire\nauth0|18\n", {"auth0|17", "Earth, Wind & Fire"}),
        ("a.ids.json", json.dumps(["4.0", '"Heroes"', "Help "]), {"4.0", '"Heroes"', "Help "}),
        ("ids", '"Open\n', {'"Open'}),
        ("ids", "id-1\x1a", {"id-1"}),
    ],
    ids=["fields", "separators", "json", "open-quote", "ctrl-z"],
)
def test_an_entry_excludes_one_id(directory, cluster, tmp_path, name, content, expected_ids):
    (tmp_path / name).write_bytes(content.encode())
    training, query, publication = list_commands(directory, tmp_path / name)
    run_dsgd(*training)
    assert (
        set(IDS) - set(pd.read_parquet(tmp_path / "output/model/users.parquet").id) == expected_ids
    )
    assert set(IDS) - {item["id"] for item in run_dsgd_json(*query)["items"]} == expected_ids
    cluster.run(*publication)
    table = pd.read_parquet(tmp_path / "output/published/recommendations.parquet").set_index("id")
    assert set(IDS[1:]) - set(table["items"]["other"]) == expected_ids - {"id-1"}


MISREAD_LINES = {
    "comma": (b"id-1,takedown", 'may mean the id "id-1"'),
    "separator-in-id": (b"auth0|17,erased", 'may mean the id "auth0|17"'),
    "quoted-column": (b'"Earth, Wind & Fire",erased', 'may mean the id "Earth, Wind & Fire"'),
    "json-array": (b'["id-1"]', 'may mean the id "id-1"'),
    "json-object": (b'{"id": "id-1"}', 'may mean the id "id-1"'),
    "unsigned-hash": (b"%d" % (2**64 - 5), 'may mean the id "-5"'),
    "index": (b"0;id-1", 'may mean the id "id-1"'),
    "two-colons": (b"id-1::2027", 'may mean the id "id-1"'),
    "zero-column": (b"3,0", 'may mean the id "3"'),
    "bar": (b"id-1|2027-01-30", 'may mean the id "id-1"'),
    "space": (b"id-1 2027-01-30", 'may mean the id "id-1"'),
    "control-character": (b"id-1\x04", 'may mean the id "id-1"'),
    "direction-mark": ("\u200eid-1".encode(), 'may mean the id "id-1"'),
    "no-break-space": ("id-1\u00a0".encode(), 'may mean the id "id-1"'),
    "backslash": (rb'"dj \"shadow\""', 'may mean the id "dj '),
    "upper-case": (UUID.upper().encode(), f'may mean the id "{UUID}"'),
    "lower-case": (UPPER_CASE_UUID.lower().encode(), f'may mean the id "{UPPER_CASE_UUID}"'),
    "no-hyphens": (UUID.replace("-", "").encode(), f'may mean the id "{UUID}"'),
    "exponent": (b"1.3000013E7", "is a float that may have lost digits"),
    "open-quote": (b'"id-1', 'may mean the id "id-1"'),
    "line-break": (b'"two\nlines"', "starts an id with a line break"),
    "latin-1": ("zoë".encode("latin-1"), "is not UTF-8 text"),
    "gzip": (gzip.compress(b"id-1\n", mtime=0), "neither compressed nor as Parquet"),
}


@pytest.mark.parametrize("name", MISREAD_LINES)
def test_an_entry_that_would_miss_its_id_is_refused(directory, cluster, tmp_path, name):
    line, message = MISREAD_LINES[name]
    (tmp_path / "ids").write_bytes(b"id-2\n" + line + b"\n")
    training, query, publication = list_commands(directory, tmp_path / "ids")
    query_exit_code = 2 if name in ("latin-1", "gzip") else 1
    for result in [
        run_dsgd(*training, expected_exit_code=1),
        run_dsgd(*query, expected_exit_code=query_exit_code),
        cluster.run(*publication, expected_exit_code=1),
    ]:
        assert f"{tmp_path / 'ids'}, line 2: " in result.stderr and message in result.stderr


@pytest.mark.parametrize("line", ["4.0", '"Heroes"', "Help "])
def test_a_job_refuses_a_line_that_is_two_ids(directory, cluster, tmp_path, line):
    (tmp_path / "ids").write_text(line)
    training, query, publication = list_commands(directory, tmp_path / "ids")
    assert "may mean the id" in run_dsgd(*training, expected_exit_code=1).stderr
    assert "may mean the id" in cluster.run(*publication, expected_exit_code=1).stderr
    assert set(IDS) - {item["id"] for item in run_dsgd_json(*query)["items"]} == {line}


def test_a_list_has_the_quoting_of_the_log(directory, tmp_path):
    (tmp_path / "ids").write_text(r'"dj \"shadow\""')
    training = list_commands(directory, tmp_path / "ids")[0]
    assert run_dsgd_json(*training, "--quoting=backslash")["dataset"]["excluded_user_count"] == 1


def test_a_pipe_serves_only_a_query(directory, cluster, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    training, query, publication = list_commands(directory, tmp_path / "pipe")
    command = [DSGD_BINARY, *query[:-1], "/dev/stdin", "--json"]
    result = subprocess.run(command, input="zoë".encode(), capture_output=True, check=True)
    assert set(IDS) - {item["id"] for item in json.loads(result.stdout)["items"]} == {"zoë"}

    job = ["submit", directory / "log.parquet", *JOB, "--model=piped", "--exclude-user-file"]
    for path in ("/dev/stdin", tmp_path / "pipe"):
        for command in (job, publication[:-1]):
            assert "is a pipe" in cluster.run(*command, path, expected_exit_code=2).stderr
    assert "is a pipe" in run_dsgd(*training, expected_exit_code=1).stderr
    assert "is a directory" in run_dsgd(*training[:-1], tmp_path, expected_exit_code=1).stderr

    inputs = {"inputs": [str(directory / "log.parquet")], "exclude_user_file": "/dev/stdin"}
    request = {"model": "piped", "input": inputs, "options": {"objective": "plays"}}
    job_id = json.loads(cluster.request(cluster.get_leader(), "/v1/jobs", request)[1])["job_id"]
    assert "is a pipe" in cluster.run("job", "wait", job_id, expected_exit_code=1).stderr


def test_an_emptied_list_brings_no_user_back(directory, cluster, tmp_path):
    path, model = tmp_path / "ids", tmp_path / "model"
    job = [directory / "log.parquet", *JOB]
    submit = ["submit", *job, "--model=emptied", "--wait"]
    for content in ("", "zoë\n"):
        path.write_text(content)
        cluster.run(*submit, "--exclude-user-file", path)
    run_dsgd("train", *job, "--exclude-user-file", path, "--output", model)
    options = ["--exclude-user-file", path, "--output", tmp_path / "output"]
    for content in ("", "user_id\n", "Listener\n"):
        path.write_text(content)
        cluster.run("submit", *job, "--model=first-night", "--wait", *options[:2])
        for result in [
            cluster.run(*submit, *options[:2], expected_exit_code=1),
            run_dsgd("train", *job, "--warm-start", model, *options, expected_exit_code=1),
            run_dsgd("refresh", model, job[0], *options, expected_exit_code=1),
        ]:
            assert "lists no user, but the previous version excluded 1" in result.stderr
    path.write_text("alice\n")
    cluster.run(*submit, *options[:2])


def test_a_refresh_of_integer_users_accepts_the_list_of_the_model(directory, tmp_path):
    (tmp_path / "ids").write_text("id-1\nid-2\n")
    (tmp_path / "events.csv").write_text("user_id,item_id\n3,4\n")
    options = ["--exclude-user-file", tmp_path / "ids", "--output", tmp_path / "refresh"]
    summary = run_dsgd_json("refresh", directory / "model", tmp_path / "events.csv", *options)
    assert summary["user_count"] == 1


@pytest.fixture
def start_s3_cluster(s3_server, start_cluster, monkeypatch):  # noqa: F811
    """Start a cluster whose S3 requests first go to `intercept_request`, as in run_proxy."""
    with contextlib.ExitStack() as stack:

        def start(intercept_request):
            for name, value in stack.enter_context(run_proxy(s3_server, intercept_request)).items():
                monkeypatch.setenv(name, value)
            return start_cluster(3, "--meta-nodes", 1, "--threads", 1)

        yield start


def list_s3_job(directory, path, location):
    job = ["submit", directory / "log.parquet", *JOB, "--model=m", "--wait", "--grid-size=1"]
    return [*job, "--publish", location, "--publish-top-k=99", "--exclude-file", path]


def test_an_automatic_retry_keeps_the_entries(directory, start_s3_cluster, s3_server, tmp_path):  # noqa: F811
    path, has_failed = tmp_path / "ids", threading.Event()
    path.write_text("id-1\n")

    def fail_first_ranking(method, request_path):
        if "/ranking-" not in request_path or has_failed.is_set():
            return None
        has_failed.set()
        path.write_text("id-1\nid-2\n")
        return make_error_reply(400, "InvalidRequest")

    prefix = f"{s3_server.bucket}/retried"
    start_s3_cluster(fail_first_ranking).run(*list_s3_job(directory, path, f"s3://{prefix}"))
    table = pd.read_parquet(f"{prefix}/recommendations.parquet", filesystem=s3_server.file_system)
    assert has_failed.is_set()
    assert set(IDS) - set(table.set_index("id")["items"]["other"]) == {"id-1"}


def test_a_failed_publication_to_s3_is_repeated_with_a_new_list(
    directory,
    start_s3_cluster,
    s3_server,  # noqa: F811
    tmp_path,
):
    path, is_allowed = tmp_path / "ids", threading.Event()
    path.write_text("id-1\n")

    def deny_rankings(method, request_path):
        is_denied = "/ranking-" in request_path and not is_allowed.is_set()
        return make_error_reply(403, "AccessDenied") if is_denied else None

    cluster, root = start_s3_cluster(deny_rankings), f"s3://{s3_server.bucket}/repeated/{{version}}"
    cluster.run(*list_s3_job(directory, path, root), expected_exit_code=1)
    is_allowed.set()
    path.write_text("id-1\nid-2\n")
    publication = ["model", "publish", "m", root, "--top-k=99", "--exclude-file", path]
    cluster.run(*publication)
    table_path = f"{s3_server.bucket}/repeated/1/recommendations.parquet"
    table = pd.read_parquet(table_path, filesystem=s3_server.file_system)
    assert set(IDS) - set(table.set_index("id")["items"]["other"]) == {"id-1", "id-2"}


class RefusedRetryError(Exception):
    """The repetition of a publication has failed."""


@pytest.mark.xfail(strict=True, raises=RefusedRetryError, reason="only a root stages its parts")
def test_a_failed_publication_to_a_fixed_prefix_is_repeated_with_a_new_list(
    directory,
    start_s3_cluster,
    s3_server,  # noqa: F811
    tmp_path,
):
    path, is_allowed = tmp_path / "ids", threading.Event()
    path.write_text("id-1\n")

    def deny_rankings(method, request_path):
        is_denied = "/ranking-" in request_path and not is_allowed.is_set()
        return make_error_reply(403, "AccessDenied") if is_denied else None

    cluster, prefix = start_s3_cluster(deny_rankings), f"s3://{s3_server.bucket}/fixed"
    cluster.run(*list_s3_job(directory, path, prefix), expected_exit_code=1)
    is_allowed.set()
    path.write_text("id-1\nid-2\n")
    publication = ["model", "publish", "m", prefix, "--top-k=99", "--exclude-file", path]
    result = cluster.run(*publication, expected_exit_code=None)
    if result.returncode != 0:
        assert "--exclude-file" in result.stderr and "choose a new location" in result.stderr
        raise RefusedRetryError(result.stderr)


def test_a_repeated_publication_removes_the_marker_of_its_old_table(
    directory,
    start_s3_cluster,
    s3_server,  # noqa: F811
    tmp_path,
):
    path, denied_names = tmp_path / "ids", ["/1/model.json"]
    path.write_text("id-1\n")

    def deny_writes(method, request_path):
        is_denied = method in ("PUT", "POST") and denied_names[-1] in request_path
        return make_error_reply(403, "AccessDenied") if is_denied else None

    cluster, root = start_s3_cluster(deny_writes), f"s3://{s3_server.bucket}/marked/{{version}}"
    cluster.run(*list_s3_job(directory, path, root), expected_exit_code=1)
    assert "_SUCCESS" in s3_server.read_objects("marked/1/recommendations.parquet")
    denied_names.append("/ranking-")
    path.write_text("id-1\nid-2\n")
    publication = ["model", "publish", "m", root, "--top-k=99", "--exclude-file", path]
    cluster.run(*publication, expected_exit_code=1)
    assert not s3_server.read_objects("marked/1/recommendations.parquet")
