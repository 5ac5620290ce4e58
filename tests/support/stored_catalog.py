"""Edits the catalog of a stopped cluster that has one meta node."""

import base64
import json
import re
import subprocess
import urllib.request

from support.local_cluster import DSGD_BINARY, REPOSITORY, wait_until
from support.ports import find_free_ports

CHUNK_SEPARATOR = b"\0\0"
CHUNK_HEADER = re.compile(rb"\A\x07dsgdcrc[0-9a-f]{8}")


def _call_etcd(client_url, method, **fields):
    """Unlike the arguments of etcdctl, a request can hold a key with NUL bytes."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(f"{client_url}/v3/kv/{method}", json.dumps(fields).encode(), timeout=60).close()


def rewrite_values(etcd_directory, key_part, convert_value):
    """Replaces the bytes of each key that contains `key_part` with `convert_value(bytes)`.

    Of a value with several chunks, it converts the last. That chunk then has no checksum.
    """
    client_url, peer_url = (f"http://127.0.0.1:{port}" for port in find_free_ports(2))
    command = [DSGD_BINARY.with_name("etcd"), f"--data-dir={etcd_directory}", "--log-level=error"]
    command += [f"--{kind}-client-urls={client_url}" for kind in ("listen", "advertise")]
    etcdctl = [REPOSITORY / ".env/bin/etcdctl", "--endpoints", client_url, "--command-timeout=60s"]
    with subprocess.Popen([*command, f"--listen-peer-urls={peer_url}"]) as etcd:
        try:
            query = [*etcdctl, "get", "--prefix", "", "--write-out=json"]
            reply = wait_until(lambda: subprocess.run(query, capture_output=True).stdout, "etcd")
            last_chunks = {}
            for entry in json.loads(reply)["kvs"]:
                if key_part in (key := base64.b64decode(entry["key"])):
                    last_chunks[key.partition(CHUNK_SEPARATOR)[0]] = entry
            for entry in last_chunks.values():
                value = convert_value(CHUNK_HEADER.sub(b"", base64.b64decode(entry["value"])))
                # The stored digest of the keys covers each key's number of puts.
                _call_etcd(client_url, "deleterange", key=entry["key"])
                encoded_value = base64.b64encode(value).decode()
                for _ in range(entry["version"]):
                    _call_etcd(client_url, "put", key=entry["key"], value=encoded_value)
        finally:
            etcd.terminate()
