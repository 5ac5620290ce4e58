"""The checkers of the fault tests must reject records that break a promise."""

from dataclasses import replace
from types import SimpleNamespace

import pytest
from support.fault_scenario import describe_small_job
from support.history import Operation, check_history, train_reference
from support.progress_trace import (
    check_single_owners,
    count_repeated_sub_epochs,
    count_unreplicated_sub_epochs,
)


def create_event(pid, generation, previous_step, finished_step, is_owner=True, standbys=()):
    return {
        "time": 0,
        "worker": pid,
        "pid": pid,
        "run": [1, 1],
        "generation": generation,
        "segment": 0,
        "is_owner": is_owner,
        "standbys": standbys,
        "rotates": True,
        "pass": 2,
        "previous_steps": [previous_step],
        "finished_steps": [finished_step],
        "computed_steps": [finished_step],
    }


@pytest.mark.parametrize("repeated_count", [0, 1, 3])
def test_repeated_sub_epochs_are_counted(repeated_count):
    events = [create_event(1, 1, 0, 5), create_event(2, 2, 5 - repeated_count, 8)]
    assert count_repeated_sub_epochs(events, 8) == repeated_count


def test_repeats_of_one_owner_add_up_over_generations():
    events = [create_event(1, 1, 0, 5), create_event(2, 2, 3, 4), create_event(2, 3, 4, 8)]
    assert count_repeated_sub_epochs(events, 8) == 2


def test_repeats_of_successive_owners_are_counted_separately():
    events = [create_event(1, 1, 0, 5), create_event(2, 2, 4, 5), create_event(3, 3, 4, 8)]
    assert count_repeated_sub_epochs(events, 8) == 1


def test_sub_epochs_trained_as_a_standby_are_not_repeats():
    events = [create_event(1, 1, 0, 7), create_event(2, 2, 2, 2), create_event(2, 2, 6, 8)]
    assert count_repeated_sub_epochs(events, 8) == 1


def test_sub_epochs_that_a_standby_catches_up_before_its_promotion_are_repeats():
    events = [
        create_event(2, 1, 0, 2, is_owner=False),
        create_event(1, 1, 0, 5, standbys=[2]),
        create_event(2, 1, 2, 5, is_owner=False),
        create_event(2, 2, 5, 8),
    ]
    assert count_repeated_sub_epochs(events, 8) == 3
    assert count_repeated_sub_epochs(events[:3], 8) == 0
    assert count_unreplicated_sub_epochs(events[:3]) == 3


def test_two_owners_in_one_generation_are_rejected():
    with pytest.raises(AssertionError, match="two owners"):
        check_single_owners([create_event(1, 1, 0, 1), create_event(2, 1, 0, 1)])


def test_broken_histories_are_rejected():
    requests = {f"request-{number}": describe_small_job(number) for number in (1, 2)}
    references = [train_reference(job) for job in requests.values()]
    jobs = [
        {
            "job_id": f"job-{number}",
            "request_id": f"request-{number}",
            "state": "committed",
            "version": number,
            "digest": reference.digest,
        }
        for number, reference in enumerate(references, start=1)
    ]
    versions = [{"version": job["version"], "digest": job["digest"]} for job in jobs]
    submit = Operation("submit", 0, 1, 0, jobs[1], "request-2")
    export = Operation("export", 2, 3, 0, {"version": 2}, exported_files=references[1].files)

    def check(operations, jobs=jobs, versions=versions):
        check_history(SimpleNamespace(requests=requests, operations=operations), jobs, versions)

    check([submit, export])
    with pytest.raises(AssertionError, match="P1: lost"):
        check([submit], jobs[:1], versions[:1])
    with pytest.raises(AssertionError, match="two jobs"):
        check([], [*jobs, jobs[0] | {"job_id": "job-3"}])
    with pytest.raises(AssertionError, match="reused"):
        check([], [jobs[0], jobs[1] | {"version": 1}])
    with pytest.raises(AssertionError, match="version 2 is hidden"):
        check([submit, Operation("versions", 2, 3, 0, versions[:1])])
    with pytest.raises(AssertionError, match="P2, P6"):
        check([replace(export, exported_files=references[0].files)])
    with pytest.raises(AssertionError, match="left files"):
        check([replace(export, exit_code=3)])
