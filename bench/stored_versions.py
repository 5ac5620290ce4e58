#!/usr/bin/env python3
"""Measure a change of leader on a local cluster whose etcd holds many injected manifests.

Their shards do not exist; `blob_storage` measures the nodes' inventories. Each run kills the
leader, and prints the seconds until a small job of the same model has committed and until all its
versions are listed.
"""

from __future__ import annotations

import argparse
import base64
import json
import os
import ssl
import sys
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from support.local_cluster import LocalCluster

JOB = ["submit", "synthetic:ratings=20000", "--rank", 8, "--epochs", 1, "--model", "m", "--wait"]
CHUNK_BYTES = 16 << 10  # As in src/meta/etcd_meta_store.cc.


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def inject_manifests(cluster: Any, version_count: int, shard_count: int) -> None:
    """Copy the manifest of m@1 under the following numbers, with random shard digests."""
    config, directory = cluster.read_config("meta-0"), cluster.get_config_path("meta-0").parent
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )

    def call_etcd(method: str, request: object) -> Any:
        url = f"https://127.0.0.1:{config['meta_nodes'][0]['etcd_client_port']}/v3/kv/{method}"
        with opener.open(url, json.dumps(request).encode()) as response:
            return json.load(response)

    prefix = f"/dsgd/{config['cluster_id']}/data/catalog/versions/m/"
    entry = call_etcd("range", {"key": encode(f"{prefix}{1:020}")})["kvs"][0]
    manifest = json.loads(base64.b64decode(entry["value"]))
    for version in range(2, version_count + 1):
        shards = [os.urandom(16).hex() for _ in range(shard_count)]
        text = json.dumps(manifest | {"version": version, "shards": shards}, separators=(",", ":"))
        writes = []
        for index, offset in enumerate(range(0, len(text), CHUNK_BYTES)):
            key = f"{prefix}{version:020}" + (f"\0\0{index:03}" if index else "")
            chunk = {"key": encode(key), "value": encode(text[offset : offset + CHUNK_BYTES])}
            writes.append({"request_put": chunk})
        call_etcd("txn", {"success": writes})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="DSGD_BINARY selects the build.")
    parser.add_argument("--versions", type=int, default=1000)
    parser.add_argument("--shards", type=int, default=4096)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--timeout", type=int, default=60, help="in seconds, of each request")
    arguments = parser.parse_args()
    timeout = ["--cluster-timeout", arguments.timeout]
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 3, "--meta-nodes", 3, "--threads", 1) as cluster,
    ):
        cluster.run(*JOB)
        inject_manifests(cluster, arguments.versions, arguments.shards)
        for _ in range(arguments.runs):
            leader = cluster.get_leader()
            start_time = time.monotonic()
            cluster.kill(leader)
            cluster.run(*JOB, *timeout)
            print(f"job {time.monotonic() - start_time:.1f} s", end=", ", flush=True)
            version_count = len(cluster.run_json("model", "versions", "m", *timeout))
            print(f"{version_count} versions {time.monotonic() - start_time:.1f} s", flush=True)
            cluster.start()


if __name__ == "__main__":
    main()
