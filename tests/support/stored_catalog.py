"""Edits the catalog of a stopped cluster that has one meta node."""

import base64
import json
import subprocess

from support.local_cluster import DSGD_BINARY, REPOSITORY, wait_until
from support.ports import find_free_ports


def rewrite_values(etcd_directory, key_part, convert_value):
    """Replaces the bytes of each key that contains `key_part` with `convert_value(bytes)`."""
    client_url, peer_url = (f"http://127.0.0.1:{port}" for port in find_free_ports(2))
    command = [DSGD_BINARY.with_name("etcd"), f"--data-dir={etcd_directory}", "--log-level=error"]
    command += [f"--{kind}-client-urls={client_url}" for kind in ("listen", "advertise")]
    etcdctl = [REPOSITORY / ".env/bin/etcdctl", "--endpoints", client_url, "--command-timeout=60s"]
    with subprocess.Popen([*command, f"--listen-peer-urls={peer_url}"]) as etcd:
        try:
            query = [*etcdctl, "get", "--prefix", "", "--write-out=json"]
            reply = wait_until(lambda: subprocess.run(query, capture_output=True).stdout, "etcd")
            for entry in json.loads(reply)["kvs"]:
                if key_part in (key := base64.b64decode(entry["key"])):
                    value = convert_value(base64.b64decode(entry["value"]))
                    # The stored digest of the keys covers each key's number of puts.
                    subprocess.check_output([*etcdctl, "del", key])
                    for _ in range(entry["version"]):
                        subprocess.check_output([*etcdctl, "put", key], input=value)
        finally:
            etcd.terminate()
