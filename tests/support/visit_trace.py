"""Checks item epochs on the workers' traces of visits (journal/design/visits.md)."""

from collections import Counter, defaultdict
from fractions import Fraction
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


def get_part(event):
    return event["column"], event["part"]


def count_blocks(visit):
    return Fraction(visit["end_position"] - visit["position"], visit["part_count"])


def check_single_trainers(events):
    """Asserts that each visit of a generation starts where its part's previous one ended."""
    for epoch in group_by_epoch(events).values():
        positions = {}
        for visit in filter(is_visit, epoch):
            key = visit["generation"], get_part(visit)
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
        positions = defaultdict(dict)  # By part and process.
        visits = defaultdict(list)  # By generation and process.
        for event in epoch:
            copy_count = min(COPY_COUNT, len(pids[event["generation"]]))
            if not is_visit(event):
                positions[get_part(event)][event["pid"]] = event["position"]
            elif copy_count > 1:
                key = event["generation"], event["pid"]
                visits[key] = [
                    visit
                    for visit in (*visits[key], event)
                    if sum(
                        end >= visit["end_position"] for end in positions[get_part(visit)].values()
                    )
                    < copy_count
                ]
                max_count = max(max_count, sum(map(count_blocks, visits[key])))
    return max_count


def list_ledger_visits(epoch):
    """Yields (column, part, position, end position, worker, generation) for an epoch of
    `job ledger`.
    """
    for stripe in epoch["stripes"]:
        names = ("parts", "workers", "generations", "sub_epoch_counts")
        positions = Counter()
        for part, worker, generation, count in zip(*map(stripe["visits"].get, names), strict=True):
            start = positions[part]
            positions[part] += count
            yield stripe["stripe"], part, start, positions[part], worker, generation
        assert set(positions.values()) == {epoch["grid_size"]}, f"P3: {stripe}"


def count_lost_blocks(events, ledger):
    """Asserts that the ledger of a job with one attempt names only visits that ran. Returns, by
    pass and process, the blocks that ran and that it does not name.
    """
    item_epochs = [epoch for epoch in ledger["epochs"] if "visits" in epoch["stripes"][0]]
    get_key = itemgetter("column", "part", "position", "end_position", "worker", "generation")
    counts = Counter()
    for (key, traced), epoch in zip(group_by_epoch(events).items(), item_epochs, strict=True):
        visits = [visit for visit in filter(is_visit, traced) if count_blocks(visit) > 0]
        recorded = set(list_ledger_visits(epoch))
        assert recorded <= set(map(get_key, visits)), f"P3: epoch {epoch['epoch']}"
        part_count = epoch["grid_size"] * traced[0]["part_count"]
        assert len({visit[:2] for visit in recorded}) == part_count, f"P3: epoch {epoch['epoch']}"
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
