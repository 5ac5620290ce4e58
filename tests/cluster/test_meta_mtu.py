"""A meta node's etcd links deliver small packets, such as heartbeats, and lose large ones."""

import contextlib
import os
import socket
import struct
import time
from functools import partial

import pytest
from support.local_cluster import wait_until
from support.meta_recovery import META_NODES, RecoveryCluster
from support.partition_proxy import PartitionProxy

# The job's record holds its inputs, so its first commit is a large packet.
LARGE_REQUEST_INPUT = "synthetic:ratings=20000,seed=" + "0" * 2048


def find_socket_inode(source_port, destination_port):
    """Uses sock_diag(7), since reading /proc/net/tcp would block the proxy for too long."""
    sock_diag_protocol, sock_diag_by_family, no_cookie = 4, 20, b"\xff" * 8
    host = socket.inet_aton("127.0.0.1")
    request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH16s16s4x8s", source_port, destination_port, host, host, no_cookie)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, sock_diag_protocol) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), sock_diag_by_family, 1) + request)
        reply = netlink.recv(4096)
    is_found = struct.unpack_from("=H", reply, 4)[0] == sock_diag_by_family
    return struct.unpack_from("=I", reply, 84)[0] if is_found else None


def list_open_files(pid):
    for descriptor in os.listdir(f"/proc/{pid}/fd"):
        with contextlib.suppress(FileNotFoundError):
            yield os.readlink(f"/proc/{pid}/fd/{descriptor}")


class MtuLink:
    def __init__(self, is_chunk_lost):
        self.is_chunk_lost = is_chunk_lost

    def schedule_chunk(self, byte_count):
        now = time.monotonic()
        return now, now + (3600 if self.is_chunk_lost(byte_count) else 0)


class EtcdProxy(PartitionProxy):
    """All nodes share a member's address, so a connection's source is identified by its port."""

    def __init__(self):
        super().__init__()
        self.faulty_node = None
        self.destination_ports = {}

    def drop_large_packets(self, cluster, name, is_outgoing, mtu=1000):
        """The default `mtu` is below the size of the first TLS records that etcd writes."""
        self.mtu = mtu
        process = cluster.get_process(name)
        self.faulty_pids = [process.pid, process.children()[0].pid]
        self.is_outgoing = is_outgoing
        self.faulty_node = name

    def _is_chunk_lost(self, port, target, is_response, byte_count):
        if self.faulty_node is None or byte_count <= self.mtu:
            return False
        link = f"socket:[{find_socket_inode(port, self.destination_ports[port, target])}]"
        is_source_faulty = any(link in list_open_files(pid) for pid in self.faulty_pids)
        is_target_faulty = target == self.faulty_node
        is_sender_faulty = is_target_faulty if is_response else is_source_faulty
        return is_source_faulty != is_target_faulty and is_sender_faulty == self.is_outgoing

    async def _serve(self, reader, writer, target_address, source, target):
        port = writer.get_extra_info("peername")[1]
        self.destination_ports[port, target] = writer.get_extra_info("sockname")[1]
        self._shapes[port, target] = MtuLink(partial(self._is_chunk_lost, port, target, False))
        self._shapes[target, port] = MtuLink(partial(self._is_chunk_lost, port, target, True))
        self._open_links[port, target].set()
        self._open_links[target, port].set()
        await super()._serve(reader, writer, target_address, port, target)


@pytest.fixture
def proxy():
    with contextlib.closing(EtcdProxy()) as proxy:
        yield proxy


@pytest.fixture
def cluster(tmp_path, proxy):
    with contextlib.closing(RecoveryCluster(tmp_path / "cluster")) as cluster:
        cluster.configure()
        (cluster.directory / "logs").mkdir(exist_ok=True)
        meta_nodes = cluster.read_config("meta-0")["meta_nodes"]
        for name, node in zip(META_NODES, meta_nodes, strict=True):
            etcd_options = []
            for kind in ("client", "peer"):
                address = f"127.0.0.1:{node[f'etcd_{kind}_port']}"
                etcd_options.append(f"--listen-{kind}-urls=https://{address}")
                node[f"etcd_{kind}_port"] = int(proxy.add_route("", name, address).split(":")[1])
            cluster.make_etcd_options(" ".join(etcd_options))[1].rename(tmp_path / name)
        for name in META_NODES:
            cluster.update_config(name, meta_nodes=meta_nodes)
            cluster.start_nodes(name, options=["--etcd-binary", tmp_path / name])
        cluster.start_nodes(*cluster.list_nodes("worker"))
        cluster.create_catalog()
        cluster.wait_until_live(*cluster.list_nodes())
        yield cluster


def train_with_large_request(cluster):
    options = ["--model", "m", "--rank", 4, "--epochs", 1, "--wait", "--cluster-timeout", 60]
    cluster.run("submit", LARGE_REQUEST_INPUT, *options)


def test_a_raft_leader_that_cannot_send_entries_is_succeeded(cluster, proxy):
    faulty = wait_until(cluster.find_raft_leader)
    (etcd,) = cluster.get_process(faulty).children()
    proxy.drop_large_packets(cluster, faulty, is_outgoing=True)
    train_with_large_request(cluster)
    assert etcd.is_running()


def test_a_leader_that_cannot_send_commits_is_succeeded(cluster, proxy):
    def pause_member_of_leader():
        """Moves the heartbeats, and any raft leadership, to another member."""
        leader = cluster.get_leader()
        (etcd,) = cluster.get_process(leader).children()
        etcd.suspend()
        time.sleep(3 if leader == raft_leader else 0.5)
        etcd.resume()
        return leader

    while True:
        raft_leader = wait_until(cluster.find_raft_leader)
        faulty = pause_member_of_leader()
        if faulty != raft_leader:
            break
    proxy.drop_large_packets(cluster, faulty, is_outgoing=True, mtu=2047)
    train_with_large_request(cluster)
