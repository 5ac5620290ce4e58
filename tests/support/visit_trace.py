"""Checks item epochs on the workers' traces of visits (journal/design/visits.md)."""

from collections import Counter, defaultdict
from operator import itemgetter

COPY_COUNT = 3


def group_by_epoch(events):
    """Returns the events of each attempt and pass, by time."""
    epochs = defaultdict(list)
    for event in sorted(events, key=itemgetter("time")):
        epochs[*event["run"], event["pass"]].append(event)
    return epochs


def is_visit(event):
    return "end_position" in event


def count_blocks(visit):
    return visit["end_position"] - visit["position"]


def check_single_trainers(events):
    """Asserts that each visit of a generation starts where the column's previous one ended."""
    for epoch in group_by_epoch(events).values():
        positions = {}
        for visit in filter(is_visit, epoch):
            key = visit["generation"], visit["column"]
            assert positions.get(key, visit["position"]) == visit["position"], f"P3: {visit}"
            positions[key] = visit["end_position"]


def count_unfinished_blocks(events):
    """Returns the most blocks that a worker had started in a generation, and whose results too few
    workers had stored. The times must belong to one clock.
    """
    max_count = 0
    for epoch in group_by_epoch(events).values():
        pids = defaultdict(set)
        for event in epoch:
            pids[event["generation"]].add(event["pid"])
        positions = defaultdict(dict)  # By column and process.
        visits = defaultdict(list)  # By generation and process.
        for event in epoch:
            copy_count = min(COPY_COUNT, len(pids[event["generation"]]))
            if not is_visit(event):
                positions[event["column"]][event["pid"]] = event["position"]
            elif copy_count > 1:
                key = event["generation"], event["pid"]
                visits[key] = [
                    visit
                    for visit in (*visits[key], event)
                    if sum(
                        end >= visit["end_position"] for end in positions[visit["column"]].values()
                    )
                    < copy_count
                ]
                max_count = max(max_count, sum(map(count_blocks, visits[key])))
    return max_count


def list_ledger_visits(epoch):
    """Yields (column, position, end position, worker, generation) for an epoch of `job ledger`."""
    for stripe in epoch["stripes"]:
        visits = stripe["visits"]
        position = 0
        for worker, generation, count in zip(
            visits["workers"], visits["generations"], visits["sub_epoch_counts"], strict=True
        ):
            yield stripe["stripe"], position, position + count, worker, generation
            position += count
        assert position == epoch["grid_size"], f"P3: {stripe}"


def count_lost_blocks(events, ledger):
    """Asserts that the ledger of a job with one attempt names only visits that ran. Returns, by
    pass and process, the blocks that ran and that it does not name.
    """
    item_epochs = [epoch for epoch in ledger["epochs"] if "visits" in epoch["stripes"][0]]
    get_key = itemgetter("column", "position", "end_position", "worker", "generation")
    counts = Counter()
    for (key, traced), epoch in zip(group_by_epoch(events).items(), item_epochs, strict=True):
        visits = [visit for visit in filter(is_visit, traced) if count_blocks(visit) > 0]
        recorded = set(list_ledger_visits(epoch))
        assert recorded <= set(map(get_key, visits)), f"P3: epoch {epoch['epoch']}"
        for visit in visits:
            if get_key(visit) not in recorded:
                counts[key[-1], visit["pid"]] += count_blocks(visit)
    return counts


def check_repeated_blocks(events, ledger, grid_size):
    """Asserts P4: each worker has half of a sub-epoch at stake."""
    window = max(1, grid_size // 2)
    assert count_unfinished_blocks(events) <= window, "P4: too many unfinished blocks"
    lost_counts = count_lost_blocks(events, ledger)
    assert max(lost_counts.values(), default=0) <= window, f"P4: lost blocks: {lost_counts}"
