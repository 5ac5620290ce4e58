"""Faults in the middle of an item epoch of plays, whose blocks are trained once."""

import math
from collections import Counter
from itertools import groupby
from operator import itemgetter

import pytest
from support.fault_scenario import describe_job
from support.local_cluster import wait_until
from support.visit_trace import count_blocks, count_lost_blocks, group_by_epoch, is_visit

GRID_SIZE = 18  # As in describe_job.
JOB = describe_job(60, "plays")
VISITS = ("--audit-fraction", 0.01)


def pause_in_item_epoch(scenario, job_id, name):
    """Pauses the worker while some columns of an item epoch have started and cannot finish."""

    def list_newest_events():
        """Reads only the worker's last epoch, since a longer check would outlast the epoch."""
        events = reversed(scenario.trace.list_visit_events(job_id))
        own_events = (event for event in events if event["worker"] == name)
        return next(
            (list(epoch) for _, epoch in groupby(own_events, itemgetter("run", "pass"))), []
        )

    def is_in_progress(events):
        final_count = sum(event["position"] == GRID_SIZE for event in events)
        # Its three segments have more home columns than that.
        return any(map(is_visit, events)) and final_count < 3 * events[0]["part_count"]

    def try_pause():
        if not is_in_progress(list_newest_events()):
            return False
        scenario.cluster.pause(name)
        if is_in_progress(list_newest_events()):
            return True
        scenario.cluster.resume(name)
        return False

    wait_until(try_pause, "an item epoch", 300, 0.001)
    return list_newest_events()[0]["pass"]


def list_generations(scenario, job_id, pass_index):
    events = scenario.trace.list_visit_events(job_id)
    return {event["generation"] for event in events if event["pass"] == pass_index}


def sum_lost_blocks(scenario, job_id):
    ledger = scenario.cluster.run_json("job", "ledger", job_id)
    return count_lost_blocks(scenario.trace.list_visit_events(job_id), ledger).total()


@pytest.mark.parametrize("second_victim", ["worker-2", "worker-4"])
def test_two_workers_die(start_scenario, second_victim):
    """The second is a replica of the first one's segments, or the next trainer of its columns."""
    scenario = start_scenario(7)
    job_id = scenario.start_training(JOB, *VISITS)
    pass_index = pause_in_item_epoch(scenario, job_id, "worker-1")
    scenario.cluster.kill("worker-1", second_victim, wipe=True)
    status = scenario.check_promises(job_id)
    assert len(list_generations(scenario, job_id, pass_index)) > 1
    # A part of a column can lose a fraction of a block, and the status rounds up.
    lost_sub_epochs = math.ceil(sum_lost_blocks(scenario, job_id) / GRID_SIZE)
    assert lost_sub_epochs <= status["max_sub_epochs_repeated"] <= 1


def test_a_paused_trainer_wakes_after_its_eviction(start_scenario):
    scenario = start_scenario()
    job_id = scenario.start_training(JOB, *VISITS)
    pass_index = pause_in_item_epoch(scenario, job_id, "worker-2")
    scenario.wait_for_pass(job_id, pass_index + 1)
    scenario.cluster.resume("worker-2")
    scenario.check_promises(job_id)
    assert len(list_generations(scenario, job_id, pass_index)) > 1


def test_the_leader_dies_with_a_trainer(start_scenario):
    scenario = start_scenario()
    job_id = scenario.start_training(JOB, *VISITS)
    leader = scenario.cluster.get_leader()
    pass_index = pause_in_item_epoch(scenario, job_id, "worker-3")
    scenario.cluster.kill(leader, "worker-3")
    scenario.check_promises(job_id)
    assert len(list_generations(scenario, job_id, pass_index)) > 1


def test_three_holders_of_the_same_columns_get_sigterm(start_scenario):
    scenario = start_scenario(9)
    job_id = scenario.start_training(JOB, *VISITS)
    pause_in_item_epoch(scenario, job_id, "worker-1")
    for name in ("worker-1", "worker-4", "worker-7"):
        scenario.cluster.get_process(name).terminate()
    scenario.cluster.resume("worker-1")
    scenario.check_promises(job_id)
    assert sum_lost_blocks(scenario, job_id) == 0


@pytest.mark.parametrize("fraction", [0, 1 - 1e-9])
def test_each_block_is_trained_once_and_audited_as_requested(start_scenario, fraction):
    scenario = start_scenario()
    job_id = scenario.submit(describe_job(4, "plays"), "--audit-fraction", fraction)
    scenario.check_promises(job_id)
    epochs = group_by_epoch(scenario.trace.list_visit_events(job_id))
    assert len(epochs) == 2
    for events in epochs.values():
        visits = list(filter(is_visit, events))
        assert sum(map(count_blocks, visits)) == GRID_SIZE**2
        workers = Counter(
            (visit["column"], visit["part"], position, visit["worker"])
            for visit in visits
            for position in range(visit["position"], visit["audit_end_position"])
        )
        assert len(workers) == (1 + round(fraction)) * GRID_SIZE**2 * visits[0]["part_count"]


@pytest.mark.parametrize(
    ("worker_count", "options", "has_visits"),
    [(5, (), False), (6, (), True), (6, ("--audit-fraction", 1), False)],
)
def test_visits_are_the_default_from_six_workers(start_scenario, worker_count, options, has_visits):
    scenario = start_scenario(worker_count)
    job_id = scenario.submit(describe_job(2, "plays"), *options)
    scenario.check_promises(job_id)
    part_counts = {event["part_count"] for event in scenario.trace.list_visit_events(job_id)}
    assert part_counts == ({2} if has_visits else set())
