"""Links deliver small packets, such as heartbeats, and lose large ones."""

import time

from support.partition_proxy import MIN_FLIPPED_CHUNK_BYTES, LinkShape

SMALL_JOB = ("submit", "synthetic:ratings=20000", "--model", "m", "--wait")


class SmallPacketLink(LinkShape):
    def schedule_chunk(self, byte_count):
        now = time.monotonic()
        return now, now + (3600 if byte_count >= MIN_FLIPPED_CHUNK_BYTES else 0)


def test_a_leader_whose_large_packets_are_lost_gives_way(start_cluster):
    cluster = start_cluster(3, use_proxies=True)
    workers = cluster.list_nodes("worker")
    leader = cluster.get_leader()
    cluster.proxy.shape_node(leader, workers, SmallPacketLink(), SmallPacketLink())
    cluster.run(*SMALL_JOB, "--deadline", 30)
    assert "resigns" in cluster.read_log(leader)
