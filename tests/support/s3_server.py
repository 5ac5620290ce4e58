"""A real S3 server (SeaweedFS) on loopback. Import the `s3_server` fixture into a test module."""

import dataclasses
import json
import os
import subprocess
import time

import pyarrow.fs
import pytest
from support.ports import find_free_ports

BUCKET = "test-bucket"
ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"
REGION = "us-east-1"
START_TIMEOUT_SECONDS = 120
PORT_FLAGS = [
    f"-{service}.port{suffix}"
    for service in ("master", "volume", "filer", "s3")
    for suffix in ("", ".grpc")
]


@dataclasses.dataclass
class S3Server:
    port: int
    file_system: pyarrow.fs.S3FileSystem
    bucket: str = BUCKET

    def make_environment(self, port=None):
        """Return the environment for a process that uses this server, or a proxy at `port`."""
        inherited = {name: value for name, value in os.environ.items() if name[:4] != "AWS_"}
        return inherited | {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port or self.port}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def put_object(self, key, content):
        with self.file_system.open_output_stream(f"{BUCKET}/{key}", compression=None) as stream:
            stream.write(content)


def wait_until_writable(server, process, log_path):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            server.file_system.create_dir(BUCKET)
            server.put_object("_ready", b"ready")
            return
        except OSError:
            if process.poll() is not None or time.monotonic() > deadline:
                pytest.fail(f"SeaweedFS did not start:\n{log_path.read_text()[-4000:]}")
            time.sleep(0.2)


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    directory = tmp_path_factory.mktemp("seaweedfs")
    identity = {
        "name": "test",
        "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
        "actions": ["Admin", "Read", "Write", "List"],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = dict(zip(PORT_FLAGS, find_free_ports(len(PORT_FLAGS)), strict=True))
    command = [
        "weed",
        "-logtostderr",
        "server",
        "-s3",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
        "-s3.localSocket=s3.sock",
        "-filer.localSocket=filer.sock",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
        "-master.volumeSizeLimitMB=256",
        "-volume.max=32",
        "-volume.minFreeSpace=0",
        *(f"{flag}={port}" for flag, port in ports.items()),
    ]
    file_system = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=SECRET_KEY,
        region=REGION,
        endpoint_override=f"http://127.0.0.1:{ports['-s3.port']}",
        allow_bucket_creation=True,
        allow_delayed_open=True,
        # The first writes take seconds, and must not be repeated meanwhile: the abandoned PUT
        # can complete later and change the object's modification time while a test reads it.
        request_timeout=START_TIMEOUT_SECONDS,
    )
    server = S3Server(ports["-s3.port"], file_system)
    log_path = directory / "server.log"
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            wait_until_writable(server, process, log_path)
            yield server
        finally:
            process.kill()
