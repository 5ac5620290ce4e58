"""A running job of an earlier release, which listed and digested its input differently."""

import json
import time

import pytest
from support.local_cluster import wait_until
from support.s3_server import s3_server  # noqa: F401
from support.stored_catalog import rewrite_values

# Fields of RunState. In protobuf, the last occurrence of a field applies.
FORMAT_4 = b"\x08\x04"
OTHER_CONTENT_DIGEST = b"\xf1\x01" + b"12345678"
OTHER_FINGERPRINT = b"\x5a\x05other"


def write_part(path, first_user):
    rows = (
        f"{user},{item},{1 + user * item % 5}\n"
        for user in range(first_user, first_user + 50)
        for item in range(20)
    )
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("user,item,rating\n" + "".join(rows))


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def encode_outage(started_at_ms):
    """Return the timers of a job that has been ingesting or waiting until a minute from now."""
    resumed_at_ms = time.time_ns() // 10**6 + 60_000
    ingest_entry = b"\x08\x01\x10" + encode_varint(resumed_at_ms - started_at_ms)
    timer_started_at_ms = b"\x98\x01" + encode_varint(resumed_at_ms)
    return timer_started_at_ms + b"\xa2\x01" + encode_varint(len(ingest_entry)) + ingest_entry


@pytest.mark.parametrize(
    "change",
    [
        "content_digest",
        "fingerprint",
        "rewrite",
        "add",
        "delete",
        "delete_before_outage",
        "link",
        "s3",
    ],
)
def test_only_a_changed_input_fails_an_upgraded_job(
    sync_gate,
    start_cluster,
    s3_server,  # noqa: F811
    monkeypatch,
    tmp_path,
    change,
):
    parts = [tmp_path / f"input/{index}/part.csv" for index in range(3)]
    write_part(parts[0], 0)
    write_part(parts[1], 100)
    location = tmp_path / "current"
    location.symlink_to("input")
    if change == "s3":
        location = f"s3://{s3_server.bucket}/input"
        for index in range(2):
            s3_server.put_object(f"input/{index}.csv", parts[index].read_bytes())
        for name, value in s3_server.make_environment().items():
            monkeypatch.setenv(name, value)
    cluster = start_cluster(1, "--meta-nodes", 1)
    sync_gate.touch()
    job = (location, "--model", "m", "--rank", 4, "--epochs", 2)
    submitted_at_ms = time.time_ns() // 10**6
    job_id = cluster.run_json("submit", *job)["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["epochs_committed"])
    cluster.kill(*cluster.list_nodes())
    sync_gate.unlink()

    fields = {"content_digest": OTHER_CONTENT_DIGEST, "fingerprint": OTHER_FINGERPRINT}
    timers = encode_outage(submitted_at_ms) if change == "delete_before_outage" else b""
    rewrite_values(
        cluster.get_data_directory("meta-0") / "meta/etcd",
        b"runs/",
        lambda value: value + FORMAT_4 + fields.get(change, timers),
    )
    if change.startswith("delete"):
        parts[1].unlink()
    elif change == "link":
        location.unlink()
        location.symlink_to("input/0")
    elif change == "s3":
        s3_server.file_system.delete_file(f"{s3_server.bucket}/input/1.csv")
    elif change not in fields:
        write_part(parts[2 if change == "add" else 1], 200)
    cluster.start()
    status = json.loads(
        cluster.run("job", "wait", job_id, "--json", expected_exit_code=None).stdout
    )
    if change in fields:
        assert status["state"] == "committed", status["error"]
    else:
        assert "the input has changed" in status["error"]
