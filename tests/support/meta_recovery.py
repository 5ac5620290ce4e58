"""A cluster whose nodes start one by one, as an operator starts them, and faults of meta disks."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import ssl
import subprocess

import psutil
import pytest
from support.local_cluster import DSGD_BINARY, LocalCluster, wait_until

META_NODES = [f"meta-{index}" for index in range(5)]
WAL_ENTRY_TYPE = 2


class RecoveryCluster(LocalCluster):
    def __init__(self, directory, meta_count=5, worker_count=3):
        super().__init__(directory, worker_count, "--threads", 1, "--meta-nodes", meta_count)
        self.processes = {}
        self.digests = {}
        self.has_catalog = False

    def start(self):
        self.configure()
        (self.directory / "logs").mkdir(exist_ok=True)
        self.start_nodes(*self.list_nodes())
        self.create_catalog()
        self.wait_until_live(*self.list_nodes())

    def create_catalog(self):
        """Runs `cluster create` at the first start only, as an operator does."""
        if not self.has_catalog:
            self.run("cluster", "create")
        self.has_catalog = True

    def close(self):
        self.kill(*self.processes)

    def start_nodes(self, *names, options=()):
        for name in names:
            command = [DSGD_BINARY, name.split("-")[0], "--config", self.get_config_path(name)]
            with open(self.directory / "logs" / f"{name}.log", "w") as log:
                self.processes[name] = subprocess.Popen(
                    [*command, *options], stdout=log, stderr=log, start_new_session=True
                )

    def force_recovery(self, *names):
        self.start_nodes(*names[1:])
        self.start_nodes(names[0], options=["--force-recovery"])

    def get_process(self, name):
        return psutil.Process(self.processes[name].pid) if name in self.processes else None

    def kill(self, *names, wipe=False):
        super().kill(*names, wipe=wipe)
        for name in self.processes.keys() & names:
            self.processes.pop(name).wait()

    def wait_until_live(self, *names, timeout=180):
        def are_live():
            result = self.run("cluster", "status", "--json", expected_exit_code=None)
            nodes = json.loads(result.stdout)["nodes"] if result.returncode == 0 else []
            live_pids = {node["pid"] for node in nodes if node["state"] == "live"}
            return {self.processes[name].pid for name in names} <= live_pids

        wait_until(are_live, f"{names} to be live", timeout=timeout)

    def wait_for_log(self, name, text):
        wait_until(lambda: text in self.read_log(name), f"{name} to log '{text}'", timeout=180)

    def train_version(self):
        source = f"synthetic:ratings=20000,seed={len(self.digests)}"
        job = self.run_json("submit", source, "--model", "m", "--rank", 4, "--epochs", 1, "--wait")
        assert job["version"] > max(self.digests, default=0)
        self.digests[job["version"]] = job["digest"]

    def check_versions(self):
        """Asserts that every trained version is listed, and that its shards can be read."""
        versions = self.run_json("model", "versions", "m")
        assert {entry["version"]: entry["digest"] for entry in versions} == self.digests
        for version in self.digests:
            output_directory = self.directory / "export"
            self.run("model", "export", "m", "--version", version, "--output", output_directory)
            shutil.rmtree(output_directory)

    def get_etcd_directory(self, name):
        return self.get_data_directory(name) / "meta/etcd"

    def make_etcd_options(self, etcd_option):
        """Returns the options of a meta node whose etcd gets `etcd_option` after its usual ones."""
        script = self.directory / "etcd-wrapper"
        script.write_text(f'#!/bin/sh\nexec {DSGD_BINARY.with_name("etcd")} "$@" {etcd_option}\n')
        script.chmod(0o700)
        return ["--etcd-binary", script]

    @contextlib.contextmanager
    def connect_to_etcd(self, name):
        """Yields a function that posts a request to the node's etcd member."""
        directory = self.get_config_path(name).parent
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "certificate.pem", next(directory.glob("*key.pem")))
        port = self.read_config(name)["meta_nodes"][META_NODES.index(name)]["etcd_client_port"]
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=60)

        def call_etcd(method, **request):
            body = json.dumps(request, default=lambda data: base64.b64encode(data).decode())
            connection.request("POST", f"/v3/{method}", body)
            return json.load(connection.getresponse())

        with contextlib.closing(connection):
            yield call_etcd

    def find_raft_leader(self):
        for name in META_NODES:
            with self.connect_to_etcd(name) as call_etcd:
                status = call_etcd("maintenance/status")
            if status.get("leader") == status["header"]["member_id"]:
                return name
        return None

    def flip_retention_bit(self, name):
        """Changes first_retained_version from 1 to 3."""
        pattern = rb'(?<="first_retained_version":)1,'
        return self._edit_database(name, pattern, lambda _: b"3,")

    def hide_first_manifest(self, name):
        return self.hide_record(name, rb"versions/m/0+1")

    def hide_record(self, name, key_pattern):
        """Overwrites the end of the key and the checksum header, so that no checksum fails."""
        pattern = rb"(?s)(%b)([^0-9].{0,30}?)(\x07dsgdcrc.{8})" % key_pattern
        return self._edit_database(
            name, pattern, lambda match: b"x" * len(match[1]) + match[2] + b"x" * len(match[3])
        )

    def damage_sequence_number(self, name):
        """Makes the member skip the leader's later commits, which compare this value."""
        pattern = rb"(?s)(/sequence.{0,16}?\x2a[\x01-\x03])[0-9]"
        return self._edit_database(name, pattern, lambda match: match[1] + b"x")

    def _edit_database(self, name, pattern, get_replacement):
        """Returns the number of matches."""
        self.pause(name)
        with open(self.get_etcd_directory(name) / "member/snap/db", "r+b") as database:
            matches = list(re.finditer(pattern, database.read()))
            for match in matches:
                os.pwrite(database.fileno(), get_replacement(match), match.start())
        self.resume(name)
        return len(matches)

    def stop_with_one_longer_log(self):
        """Kills the meta nodes, and leaves one with an unacknowledged entry, as a power cut does.

        Returns that node and the others.
        """
        self.kill(*META_NODES)
        paths = {
            name: max(self.get_etcd_directory(name).glob("member/wal/*.wal")) for name in META_NODES
        }
        longest = max(META_NODES, key=lambda name: _scan_wal(paths[name])[0])
        _append_wal_entry(paths[longest])
        return longest, [name for name in META_NODES if name != longest]


def damage_database(cluster, name):
    """Keeps the node's etcd from starting, and returns a function that repairs it."""
    path = cluster.get_etcd_directory(name) / "member/snap/db"
    link = cluster.directory / "damaged-database"
    link.hardlink_to(path)
    content = path.read_bytes()
    path.write_bytes(bytes(8192) + content[8192:])
    return lambda: link.write_bytes(content)


def stop_with_a_record_missing_beside_the_longest_log(cluster):
    for name in META_NODES:
        with cluster.connect_to_etcd(name) as call_etcd:
            call_etcd("maintenance/defragment")  # Writes all records to the database file.
    damaged, others = cluster.stop_with_one_longer_log()
    assert cluster.hide_first_manifest(damaged) > 0
    return damaged, others


@contextlib.contextmanager
def delay_log_syncs(cluster, name, delay_seconds):
    if not shutil.which("strace"):
        pytest.skip("strace is not installed")
    (etcd,) = cluster.get_process(name).children()
    path = max(cluster.get_etcd_directory(name).glob("member/wal/*.wal"))
    command = ["strace", "-f", "-o", "/dev/null", "-p", str(etcd.pid), "-P", path.resolve()]
    command += [
        "-e",
        "trace=fdatasync",
        "-e",
        f"inject=fdatasync:delay_enter={delay_seconds * 1e6:.0f}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            if b"attached" not in tracer.stderr.readline():
                pytest.skip("this user may not trace processes")
            yield
        finally:
            tracer.kill()


def _encode_varint(number):
    return (
        bytes([number])
        if number < 128
        else bytes([number & 127 | 128]) + _encode_varint(number >> 7)
    )


def _parse_protobuf(data):
    """Returns the varint and bytes fields of a message by field number."""
    stream, fields = iter(data), {}

    def read_varint():
        byte = next(stream)
        return byte if byte < 128 else byte & 127 | read_varint() << 7

    for tag in stream:
        value = read_varint()
        fields[tag >> 3] = bytes([next(stream) for _ in range(value)]) if tag & 7 else value
    return fields


def _scan_wal(path):
    """Returns the last (term, index), the last checksum and the end offset of an etcd log file."""
    with open(path, "rb") as file:
        while header := int.from_bytes(file.read(8), "little"):
            record = _parse_protobuf(file.read(header & (1 << 56) - 1))
            end_offset = file.seek(header >> 56 & 7, os.SEEK_CUR)
            if record[1] == WAL_ENTRY_TYPE:
                entry = _parse_protobuf(record[3])
    return (entry[2], entry[3]), record[2], end_offset


def _append_wal_entry(path):
    (term, index), checksum, end_offset = _scan_wal(path)
    entry = b"\x10" + _encode_varint(term) + b"\x18" + _encode_varint(index + 1)
    checksum ^= 0xFFFFFFFF
    for byte in entry:  # CRC-32C
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    record = bytes([8, WAL_ENTRY_TYPE, 16]) + _encode_varint(checksum ^ 0xFFFFFFFF)
    record += bytes([26, len(entry)]) + entry
    padding_size = -len(record) % 8
    header = len(record) | ((128 | padding_size) << 56 if padding_size else 0)
    with open(path, "r+b") as file:
        file.seek(end_offset)
        file.write(header.to_bytes(8, "little") + record + bytes(padding_size))
