"""Nodes crash while the core of a core start is trained."""

import pytest

# It has more items than the head. Its core can train in less than the failure timeout.
JOB = (
    *("synthetic:ratings=3000000,ratings_per_user=40,ratings_per_item=50,seed=1", "--rank", 64),
    *("--objective", "plays", "--grid-size", 18, "--initialization", "core"),
)


@pytest.mark.parametrize("may_end_early", [True, False])
@pytest.mark.parametrize("second_victim", ["standby", "leader"])
def test_holder_of_the_core_dies_with_another_node(start_scenario, second_victim, may_end_early):
    """With an audit fraction of 1, a pass waits for every replica until it is removed."""
    scenario = start_scenario()
    leader = scenario.cluster.get_leader()
    options = () if may_end_early else ("--audit-fraction", 1)
    job_id = scenario.submit_behind_another_job(JOB, *options)
    status = scenario.wait_for_status(job_id, lambda status: status["epochs_planned"] > 0)
    assert status["initialization_passes_committed"] == 0
    # The last segment has the core.
    victims = ["worker-5", "worker-4" if second_victim == "standby" else leader]
    scenario.cluster.kill(*victims, wipe=True)
    status = scenario.check_promises(job_id)
    assert status["attempt"] == 1
    assert status["dataset"]["head_item_count"] < status["dataset"]["item_count"]
    core_pass, _ = scenario.cluster.run_json("job", "ledger", job_id)["initialization"]
    core_trainers = {
        event["worker"]
        for event in scenario.trace.list_events(job_id)
        if (event["pass"], event["segment"]) == (0, 5)
        and event["computed_steps"][-1] == status["grid_size"]
    }
    survivors = {"worker-3", "worker-4"} - set(victims)
    assert core_trainers & survivors
    assert core_trainers.isdisjoint(victims)
    # A standby's result can end the pass before the failure of the owner is detected.
    expected_owners = survivors | {"worker-5"} if may_end_early else survivors
    assert core_pass["stripes"][-1]["owner"] in expected_owners
    assert scenario.cluster.run("job", "ledger", job_id).stdout.startswith("initialization\n")
