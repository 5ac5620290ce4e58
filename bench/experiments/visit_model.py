"""An executable model of the protocol of item epochs (journal/design/visits.md).

    visit_model.py [SCHEDULE_COUNT]

It runs random schedules in which messages are reordered, generations change without a failure, and
workers are evicted at any step, also during a recovery. An evicted worker either stops or keeps
running in its last generation. The invariants are checked on the workers' actual states. Then each
mutation of the protocol must violate one.
"""

import random
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

COPY_COUNT = 3
MUTATIONS = (
    "no_window",
    "two_holders_suffice",
    "no_witnesses",
    "no_fencing",
    "no_restoration",
    "incomplete_cut",
    "inventory_during_visit",
    "old_holders_count",
)

Holders = dict[int, int]  # By worker: the position of its state of one column.
Ledger = tuple[int, ...]  # The trainer of each block. Its length is the column's position.
Action = Callable[[], None]


class InvariantError(Exception):
    pass


def require(condition: bool, invariant: str) -> None:
    if not condition:
        raise InvariantError(invariant)


def get_finished_position(holders: Holders, copy_count: int = COPY_COUNT) -> int:
    return [*sorted(holders.values(), reverse=True), 0, 0, 0][copy_count - 1]


@dataclass
class Generation:
    members: list[list[int]]  # By segment.
    inventories: dict[int, dict[int, int]] = field(default_factory=dict)  # By worker and column.
    cut: dict[int, Holders] | None = None  # By column.
    holders: dict[int, Holders] = field(default_factory=dict)  # By column; only for the checks.

    def list_workers(self) -> list[int]:
        return sorted({worker for members in self.members for worker in members})


class Worker:
    """The protocol. It reads no other worker's state."""

    def __init__(self, cluster: "Cluster", node: int) -> None:
        self.cluster = cluster
        self.node = node
        self.generation = 0
        self.has_reported = False
        self.has_cut = False
        self.states: dict[int, Ledger] = {}
        self.holders: dict[int, Holders] = {}
        self.witnesses: dict[int, Holders] = {}  # The copies that it has sent.
        self.queue: list[int] = []  # The columns of which it is the trainer.
        self.running: list[tuple[int, Ledger, int]] = []  # With the end position.
        self.unfinished: list[tuple[int, int, int]] = []  # Column, start and end position.

    def list_actions(self) -> list[Action]:
        cluster = self.cluster
        actions: list[Action] = [partial(self.finish_visit, visit) for visit in self.running]
        if self.generation + 1 < len(cluster.generations) and self.node not in cluster.evicted:
            actions.append(self.install_generation)
        if not self.has_reported:
            if not self.running or cluster.mutation == "inventory_during_visit":
                actions.append(self.report_inventory)
        elif not self.has_cut:
            if cluster.generations[self.generation].cut is not None:
                actions.append(self.install_cut)
        elif self.queue and self.get_free_block_count() > 0:
            actions.append(self.start_visit)
        elif self.queue and cluster.mutation != "no_witnesses":
            actions += [
                partial(self.send_witness_copies, column)
                for column, _, end in self.unfinished
                if self.get_planned_position(column) < end <= len(self.states.get(column, ()))
            ]
        return actions

    def get_members(self, column: int, position: int) -> list[int]:
        stripe = (column + position) % self.cluster.grid_size
        return self.cluster.generations[self.generation].members[stripe // self.cluster.width]

    def get_free_block_count(self) -> int:
        if self.cluster.mutation == "no_window":
            return self.cluster.grid_size
        return self.cluster.grid_size // 2 - sum(end - start for _, start, end in self.unfinished)

    def get_planned_position(self, column: int) -> int:
        holders = Counter(self.holders.get(column, {})) | Counter(self.witnesses.get(column, {}))
        return get_finished_position(holders, self.cluster.copy_count)

    def install_generation(self) -> None:
        newest = len(self.cluster.generations) - 1
        self.generation = self.cluster.random.randint(self.generation + 1, newest)
        self.has_reported = self.has_cut = False
        self.queue, self.witnesses = [], {}
        if self.cluster.mutation != "old_holders_count":
            self.holders = {}

    def report_inventory(self) -> None:
        self.has_reported = True
        positions = {column: len(ledger) for column, ledger in self.states.items()}
        self.cluster.receive_inventory(self.generation, self.node, positions)

    def install_cut(self) -> None:
        self.has_cut = True
        cut = self.cluster.generations[self.generation].cut or {}
        for column in range(self.cluster.grid_size):
            holders = cut.get(column, {})
            self.merge_holders(column, holders)
            if not holders and self.get_members(column, 0)[0] == self.node:
                self.route_column(column, ())
            elif holders and max(sorted(holders), key=holders.__getitem__) == self.node:
                first_message = len(self.cluster.messages)
                if self.cluster.mutation != "no_restoration":
                    self.send_witness_copies(column)
                self.cluster.restoring_messages += self.cluster.messages[first_message:]
                self.route_column(column, self.states[column])

    def start_visit(self) -> None:
        column = self.queue.pop(self.cluster.random.randrange(len(self.queue)))
        ledger = self.states.get(column, ())
        start = end = len(ledger)
        limit = start + self.cluster.random.randint(1, self.get_free_block_count())
        limit = min(limit, self.cluster.grid_size)
        while end < limit and self.node in self.get_members(column, end):
            end += 1
        self.running.append((column, ledger, end))
        self.unfinished.append((column, start, end))
        self.cluster.record_visit(self, column, start, end)

    def finish_visit(self, visit: tuple[int, Ledger, int]) -> None:
        self.running.remove(visit)
        column, ledger, end = visit
        self.store_state(column, ledger + (self.node,) * (end - len(ledger)))
        if self.has_cut:
            self.route_column(column, self.states[column])

    def route_column(self, column: int, ledger: Ledger) -> None:
        if len(ledger) < self.cluster.grid_size:
            trainer = self.cluster.random.choice(self.get_members(column, len(ledger)))
            return self.send_state(trainer, column, ledger, is_trainer=True)
        for node in self.get_members(column, 0):
            self.send_state(node, column, ledger, is_trainer=False)
        return None

    def send_witness_copies(self, column: int) -> None:
        ledger = self.states.get(column, ())
        workers = self.cluster.generations[self.generation].list_workers()
        for node in self.cluster.random.sample(workers, len(workers)):
            if self.get_planned_position(column) < len(ledger) and node != self.node:
                self.send_state(node, column, ledger, is_trainer=False)

    def send_state(self, node: int, column: int, ledger: Ledger, is_trainer: bool) -> None:
        self.witnesses.setdefault(column, {})[node] = len(ledger)
        receive = self.cluster.workers[node].receive_state
        holders = dict(self.holders.get(column, {}))
        self.cluster.send(self, node, partial(receive, column, ledger, holders, is_trainer))

    def receive_state(self, column: int, ledger: Ledger, holders: Holders, trains: bool) -> None:
        self.merge_holders(column, holders)
        self.store_state(column, ledger)
        if trains:
            self.queue.append(column)
        self.notify_holders(column, list(holders))

    def notify_holders(self, column: int, nodes: list[int]) -> None:
        for node in nodes:
            merge = self.cluster.workers[node].merge_holders
            self.cluster.send(self, node, partial(merge, column, dict(self.holders[column])))

    def store_state(self, column: int, ledger: Ledger) -> None:
        if len(ledger) > len(self.states.get(column, ())):
            self.states[column] = ledger
            self.cluster.record_state(self, column)
            self.merge_holders(column, {self.node: len(ledger)})

    def merge_holders(self, column: int, news: Holders) -> None:
        holders = Counter(self.holders.get(column, {})) | Counter(news)
        finished = get_finished_position(holders, self.cluster.copy_count)
        self.holders[column] = {node: end for node, end in holders.items() if end >= finished}
        self.unfinished = [
            visit for visit in self.unfinished if visit[0] != column or visit[2] > finished
        ]
        if column in self.states and len(self.states[column]) < finished:
            del self.states[column]
            self.notify_holders(column, list(self.witnesses.pop(column, {})))


class Cluster:
    """The coordinator, the network, the faults and the checks."""

    def __init__(self, seed: int, mutation: str) -> None:
        self.random = random.Random(seed)
        self.mutation = mutation
        self.copy_count = 2 if mutation == "two_holders_suffice" else COPY_COUNT
        worker_count = self.random.randint(7, 9)
        self.width = self.random.randint(1, 2)  # The stripes of a segment.
        segment_count = self.random.randint(2, 7)
        self.grid_size = segment_count * self.width
        members = [
            [(segment - index) % worker_count for index in range(3)]
            for segment in range(segment_count)
        ]
        self.generations = [Generation(members)]
        self.workers = [Worker(self, node) for node in range(worker_count)]
        self.messages: list[tuple[int, int, Action]] = []  # With generation and receiver.
        self.restoring_messages: list[tuple[int, int, Action]] = []
        self.evicted: set[int] = set()
        self.stopped: set[int] = set()
        self.failure_count = 0  # Since every finished state last had three copies.
        self.visits: list[tuple[int, int, int, int]] = []  # Worker, column, start and end.
        self.trainers: set[tuple[int, int, int]] = set()  # Generation, column and position.
        self.finished = [0] * self.grid_size  # The highest position that three workers have held.

    def send(self, sender: Worker, receiver: int, deliver: Action) -> None:
        self.messages.append((sender.generation, receiver, deliver))

    def deliver(self, message: tuple[int, int, Action]) -> None:
        self.messages.remove(message)
        generation, receiver, deliver = message
        if generation == self.workers[receiver].generation or self.mutation == "no_fencing":
            deliver()

    def record_state(self, worker: Worker, column: int) -> None:
        """Copies count together only if their workers have them in one generation."""
        generation = self.generations[worker.generation]
        if worker.node not in generation.list_workers():
            return
        holders = generation.holders.setdefault(column, {})
        holders[worker.node] = len(worker.states[column])
        self.finished[column] = max(self.finished[column], get_finished_position(holders))

    def record_visit(self, worker: Worker, column: int, start: int, end: int) -> None:
        for position in range(start, end):
            key = (worker.generation, column, position)
            require(key not in self.trainers, "a block has one trainer per generation")
            self.trainers.add(key)
        require(end > start, "a trainer holds the stripe")
        self.visits.append((worker.node, column, start, end))
        unfinished_count = sum(
            end - start
            for node, column, start, end in self.visits
            if node == worker.node and end > self.finished[column]
        )
        require(unfinished_count <= self.grid_size // 2, "a worker has d/2 unfinished blocks")
        repeats = sum(other[1] == column and other[2] <= start < other[3] for other in self.visits)
        require(repeats == 1 or bool(self.evicted), "nothing is repeated without a failure")

    def receive_inventory(self, index: int, node: int, positions: dict[int, int]) -> None:
        generation = self.generations[index]
        generation.inventories[node] = positions
        for column in positions:
            self.record_state(self.workers[node], column)
        missing_count = len(set(generation.list_workers()) - set(generation.inventories))
        if generation.cut is not None or missing_count > (self.mutation == "incomplete_cut"):
            return
        generation.cut = {}
        for worker in generation.list_workers():
            for column, position in generation.inventories.get(worker, {}).items():
                generation.cut.setdefault(column, {})[worker] = position
        if self.failure_count <= 2 and index + 1 == len(self.generations):
            self.check_cut(generation.cut)

    def check_cut(self, cut: dict[int, Holders]) -> None:
        positions = [max(cut.get(column, {0: 0}).values()) for column in range(self.grid_size)]
        require(
            all(map(int.__ge__, positions, self.finished)), "two failures lose no finished block"
        )
        lost = [visit for visit in self.visits if visit[3] > positions[visit[1]]]
        require(
            sum(end - start for _, _, start, end in lost) <= self.grid_size,
            "two failures repeat at most d blocks",
        )

    def end_recovery(self) -> None:
        """Forgets the failures once the copies of the newest cut have arrived."""
        newest = len(self.generations) - 1
        live = [worker for worker in self.workers if worker.node not in self.evicted]
        if not all(worker.generation == newest and worker.has_cut for worker in live) or any(
            message in self.messages for message in self.restoring_messages
        ):
            return
        for column, holders in (self.generations[-1].cut or {}).items():
            positions = {worker.node: len(worker.states.get(column, ())) for worker in live}
            require(
                get_finished_position(positions) >= max(holders.values()),
                "a recovery restores three copies",
            )
        self.failure_count = 0
        self.stopped |= self.evicted
        self.visits = [visit for visit in self.visits if visit[0] not in self.evicted]

    def change_generation(self) -> None:
        """Evicts up to two workers, and replaces their replicas."""
        self.end_recovery()
        live = [worker for worker in self.workers if worker.node not in self.evicted]
        count = self.random.randint(0, min(2 - self.failure_count, len(live) - 3))
        victims = self.random.sample(self.generations[-1].list_workers(), count)
        self.failure_count += count
        self.evicted |= set(victims)
        self.stopped |= {node for node in victims if self.random.random() < 0.5}
        members = []
        for previous in self.generations[-1].members:
            kept = [node for node in previous if node not in self.evicted]
            others = [w.node for w in live if w.node not in self.evicted and w.node not in kept]
            members.append(kept + self.random.sample(others, 3 - len(kept)))
        self.generations.append(Generation(members))

    def run_schedule(self) -> None:
        change_rate = self.random.choice([0.002, 0.02, 0.1])
        speeds = [self.random.choice([0.05, 1, 1]) for _ in self.workers]
        while True:
            actions = [
                (worker.node, action) for worker in self.workers for action in worker.list_actions()
            ]
            for message in self.messages:
                generation, receiver, _ = message
                worker = self.workers[receiver]
                if generation < worker.generation or (
                    generation == worker.generation and worker.has_cut
                ):
                    actions.append((receiver, partial(self.deliver, message)))
            actions = [action for action in actions if action[0] not in self.stopped]
            if len(self.generations) < 7 and (not actions or self.random.random() < change_rate):
                self.change_generation()
            elif actions:
                self.random.choices(actions, [speeds[node] for node, _ in actions])[0][1]()
            else:
                return self.check_end()

    def check_end(self) -> None:
        for column in range(self.grid_size):
            for node in self.generations[-1].members[column // self.width]:
                ledger = self.workers[node].states.get(column, ())
                require(len(ledger) == self.grid_size, "every column returns to its home")


def find_violation(seeds: range, mutation: str = "") -> str | None:
    for seed in seeds:
        try:
            Cluster(seed, mutation).run_schedule()
        except InvariantError as error:
            return f"seed {seed}: {error}"
    return None


def main() -> int:
    seeds = range(int(sys.argv[1]) if len(sys.argv) > 1 else 2000)
    violation = find_violation(seeds)
    print(f"protocol: {violation or f'no violation in {len(seeds)} schedules'}")
    results = {mutation: find_violation(seeds, mutation) for mutation in MUTATIONS}
    for mutation, result in results.items():
        print(f"{mutation}: {result or 'NOT DETECTED'}")
    return 1 if violation or None in results.values() else 0


if __name__ == "__main__":
    sys.exit(main())
