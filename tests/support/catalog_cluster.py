"""A small cluster for tests of the catalog's identity, backup and restore."""

import json
from pathlib import Path

from support.local_cluster import wait_until
from support.meta_recovery import RecoveryCluster

JOB = ["synthetic:ratings=20000", "--rank", 4, "--epochs", 1, "--grid-size", 2]


class CatalogCluster(RecoveryCluster):
    def __init__(self, directory, meta_count, worker_count):
        super().__init__(directory, meta_count, worker_count)
        self.configure()
        (self.directory / "logs").mkdir(exist_ok=True)

    def delete_creation_marker(self):
        """Lets `cluster create` run as with a copy of cluster.json that it has never used."""
        Path(f"{self.cluster_file}.created").unlink()

    def list_worker_blobs(self):
        return set(self.directory.glob("worker-*/blobs/*.blob"))

    def run_job(self, seed, *options, model="m"):
        return self.run_json("submit", *JOB, "--model", model, "--seed", seed, "--wait", *options)

    def export_digest(self, reference):
        self.run("model", "export", reference, "--output", self.directory / "export", "--overwrite")
        return json.loads((self.directory / "export/model.json").read_text())["digest"]

    def wait_for_garbage_collection(self):
        """Deletes a new version, and waits until the workers have deleted its shards."""
        old_blobs = self.list_worker_blobs()
        version = self.run_job(99, model="garbage")["version"]
        assert self.list_worker_blobs() - old_blobs
        self.run("model", "delete", "garbage", "--version", version)
        wait_until(lambda: self.list_worker_blobs() <= old_blobs, "garbage collection")
