"""A real S3 server (SeaweedFS) on loopback. Import the `s3_server` fixture into a test module."""

import contextlib
import dataclasses
import http.client
import http.server
import json
import os
import subprocess
import threading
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

    def read_objects(self, prefix):
        return read_tree(f"{BUCKET}/{prefix}", self.file_system)


def read_tree(directory, file_system=None):
    """Return the content of each file below `directory`, by relative path."""
    file_system = file_system or pyarrow.fs.LocalFileSystem()
    selector = pyarrow.fs.FileSelector(str(directory), recursive=True, allow_not_found=True)
    return {
        entry.path.removeprefix(f"{directory}/"): file_system.open_input_file(entry.path).read()
        for entry in file_system.get_file_info(selector)
        if entry.is_file
    }


def make_error_reply(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


@contextlib.contextmanager
def run_proxy(server, intercept, tls_context=None, relay=lambda request, forward: forward()):
    """Forward requests to `server`, except when intercept(method, path) returns (status, body).

    `relay` returns the bytes that the client receives before its connection is closed. It gets the
    request handler, and a function that forwards the request and returns the server's raw reply.

    Yields the environment for a process that uses the proxy.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        def read_body(self):
            """Return the body as it was sent, with the framing of its chunks."""
            if self.headers.get("Expect"):
                self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            if self.headers.get("Transfer-Encoding") != "chunked":
                return self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = b""
            while True:
                size_line = self.rfile.readline()
                size = int(size_line, 16)
                body += size_line + self.rfile.read(size + 2)
                if size == 0:
                    return body

        def forward_request(self):
            body = self.read_body()
            if reply := intercept(self.command, self.path):
                self.send_response(reply[0])
                self.send_header("Content-Length", len(reply[1]))
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else reply[1])
                return
            self.wfile.write(relay(self, lambda: self.fetch_reply(body)))

        def fetch_reply(self, body):
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", server.port)) as target:
                target.request(self.command, self.path, body or None, dict(self.headers))
                response = target.getresponse()
                headers = "".join(
                    f"{name}: {value}\r\n"
                    for name, value in response.getheaders()
                    if name.lower() != "transfer-encoding"
                )
                status_line = f"HTTP/1.0 {response.status} {response.reason}\r\n"
                return f"{status_line}{headers}\r\n".encode("latin-1") + response.read()

        def log_message(self, *arguments):
            pass

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        proxy.socket.listen(128)  # Planning opens 64 connections at once.
        environment = server.make_environment(proxy.server_port)
        if tls_context:
            proxy.socket = tls_context.wrap_socket(proxy.socket, server_side=True)
            environment["AWS_ENDPOINT_URL"] = f"https://127.0.0.1:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield environment
        finally:
            proxy.shutdown()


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
