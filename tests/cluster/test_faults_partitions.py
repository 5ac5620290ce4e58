"""Links between nodes fail while clients, which reach every node, submit and read."""

import pytest
from support.fault_scenario import describe_job
from support.history import MODEL


@pytest.mark.parametrize("one_way", [False, True])
def test_minority_with_the_leader_pauses(start_scenario, one_way):
    scenario = start_scenario(5, use_proxies=True)
    cluster = scenario.cluster
    leader = cluster.get_leader()
    meta_nodes = [leader, next(name for name in cluster.list_nodes("meta") if name != leader)]
    workers = ["worker-1", "worker-2"]
    job_id = scenario.start_training()
    cluster.partition(meta_nodes + workers, one_way=one_way)
    last_pass = scenario.trace.get_newest_pass(job_id) + 1

    # P5. The request may take effect after a 503, but only through the majority.
    scenario.history.requests["minority"] = ("synthetic:ratings=1000",)
    request = {
        "model": MODEL,
        "quality_gate": {"max_shrinkage": 1},
        "request_id": "minority",
        "input": {"inputs": ["synthetic:ratings=1000"]},
    }
    for name in meta_nodes:
        assert cluster.request(name, "/v1/jobs", request)[0] == 503
    scenario.wait_for_job(job_id)
    for name in meta_nodes:
        assert cluster.request(name, f"/v1/models/{MODEL}/versions")[0] == 503
    events = scenario.trace.list_events(job_id)
    assert max(event["pass"] for event in events if event["worker"] in workers) <= last_pass

    cluster.heal()
    for name in meta_nodes + workers:
        scenario.wait_for_node_state(name, "live")
    scenario.check_promises(job_id)


@pytest.mark.parametrize("direction", ["outbound", "inbound"])
def test_worker_is_cut_off_in_one_direction(start_scenario, direction):
    scenario = start_scenario(5, use_proxies=True)
    cluster = scenario.cluster
    sides = [["worker-2"], [name for name in cluster.list_nodes() if name != "worker-2"]]
    job_id = scenario.start_training()
    cluster.partition(*(sides if direction == "outbound" else sides[::-1]), one_way=True)
    scenario.wait_for_progress(job_id)
    assert scenario.get_node("worker-2")["state"] == "dead"
    cluster.heal(reset_connections=direction == "inbound")
    scenario.wait_for_node_state("worker-2", "live")
    scenario.check_promises(job_id)


@pytest.mark.parametrize(
    ("one_way", "objective"), [(False, "ratings"), (True, "ratings"), (True, "plays")]
)
def test_link_between_two_workers_stays_broken(start_scenario, one_way, objective):
    scenario = start_scenario(5, use_proxies=True)
    job_id = scenario.start_training(describe_job(objective=objective))
    scenario.cluster.partition(["worker-1"], ["worker-2"], one_way=one_way)
    scenario.check_promises(job_id)


def test_link_between_the_leader_and_a_worker_stays_broken(start_scenario):
    scenario = start_scenario(5, use_proxies=True)
    leader = scenario.cluster.get_leader()
    job_id = scenario.start_training()
    scenario.cluster.partition([leader], ["worker-2"])
    scenario.check_promises(job_id)


def test_leader_reaches_etcd_but_no_worker(start_scenario):
    scenario = start_scenario(5, use_proxies=True)
    cluster = scenario.cluster
    leader = cluster.get_leader()
    job_id = scenario.start_training(describe_job(objective="plays"))
    cluster.partition([leader], cluster.list_nodes("worker"))
    scenario.check_promises(job_id)
    assert cluster.get_leader() != leader
