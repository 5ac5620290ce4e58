"""Nodes crash while the core of a core start is trained."""

import pytest

# It has more items than the head, and its core trains for over a second.
JOB = (
    *("synthetic:ratings=3000000,ratings_per_user=40,ratings_per_item=50,seed=1", "--rank", 64),
    *("--objective", "plays", "--grid-size", 18, "--initialization", "core"),
)


@pytest.mark.parametrize("second_victim", ["standby", "leader"])
def test_holder_of_the_core_dies_with_another_node(start_scenario, second_victim):
    scenario = start_scenario()
    leader = scenario.cluster.get_leader()
    job_id = scenario.submit_behind_another_job(JOB)
    status = scenario.wait_for_status(job_id, lambda status: status["epochs_planned"] > 0)
    assert status["initialization_passes_committed"] == 0
    # The last segment has the core.
    victims = ["worker-5", "worker-4" if second_victim == "standby" else leader]
    scenario.cluster.kill(*victims, wipe=True)
    status = scenario.check_promises(job_id)
    assert status["attempt"] == 1
    assert status["dataset"]["head_item_count"] < status["dataset"]["item_count"]
    core_pass, _ = scenario.cluster.run_json("job", "ledger", job_id)["initialization"]
    assert core_pass["stripes"][-1]["owner"] in {"worker-3", "worker-4"} - set(victims)
    assert scenario.cluster.run("job", "ledger", job_id).stdout.startswith("initialization\n")
