"""Clients that publish, import, delete and read models, and check docs/manual.md meanwhile."""

import functools
import hashlib
import itertools
import json
import os
import tempfile
from collections import Counter
from pathlib import Path

from support.history import EXIT_UNAVAILABLE, Reference, hash_files
from support.local_cluster import run_dsgd, run_dsgd_json, wait_until

TOP_K = 5
RETAINED_VERSION_COUNT = 2
TABLES = ("users.parquet", "items.parquet", "recommendations.parquet")


@functools.cache
def create_published_reference(job):
    """Returns what a publication of `job` must hold, from one process without faults."""
    with tempfile.TemporaryDirectory() as directory:
        model = Path(directory) / "model"
        digest = run_dsgd_json("train", *job, "--threads", 2, "--output", model)["digest"]
        options = ("--all-users", "--top-k", TOP_K, "--exclude-rated", job[0])
        run_dsgd("recommend", model, *options, "--output", model / TABLES[-1])
        return Reference(digest, hash_files(model))


def select_files(files, *prefixes):
    return {path: digest for path, digest in files.items() if path.startswith(prefixes)}


class TransferClients:
    """Each `run_` method is one client. It raises an AssertionError at the first violation.

    `jobs` are training arguments, with the input first.
    """

    def __init__(self, cluster, directory, jobs, is_stopping):
        self.cluster = cluster
        self.directory = directory
        self.root = directory / "versions"
        self.replaced_directory = directory / "replaced"
        self.jobs = jobs
        self.counts = Counter()
        self.is_importing = False
        self._is_stopping = is_stopping
        self.published_version = 0

    def is_publishing(self):
        return any(any(path.glob(".*.dsgd-publish-*")) for path in (self.root, self.directory))

    def run_publisher(self):
        """Version V is always the model of the same job, so readers know its files in advance."""
        for version in self._iterate_numbers():
            job = ("submit", *self._get_job(version), "--model", "published", "--wait")
            job += ("--publish", self.root / "{version}", "--publish-top-k", TOP_K)
            job += ("--keep-versions", RETAINED_VERSION_COUNT, "--max-shrinkage", 1)
            status = self._run_command(*job, "--request-id", f"published-{version}")
            reference = self._get_reference(version)
            assert (status["version"], status["digest"]) == (version, reference.digest), status
            self.published_version = version
            assert hash_files(self.root / str(version)) == reference.files, f"P2, P6: {status}"
            retained = range(max(1, version - RETAINED_VERSION_COUNT + 1), version + 1)
            names = {path.name for path in self.root.glob("[!.]*")}
            assert names == {"latest.json", *map(str, retained)}, f"retention: {names}, {status}"
            self.counts["job_publications"] += 1

    def run_republisher(self):
        """Publishes the two newest versions in turn, while retention deletes the older one."""
        for index in self._iterate_numbers():
            version = self.published_version - index % 2
            command = ("model", "publish", f"published@{version}", self.replaced_directory)
            command += ("--top-k", TOP_K, "--overwrite", "--request-id", f"replaced-{index}")
            status = self._run_command(*command, expected_exit_codes=(0, 1))
            if status["error"] is None:
                assert hash_files(self.replaced_directory) == self._get_reference(version).files
                self.counts["replacements"] += 1
            else:
                assert f"has no version {version}" in status["error"], status
                assert "transfer_id" not in status, f"an acknowledged publication failed: {status}"
                assert self._run_command("model", "versions", "published")[0]["version"] > version
            self._is_stopping.wait(1)

    def run_importer(self):
        """Numbers must be consecutive, although requests are repeated and versions deleted."""
        source, output = self.directory / "import-source", self.directory / "import-output"
        digest = run_dsgd_json("train", *self.jobs[0], "--threads", 1, "--output", source)["digest"]
        for version in self._iterate_numbers():
            command = ("model", "import", "imported", source, "--request-id", f"import-{version}")
            self.is_importing = True
            status = self._run_command(*command)
            self.is_importing = False
            assert (status["version"], status["digest"]) == (version, digest), f"P2: {status}"
            self._is_stopping.wait(3)  # The version must outlast further faults.
            self._run_command("model", "export", f"imported@{version}", "--output", output)
            assert hash_files(output) == hash_files(source), f"P4: {status}"
            self.counts["imports"] += 1
            if version % 2 == 0:
                self._delete_model("imported")

    def run_version_reader(self):
        newest_version = 0
        while not self._is_stopping.wait(0.3):
            if (min_version := max(newest_version, self.published_version)) == 0:
                continue
            latest = self._read_latest()
            newest_version = latest["version"]
            assert newest_version >= min_version, f"latest.json is before {min_version}: {latest}"
            reference = self._get_reference(newest_version)
            assert latest["digest"] == reference.digest, f"P2: {latest}"
            try:
                files = hash_files(Path(latest["path"]))
            except FileNotFoundError:
                files = None
            if self._read_latest()["first_retained_version"] <= newest_version:
                assert files == reference.files, f"P2: the files of {latest} differ"
                self.counts["version_reads"] += 1

    def run_table_reader(self):
        """Lists a table of the directory that is being replaced, and reads its parts later."""
        references = [create_published_reference(job).files for job in self.jobs]
        wait_until(
            lambda: self.replaced_directory.exists() or self._is_stopping.is_set(), timeout=900
        )
        for table in itertools.cycle(TABLES):
            paths = [f"{table}/{name}" for name in os.listdir(self.replaced_directory / table)]
            if self._is_stopping.wait(0.3):
                return
            try:
                files = {
                    path: hashlib.sha256((self.replaced_directory / path).read_bytes()).hexdigest()
                    for path in paths
                }
            except FileNotFoundError:
                self.counts["failed_table_reads"] += 1
                continue
            assert files in [select_files(other, table) for other in references], f"P2: {paths}"
            self.counts["table_reads"] += 1

    def check_deletion(self):
        """Deletes every model, and waits until no node has a blob or a stored segment."""
        for model in self._run_command("model", "list"):
            self._delete_model(model["name"])
        for pattern in ("*/blobs/*.blob", "*/segments/*.segment"):
            wait_until(
                lambda pattern=pattern: not any(self.cluster.directory.glob(pattern)),
                f"the deletion of {pattern}",
                interval=1,
            )

    def _delete_model(self, name):
        # After a lost reply, the repeated request finds no model.
        self._run_command("model", "delete", name, "--all", expected_exit_codes=(0, 1))
        command = ("model", "export", name, "--output", self.directory / "deleted")
        self._run_command(*command, expected_exit_codes=(1,))
        self.counts["deletions"] += 1

    def _iterate_numbers(self):
        return itertools.takewhile(lambda _: not self._is_stopping.is_set(), itertools.count(1))

    def _get_job(self, version):
        return self.jobs[version % len(self.jobs)]

    def _get_reference(self, version):
        return create_published_reference(self._get_job(version))

    def _read_latest(self):
        return json.loads((self.root / "latest.json").read_text())

    def _run_command(self, *arguments, expected_exit_codes=(0,)):
        """Repeats the command while the cluster is unavailable, and returns its JSON reply."""
        while True:
            result = self.cluster.run(*arguments, "--json", expected_exit_code=None)
            if result.returncode != EXIT_UNAVAILABLE:
                assert result.returncode in expected_exit_codes, result
                return json.loads(result.stdout)
            self.counts["unavailable_operations"] += 1
