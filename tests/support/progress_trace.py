"""Counts repeated sub-epochs in the workers' traces (journal/design/fault-tolerance-design.md)."""

import json
from collections import defaultdict
from itertools import groupby
from operator import itemgetter, sub


class ProgressTrace:
    def __init__(self, directory):
        self.directory = directory
        self._offsets = defaultdict(int)
        self._events = defaultdict(list)  # By job, in the order of each worker's file.
        self._visit_events = defaultdict(list)
        self._newest_passes = {}

    def list_events(self, job_id):
        self._read_new_events()
        return self._events[job_id]

    def list_visit_events(self, job_id):
        for event in self._read_lines("*.jsonl.visits"):
            self._visit_events[event["job_id"]].append(event)
        return self._visit_events[job_id]

    def get_newest_pass(self, job_id):
        """Returns the highest pass in which a block has finished, or -1."""
        self._read_new_events()
        return self._newest_passes.get(job_id, -1)

    def _read_new_events(self):
        for event in self._read_lines("*.jsonl"):
            job_id = event["job_id"]
            self._events[job_id].append(event)
            self._newest_passes[job_id] = max(self._newest_passes.get(job_id, 0), event["pass"])

    def _read_lines(self, pattern):
        for path in self.directory.glob(pattern):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                text = file.read()
            text = text[: text.rfind(b"\n") + 1]
            self._offsets[path] += len(text)
            for line in text.splitlines():
                yield json.loads(line) | {"worker": path.name.partition(".jsonl")[0]}


def list_first_passes(events):
    """Returns the first pass of each attempt that trained, oldest attempt first."""
    passes = defaultdict(set)
    for event in events:
        passes[tuple(event["run"])].add(event["pass"])
    return [min(passes[run]) for run in sorted(passes)]


def list_replica_holders(events, pass_index):
    """Returns, by segment, the workers that have computed blocks of the pass."""
    holders = defaultdict(set)
    for event in events:
        if event["pass"] == pass_index:
            holders[event["segment"]].add(event["worker"])
    return holders


def check_single_owners(events):
    """Asserts that no segment had two owners in one generation."""
    owners = {}
    for event in events:
        if event["is_owner"]:
            key = (*event["run"], event["generation"], event["segment"])
            assert owners.setdefault(key, event["pid"]) == event["pid"], f"two owners of {key}"


def list_standby_lags(events):
    """Yields each event of an owner, by time, with a dictionary that has for each of its standbys
    the most sub-epochs of one stripe that the owner had then finished and that standby had not.

    `events` must belong to one attempt, and their times to one clock.
    """
    newest_events = {}  # By worker and segment.

    def count_lag(event, standby):
        newest = newest_events.get((standby, event["segment"]), {"pass": -1})
        if not event["rotates"] or newest["pass"] > event["pass"]:
            return 0
        if newest["pass"] < event["pass"]:
            return max(event["finished_steps"])
        return max(0, *map(sub, event["finished_steps"], newest["computed_steps"]))

    for event in sorted(events, key=itemgetter("time")):
        newest_events[event["worker"], event["segment"]] = event
        if event["is_owner"]:
            yield event, {standby: count_lag(event, standby) for standby in event["standbys"]}


def count_unreplicated_sub_epochs(events):
    """Returns the most sub-epochs that a crash of an owner, at any time, would have repeated."""
    return max((lag for _, lags in list_standby_lags(events) for lag in lags.values()), default=0)


def count_repeated_sub_epochs(events, grid_size):
    """Returns the most sub-epochs of one stripe that a new owner trained after an earlier owner.

    A standby catches up before its promotion, so they are counted from the old owner's last block.
    """
    max_count = count_retrained_sub_epochs(events, grid_size)
    newest_lags = {}  # By segment.
    for event, lags in list_standby_lags(events):
        max_count = max(max_count, newest_lags.get(event["segment"], {}).get(event["worker"], 0))
        newest_lags[event["segment"]] = lags
    return max_count


def count_retrained_sub_epochs(events, grid_size):
    """Returns the most sub-epochs of one stripe that two workers trained while they were owners."""
    # For each stripe, the (generation, pid, start, end) of the sub-epochs that an owner trained. A
    # promoted standby's spans have gaps, which it trained before its promotion.
    spans = defaultdict(list)
    for event in filter(itemgetter("is_owner"), events):
        offset = event["pass"] * grid_size
        steps = zip(event["previous_steps"], event["finished_steps"], strict=True)
        for index, (start, end) in enumerate(steps):
            span = (event["generation"], event["pid"], offset + start, offset + end)
            # Outside the ring a block is finished once every replica has run it, each at its own
            # pace. So a new owner repeats only what it has run itself.
            replica = None if event["rotates"] else event["pid"]
            spans[event["segment"], index, replica].append(span)
    max_repeated_count = 0
    for stripe_spans in spans.values():
        finished_position = 0
        # An owner's repeats add up over its consecutive generations, since a repair starts several.
        for _, owner_spans in groupby(sorted(stripe_spans), key=itemgetter(1)):
            repeated_count = 0
            for _, _, start, end in owner_spans:
                repeated_count += max(0, min(finished_position, end) - start)
                finished_position = max(finished_position, end)
            max_repeated_count = max(max_repeated_count, repeated_count)
    return max_repeated_count
