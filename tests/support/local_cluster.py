"""Runs the dsgd CLI and local clusters of real processes, and injects faults into them."""

import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
import weakref
from pathlib import Path

import psutil
from support.partition_proxy import PartitionProxy

REPOSITORY = Path(__file__).resolve().parents[2]
DSGD_BINARY = Path(os.environ.get("DSGD_BINARY", REPOSITORY / "build/release/dsgd"))


def run_dsgd(*arguments, expected_exit_code=0, timeout=600, binary=DSGD_BINARY, **options):
    """Returns the CompletedProcess. `expected_exit_code=None` accepts any exit code."""
    command = [str(argument) for argument in (binary, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert expected_exit_code in (None, result.returncode), (
        f"{' '.join(command)} exited with {result.returncode}:\n{result.stderr[-4000:]}"
    )
    return result


def run_dsgd_json(*arguments, **options):
    """Runs a command with --json, and returns the value that it prints."""
    return json.loads(run_dsgd(*arguments, "--json", **options).stdout)


def wait_until(get_value, description="the condition", timeout=120, interval=0.05):
    """Returns the first true result of `get_value()`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout} s waiting for {description}"
        time.sleep(interval)
    return value


def build_preload_library(name, directory):
    """Compiles tests/support/NAME.cc, and returns the path for LD_PRELOAD."""
    library = directory / f"{name}.so"
    source = REPOSITORY / f"tests/support/{name}.cc"
    command = ["g++", "-std=c++20", "-shared", "-fPIC", source, "-ldl", "-o", library]
    subprocess.run(command, check=True)
    return str(library)


def has_exited(process):
    """Whether every thread of the psutil process has ended; it need not have been reaped."""
    try:
        is_zombie = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        return is_zombie or not process.is_running()
    except psutil.NoSuchProcess:
        return True


class LocalCluster:
    """A cluster in `directory`, whose nodes are meta-0, ... and worker-0, ...

    `start_options` are passed to `cluster start`. With `use_proxies`, peer traffic goes through
    TCP proxies, which enables `partition` and `heal`. Traffic between two of
    `unproxied_workers` bypasses them, since one proxy thread cannot serve all links of 40 workers.
    """

    def __init__(
        self, directory, worker_count, *start_options, use_proxies=False, unproxied_workers=()
    ):
        self.directory = Path(directory)
        self.cluster_file = self.directory / "cluster.json"
        self.worker_count = worker_count
        self.start_options = start_options
        self.proxy = PartitionProxy() if use_proxies else None
        self.unproxied_workers = set(unproxied_workers)
        self._is_routed = False
        self._paused_etcd_members = []

    def __enter__(self):
        try:
            if not self.cluster_file.exists():
                self.configure()  # The ports of a node that is down then stay reserved.
            self.start()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception):
        self.close()

    # Life cycle

    def start(self, *options):
        """Starts the nodes that are not running, and waits until the leader sees them all."""
        if self.proxy and not self._is_routed:
            self.configure(*options)
            self._route_through_proxies()
        arguments = ["--workers", self.worker_count, *self.start_options, *options]
        return self._run_in_directory("start", *arguments)

    def configure(self, *options):
        """Writes the configuration of `worker_count` workers, and starts nothing."""
        arguments = ["--workers", self.worker_count, *self.start_options, *options]
        self._run_in_directory("start", *arguments, "--configure-only")
        self._reserve_ports()

    def _reserve_ports(self):
        """Keeps concurrent tests from choosing the ports. The nodes can still listen on them."""
        ports = set()
        for config in map(self.read_config, self.list_nodes()):
            addresses = config["listen_address"], config["http_listen_address"]
            ports.update(int(address.rpartition(":")[2]) for address in addresses)
            for node in config["meta_nodes"]:
                ports.update((node["etcd_client_port"], node["etcd_peer_port"]))
        for port in ports:
            reservation = socket.socket()
            weakref.finalize(self, reservation.close)
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            with contextlib.suppress(OSError):  # A running node holds its port itself.
                reservation.bind(("127.0.0.1", port))

    def stop(self):
        return self._run_in_directory("stop")

    def close(self):
        if self.cluster_file.exists():
            self.stop()
        if self.proxy:
            self.proxy.close()

    def restart_node(self, name):
        return self._run_in_directory("restart-node", name)

    def _run_in_directory(self, command, *arguments):
        return run_dsgd_json("cluster", command, "--directory", self.directory, *arguments)

    # Clients

    def get_environment(self):
        return {**os.environ, "DSGD_CLUSTER": str(self.cluster_file)}

    def run(self, *arguments, **options):
        """As run_dsgd, against this cluster."""
        return run_dsgd(*arguments, env=self.get_environment(), **options)

    def run_json(self, *arguments, **options):
        return run_dsgd_json(*arguments, env=self.get_environment(), **options)

    def get_status(self):
        return self.run_json("cluster", "status")

    def get_leader(self):
        return next(node["name"] for node in self.get_status()["nodes"] if node["is_leader"])

    def list_workers(self):
        """Returns the names of the workers, in ring order."""
        return [node["name"] for node in self.get_status()["nodes"] if node["role"] == "worker"]

    def request(self, name, path, body=None, headers=None, timeout=60):
        """Returns (status, bytes) of an HTTPS request to one node; a `body` makes it a POST.

        `headers` replaces the default, which carries the token.
        """
        config = json.loads(self.cluster_file.read_text())
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(
                context=ssl.create_default_context(cadata=config["ca_pem"])
            ),
        )
        if headers is None:
            headers = {"Authorization": f"Bearer {config['token']}"}
        request = urllib.request.Request(
            f"https://{self.read_config(name)['http_address']}{path}",
            data=body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
            headers={"Content-Type": "application/json", **headers},
        )
        try:
            with opener.open(request, timeout=timeout) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    # Files and processes; these need no leader.

    def list_nodes(self, role=""):
        names = (path.name for path in (self.directory / "config").glob(f"{role}*"))
        return sorted(names, key=lambda name: (len(name), name))

    def get_data_directory(self, name):
        return self.directory / name

    def get_config_path(self, name):
        return self.directory / "config" / name / "node.json"

    def read_config(self, name):
        return json.loads(self.get_config_path(name).read_text())

    def update_config(self, name, **fields):
        """Takes effect when the node next starts."""
        self.get_config_path(name).write_text(json.dumps(self.read_config(name) | fields))

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_process(self, name):
        """Returns the node's psutil process, or None if it is not running."""
        with contextlib.suppress(FileNotFoundError, psutil.NoSuchProcess):
            pid = int((self.directory / "run" / f"{name}.pid").read_text().split()[0])
            process = psutil.Process(pid)
            if str(self.get_config_path(name).resolve()) in process.cmdline():
                return process
        return None

    # Faults

    def kill(self, *names, wipe=False):
        """Kills the nodes at once, with their etcd members, and with `wipe` deletes their data."""
        groups = self._signal(names, signal.SIGKILL)
        processes = _list_group_members(groups)
        wait_until(lambda: all(map(has_exited, processes)), f"{names} to exit", interval=0.005)
        for name in names if wipe else ():
            shutil.rmtree(self.get_data_directory(name))

    def pause(self, *names):
        """Pauses the nodes, with their etcd members."""
        self._signal(names, signal.SIGSTOP)

    def resume(self, *names):
        self._signal(names, signal.SIGCONT)

    def _signal(self, names, number):
        """Returns the process groups. Each node leads one, which includes its etcd member."""
        groups = [process.pid for name in names if (process := self.get_process(name))]
        for group in groups:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, number)
        return groups

    def partition(self, side, other_side=None, one_way=False):
        """Cuts the nodes of `side` off from `other_side`, by default from all other nodes.

        With `one_way`, only what `side` sends is held back. Partitions add up until `heal`. Clients
        still reach every node. Traffic between etcd members cannot be proxied, so if `side` is cut
        off from all other nodes, its etcd members are paused instead.
        """
        if other_side is None:
            other_side = [name for name in self.list_nodes() if name not in side]
            nodes = [process for name in side if (process := self.get_process(name))]
            self._paused_etcd_members += [child for node in nodes for child in node.children()]
            _send_signal(self._paused_etcd_members, signal.SIGSTOP)
        links = {(source, target) for source in side for target in other_side}
        self.proxy.block(links if one_way else links | {link[::-1] for link in links})

    def heal(self, reset_connections=False):
        """With `reset_connections`, the bytes held back are lost with their connections."""
        self.proxy.unblock_all(reset_connections)
        _send_signal(self._paused_etcd_members, signal.SIGCONT)
        self._paused_etcd_members = []

    def _route_through_proxies(self):
        addresses = {name: self.read_config(name)["address"] for name in self.list_nodes()}
        for source in addresses:
            dial_addresses = {
                address: self.proxy.add_route(source, target, address)
                for target, address in addresses.items()
                if target != source and not {source, target} <= self.unproxied_workers
            }
            meta_nodes = self.read_config(source)["meta_nodes"]
            for target in meta_nodes:
                if source.startswith("meta") and target["name"] != source:
                    etcd_address = f"127.0.0.1:{target['etcd_client_port']}"
                    proxy_address = self.proxy.add_route(source, target["name"], etcd_address)
                    target["etcd_client_port"] = int(proxy_address.split(":")[1])
            self.update_config(source, dial_addresses=dial_addresses, meta_nodes=meta_nodes)
        self._is_routed = True


def _list_group_members(groups):
    members = []
    for pid in psutil.pids():
        with contextlib.suppress(ProcessLookupError, psutil.NoSuchProcess):
            if os.getpgid(pid) in groups:
                members.append(psutil.Process(pid))
    return members


def _send_signal(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)
