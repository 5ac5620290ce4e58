"""Workers that get SIGTERM or are replaced. Copies are counted in the data directories."""

import collections
import json
import shutil
import signal

import pytest
from support.local_cluster import has_exited, wait_until

JOB = ("synthetic:ratings=200000,ratings_per_user=10", "--model", "m", "--grid-size", 24)


def start_nodes(start_cluster, worker_count):
    return start_cluster(worker_count, "--meta-nodes", 1)


def list_blobs(cluster, name):
    return {path.stem for path in (cluster.get_data_directory(name) / "blobs").glob("*.blob")}


def commit_version(cluster):
    """Returns the version's digest and the digests of its shards."""
    digest = cluster.run_json("submit", *JOB, "--epochs", 2, "--wait")["digest"]
    manifest = json.loads(cluster.request("meta-0", "/v1/models/m/versions/latest")[1])
    return digest, [shard["digest"] for shard in manifest["shards"]]


def count_fewest_copies(cluster, shards, names):
    counts = collections.Counter(blob for name in names for blob in list_blobs(cluster, name))
    return min(counts[shard] for shard in shards)


def list_holders(cluster, shard):
    return [name for name in cluster.list_nodes() if shard in list_blobs(cluster, name)]


def send_notice(cluster, names):
    processes = [cluster.get_process(name) for name in names]
    for process in processes:
        process.terminate()
    return processes


def wait_for_exit(processes):
    wait_until(lambda: all(map(has_exited, processes)), "the workers to exit", interval=0.005)


def preempt(cluster, names):
    wait_for_exit(send_notice(cluster, names))
    for name in names:
        shutil.rmtree(cluster.get_data_directory(name))


def start_blocked_handover(start_cluster, **settings):
    """Returns the cluster and the process of a worker whose leader is paused."""
    cluster = start_nodes(start_cluster, 1)
    cluster.stop()
    cluster.update_config("worker-0", **settings)
    cluster.start()
    cluster.pause("meta-0")
    [process] = send_notice(cluster, ["worker-0"])
    wait_until(lambda: "handing over" in cluster.read_log("worker-0"), "the notice")
    return cluster, process


def test_half_of_the_workers_hand_over_a_version(start_cluster, tmp_path):
    cluster = start_nodes(start_cluster, 6)
    digest, shards = commit_version(cluster)
    leaving = list_holders(cluster, shards[0])[:3]
    preempt(cluster, leaving)
    staying = set(cluster.list_nodes("worker")) - set(leaving)
    assert count_fewest_copies(cluster, shards, staying) == 3
    assert cluster.run_json("model", "export", "m", "--output", tmp_path / "m")["digest"] == digest


def test_two_crashes_after_a_planned_exit_lose_no_version(start_cluster, tmp_path):
    cluster = start_nodes(start_cluster, 6)
    digest, shards = commit_version(cluster)
    leaving, *crashing = list_holders(cluster, shards[0])[:3]
    preempt(cluster, [leaving])
    cluster.kill(*crashing, wipe=True)
    assert cluster.run_json("model", "export", "m", "--output", tmp_path / "m")["digest"] == digest


def test_meta_nodes_receive_the_versions_of_the_last_workers(start_cluster, tmp_path):
    cluster = start_nodes(start_cluster, 3)
    digest, _ = commit_version(cluster)
    preempt(cluster, cluster.list_nodes("worker"))
    assert cluster.run_json("model", "export", "m", "--output", tmp_path / "m")["digest"] == digest


def test_a_job_continues_when_every_replica_of_a_segment_gets_a_notice(start_cluster):
    cluster = start_nodes(start_cluster, 6)
    job_id = cluster.run_json("submit", *JOB, "--epochs", 10000, "--early-stopping", 0)["job_id"]

    def get_status():
        return json.loads(cluster.request("meta-0", f"/v1/jobs/{job_id}")[1])

    wait_until(lambda: get_status()["epochs_committed"], "an epoch")
    preempt(cluster, cluster.list_workers()[:3])
    epoch_count = get_status()["epochs_committed"]
    wait_until(lambda: get_status()["epochs_committed"] > epoch_count + 2, "further epochs")
    status = get_status()
    assert status["attempt"] == 1
    assert status["max_sub_epochs_repeated"] <= 1


def test_a_worker_returns_to_service_after_a_notice(start_cluster):
    cluster = start_nodes(start_cluster, 4)
    name = "worker-0"
    wait_for_exit(send_notice(cluster, [name]))
    cluster.restart_node(name)
    wait_until(lambda: cluster.request(name, "/health/ready")[0] == 200, "readiness")
    node = next(node for node in cluster.get_status()["nodes"] if node["name"] == name)
    assert (node["state"], node["is_draining"]) == ("live", False)


def test_a_worker_exits_if_no_node_can_receive_its_data(start_cluster):
    cluster = start_nodes(start_cluster, 1)
    commit_version(cluster)  # The meta node has the only other copy.
    wait_for_exit(send_notice(cluster, ["worker-0"]))
    cluster.restart_node("worker-0")
    wait_until(lambda: cluster.request("worker-0", "/health/ready")[0] == 200, "readiness")
    cluster.kill("meta-0")
    wait_for_exit(send_notice(cluster, ["worker-0"]))
    assert "there is no coordinator" in cluster.read_log("worker-0")


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_a_second_signal_ends_the_handover(start_cluster, number):
    cluster, process = start_blocked_handover(start_cluster)
    process.send_signal(number)
    wait_for_exit([process])
    assert "exiting" not in cluster.read_log("worker-0")


def test_the_grace_period_ends_the_handover(start_cluster):
    cluster, process = start_blocked_handover(start_cluster, shutdown_grace_seconds=2)
    wait_for_exit([process])
    assert "shutdown_grace_seconds has passed" in cluster.read_log("worker-0")


def test_the_default_of_release_0_6_0_sets_no_timeout(start_cluster):
    cluster, process = start_blocked_handover(
        start_cluster, format_version=2, shutdown_grace_seconds=25
    )
    assert "handing over data without a timeout" in cluster.read_log("worker-0")
    cluster.resume("meta-0")
    wait_for_exit([process])
    assert "nothing remains" in cluster.read_log("worker-0")


def test_cluster_stop_hands_nothing_over(start_cluster):
    cluster = start_nodes(start_cluster, 3)
    commit_version(cluster)
    cluster.stop()
    assert not list_blobs(cluster, "meta-0")


def test_a_replacement_is_ready_once_its_predecessors_shards_have_three_copies(start_cluster):
    cluster = start_nodes(start_cluster, 4)
    _, shards = commit_version(cluster)
    names = cluster.list_nodes("worker")
    for name in names:
        cluster.kill(name, wipe=True)
        cluster.restart_node(name)
        wait_until(lambda name=name: cluster.request(name, "/health/ready")[0] == 200, "readiness")
        assert count_fewest_copies(cluster, shards, cluster.list_nodes()) >= 3


def test_a_lost_version_does_not_keep_workers_from_becoming_ready(start_cluster):
    cluster = start_nodes(start_cluster, 3)
    commit_version(cluster)
    names = cluster.list_nodes("worker")
    cluster.kill(*names, wipe=True)
    for name in names:
        cluster.restart_node(name)
        wait_until(lambda name=name: cluster.request(name, "/health/ready")[0] == 200, "readiness")
    assert cluster.get_status()["under_replicated"] > 0
