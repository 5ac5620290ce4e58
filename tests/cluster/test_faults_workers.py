"""Workers crash, pause, join and lose their disks while clients submit and read."""

import itertools
import operator
import re
import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.fault_scenario import describe_job
from support.local_cluster import run_dsgd_json, wait_until

LONG_JOB = describe_job(300)


def count_slot_moves(cluster, job_id):
    logs = "".join(map(cluster.read_log, cluster.list_nodes("meta")))
    return len(re.findall(f"{job_id}: \\S+ takes over ingest slot", logs))


def wait_for_repair(scenario, job_id):
    scenario.wait_for_progress(job_id)
    wait_until(lambda: scenario.cluster.get_status()["under_replicated"] == 0, "the repair")
    assert scenario.count_replicas(job_id) >= 3


def wait_for_segments(scenario, job_id, name):
    def has_segments(status):
        return any(worker["name"] == name and worker["segments"] for worker in status["workers"])

    scenario.wait_for_status(job_id, has_segments)


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_two_adjacent_workers_die_with_their_disks(start_scenario, objective):
    scenario = start_scenario()
    job_id = scenario.start_training(describe_job(objective=objective))
    victims = scenario.cluster.list_workers()[1:3]
    scenario.cluster.kill(*victims, wipe=True)
    scenario.check_promises(job_id)
    assert scenario.list_owners(job_id).isdisjoint(victims)


def test_a_lagging_standby_is_promoted(start_scenario):
    """Its pause is too short for an eviction, and it can catch up before the promotion."""
    scenario = start_scenario()
    job_id = scenario.start_training(describe_job(30))
    scenario.cluster.pause("worker-1")
    time.sleep(0.2)
    scenario.cluster.kill("worker-2", "worker-3")
    scenario.cluster.resume("worker-1")
    assert scenario.wait_for_job(job_id)["max_sub_epochs_repeated"] <= 1
    scenario.check_promises(job_id)


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_two_of_three_workers_die(start_scenario, objective):
    scenario = start_scenario(3)
    job_id = scenario.start_training(describe_job(objective=objective))
    scenario.cluster.kill("worker-0", "worker-2", wipe=True)
    scenario.check_promises(job_id)
    assert scenario.list_owners(job_id) == {"worker-1"}


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_paused_owner_wakes_after_its_replacement_started(start_scenario, objective):
    scenario = start_scenario()
    job_id = scenario.start_training(describe_job(objective=objective))
    scenario.cluster.pause("worker-2")
    scenario.wait_for_progress(job_id)
    resume_time = time.time()
    scenario.cluster.resume("worker-2")
    scenario.check_promises(job_id)
    owner_events = [event for event in scenario.trace.list_events(job_id) if event["is_owner"]]
    assert len({event["worker"] for event in owner_events if event["segment"] == 2}) > 1
    generation = max(event["generation"] for event in owner_events if event["time"] < resume_time)
    stale_block_counts = Counter()
    for event in owner_events:
        if event["time"] > resume_time and event["generation"] < generation and event["rotates"]:
            counts = map(operator.sub, event["finished_steps"], event["previous_steps"])
            for index, count in enumerate(counts):
                stale_block_counts[event["worker"], event["segment"], index] += count
    assert all(count <= 2 for key, count in stale_block_counts.items() if key[0] == "worker-2")


def test_paused_owner_wakes_during_the_next_job(start_scenario):
    scenario = start_scenario()
    first_job_id = scenario.start_training(describe_job(40))
    scenario.cluster.pause("worker-2")
    job_id = scenario.start_training(describe_job(seed=1))
    scenario.cluster.resume("worker-2")
    scenario.check_promises(job_id)
    assert "worker-2" not in scenario.list_owners(first_job_id)


@pytest.mark.parametrize(
    ("second_victim", "objective"),
    [
        ("worker-0", "ratings"),
        ("worker-2", "ratings"),
        ("worker-4", "ratings"),
        ("worker-2", "plays"),
    ],
)
def test_second_failure_during_repair(start_scenario, second_victim, objective):
    """The second node to fail is the new standby, the promoted owner or a source of parcels."""
    scenario = start_scenario()
    job_id = scenario.start_training(describe_job(objective=objective))
    generation = scenario.get_job(job_id)["generation"]
    scenario.cluster.kill("worker-3", wipe=True)
    scenario.wait_for_status(job_id, lambda status: status["generation"] > generation)
    scenario.cluster.kill(second_victim, wipe=True)
    scenario.check_promises(job_id)
    assert scenario.list_owners(job_id).isdisjoint({"worker-3", second_victim})


def test_repair_restores_the_tolerance_of_two_failures(start_scenario):
    scenario = start_scenario()
    job_id = scenario.start_training(LONG_JOB)
    scenario.cluster.kill("worker-2", "worker-3", wipe=True)
    wait_for_repair(scenario, job_id)
    scenario.cluster.kill("worker-0", "worker-1", wipe=True)
    scenario.check_promises(job_id)
    assert scenario.list_owners(job_id) == {"worker-4", "worker-5"}


def test_workers_die_during_ingest(start_scenario):
    scenario = start_scenario()
    job_id = scenario.submit_behind_another_job(describe_job(2, rating_count=6_000_000))
    scenario.wait_for_status(job_id, lambda status: status["state"] != "queued")
    scenario.cluster.kill("worker-0", "worker-1", wipe=True)
    assert scenario.check_promises(job_id)["attempt"] == 1
    assert count_slot_moves(scenario.cluster, job_id) >= 2


def test_a_job_finishes_while_one_worker_after_another_crashes(start_cluster, tmp_path):
    """Each worker is killed a second after the previous one has returned."""
    cluster = start_cluster(6, "--threads", 1)
    job = describe_job(2, rating_count=20_000_000)
    job_id = cluster.run_json("submit", *job, "--model", "crashing")["job_id"]
    for name in itertools.islice(itertools.cycle(cluster.list_nodes("worker")), 200):
        cluster.kill(name)
        cluster.restart_node(name)
        time.sleep(1)
        status = cluster.run_json("job", "status", job_id)
        if status["state"] in ("committed", "failed"):
            break
    assert status["digest"] == run_dsgd_json("train", *job, "--output", tmp_path / "m")["digest"]
    assert count_slot_moves(cluster, job_id) > 0


@pytest.mark.parametrize("state", ["committing", "committed"])
def test_workers_die_around_the_commit(start_scenario, sync_gate, state):
    scenario = start_scenario()
    job_id = scenario.submit_behind_another_job(describe_job(30))
    with scenario.hold_state(job_id, state, sync_gate):
        scenario.cluster.kill("worker-0", "worker-1", wipe=True)
    scenario.check_promises(job_id)


@pytest.mark.parametrize("state", ["training", "committing"])
def test_all_replicas_of_a_segment_pause(start_scenario, sync_gate, state):
    scenario = start_scenario()
    cluster = scenario.cluster
    job_id = scenario.submit_behind_another_job(describe_job())
    with scenario.hold_state(job_id, state, sync_gate):
        # On a loaded machine a worker may have been replaced, so the status names the replicas.
        status = scenario.wait_for_status(job_id, lambda status: status["epochs_committed"] > 0)
        victims = [worker["name"] for worker in status["workers"] if 2 in worker["segments"]]
        cluster.pause(*victims)
    status = scenario.wait_for_status(job_id, lambda status: "waiting_reason" in status)
    assert any(name in status["waiting_reason"] for name in victims)
    time.sleep(12)  # The wait for replicas whose processes have ended is 10 s.
    assert scenario.get_job(job_id)["state"] == state
    cluster.resume(*victims)
    assert scenario.check_promises(job_id)["attempt"] == 1


def test_holders_die_during_an_export(start_scenario):
    scenario = start_scenario()
    job_id = scenario.submit(describe_job(5))
    scenario.wait_for_job(job_id)
    scenario.cluster.pause("worker-0", "worker-1")  # So that the export is still running below.
    with ThreadPoolExecutor() as pool:
        export = pool.submit(scenario.history.export_model, "--threads", 1)
        wait_until(lambda: export.done() or scenario.get_node("worker-0")["state"] == "dead")
        scenario.cluster.kill("worker-0", "worker-1", wipe=True)
    assert export.result().exit_code == 0
    scenario.check_promises(job_id)


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_workers_join_return_and_drain_during_a_job(start_scenario, objective):
    scenario = start_scenario(4)
    cluster = scenario.cluster
    job_id = scenario.start_training(describe_job(500, objective))
    cluster.kill("worker-1", wipe=True)
    cluster.restart_node("worker-1")
    wait_for_segments(scenario, job_id, "worker-1")
    cluster.worker_count += 1
    scenario.start_nodes()
    cluster.run("cluster", "drain", "worker-2")
    wait_for_segments(scenario, job_id, "worker-4")
    scenario.wait_for_node_state("worker-2", "drained")
    cluster.kill("worker-2", wipe=True)
    scenario.check_promises(job_id)
    assert "worker-2" not in scenario.list_owners(job_id)


@pytest.mark.parametrize(("replica_count", "victim_count"), [(1, 1), (3, 3)])
def test_losing_every_replica_resumes_from_a_checkpoint(
    start_scenario, replica_count, victim_count
):
    scenario = start_scenario()
    options = ("--replicas", replica_count, "--checkpoint-interval", 0.2)
    job_id = scenario.start_training(LONG_JOB, *options)
    scenario.wait_for_status(job_id, lambda status: status["checkpoint_epoch"] > 0)
    victims = scenario.cluster.list_workers()[:victim_count]
    scenario.cluster.kill(*victims)
    scenario.start_nodes()
    assert scenario.check_promises(job_id, restarted=True)["max_sub_epochs_repeated"] > 0


def test_full_disk_takes_a_worker_out_of_service(start_scenario):
    scenario = start_scenario()
    job_id = scenario.start_training(LONG_JOB, "--checkpoint-interval", 0.2)
    process = scenario.cluster.get_process("worker-2")
    limits = process.rlimit(resource.RLIMIT_FSIZE)
    process.rlimit(resource.RLIMIT_FSIZE, (1, limits[1]))
    scenario.wait_for_node_state("worker-2", "faulty")
    assert "File too large" in scenario.get_node("worker-2")["fault"]
    scenario.check_promises(job_id, untraced_worker="worker-2")
    assert "worker-2" not in scenario.list_owners(job_id)
    process.rlimit(resource.RLIMIT_FSIZE, limits)
    scenario.wait_for_node_state("worker-2", "live")


def test_flipped_bytes_on_disks_and_on_a_link(start_scenario):
    scenario = start_scenario(4, use_proxies=True)
    job_id = scenario.start_training()
    flip = scenario.cluster.proxy.flip_byte("worker-1", "worker-2")
    wait_until(flip.is_set, "the flip")
    scenario.wait_for_job(job_id)
    for name in ("worker-0", "worker-1"):
        for path in (scenario.cluster.get_data_directory(name) / "blobs").glob("*.blob"):
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
    scenario.check_promises(job_id)


def test_only_a_dead_worker_can_be_removed(start_cluster):
    cluster = start_cluster(3)
    for name in ("worker-0", "meta-0", "worker-9"):
        cluster.run("cluster", "remove", name, expected_exit_code=1)
    cluster.kill("worker-0")
    wait_until(lambda: cluster.get_status()["nodes"][-1]["state"] == "dead", "the failure")
    cluster.run("cluster", "remove", "worker-0")
    assert cluster.list_workers() == ["worker-1", "worker-2"]
    cluster.kill(cluster.get_leader())
    assert sorted(cluster.list_workers()) == ["worker-1", "worker-2"]
    cluster.restart_node("worker-0")
    wait_until(lambda: "worker-0" in cluster.list_workers(), "the return")


def test_passes_move_no_ratings(start_cluster):
    """P7: with few rows and many ratings, an epoch sends less than one byte per rating."""
    matrix = "synthetic:ratings=2000000,ratings_per_user=300,ratings_per_item=1500"
    options = ("--rank", 8, "--grid-size", 4, "--epochs", 10, "--model", "m", "--wait")
    status = start_cluster(4).run_json("submit", matrix, *options)
    assert 0 < status["training_bytes_sent"] / status["epochs_committed"] < status["rating_count"]
