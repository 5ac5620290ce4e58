#!/usr/bin/env python3
"""Print a Markdown table of where each job's time went on separate machines.

Each WORKER_DIRECTORY has a worker's `log` (with SPDLOG_LEVEL=debug) and the output of
sample_machine.py in `samples`. The machines' clocks must agree.

A phase starts when the previous one has ended on all workers, or when the leader starts its pass.
So a late worker's pass may overlap the next phases. The columns 50%, 90% and Last are the
seconds until that share of the workers had finished their own work. The shares that follow are
means over all cores of all machines, until the 90%:
  Compute  the worker's user time         Kernel  its system time: page faults and sockets
  Other    other processes, interrupts    Steal   taken by the hypervisor
  Link     idle with unacknowledged bytes in a TCP send queue
  Disk     otherwise idle with a busy disk
  Wait     otherwise idle: waiting for peers or the coordinator, or in serial code
The last column compares the last worker's whole phase with the median worker's.
"""

from __future__ import annotations

import argparse
import datetime
import json
import re
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

MIN_UNSENT_BYTES = 256 * 1024  # Heartbeats and acknowledgements stay below it.
SHARES = ("compute", "kernel", "other", "steal", "link", "disk", "wait")
ROUND_PATTERN = re.compile(r"ingest round (\w+) took ([\d.]+) s, its own tasks ([\d.]+) s")
STEP_NAMES = {
    "finished copying": "Copies",
    "finished the pass": "Pass",
    "finished ranking": "Ranking",
    "finished writing": "Shards",
}

Events = list[tuple[float, str]]


def read_log(path: Path) -> Events:
    records = [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")]
    return [
        (datetime.datetime.fromisoformat(record["time"]).timestamp(), record["message"])
        for record in records
    ]


class Machine:
    def __init__(self, directory: Path) -> None:
        self.name = directory.name
        self.events = read_log(directory / "log")
        lines = (directory / "samples").read_text().splitlines()[:-1]
        samples = [json.loads(line) for line in lines]
        self.counters = {key: np.array([sample[key] for sample in samples]) for key in samples[0]}
        self.counters |= self.divide_time()

    def divide_time(self) -> dict[str, NDArray[np.float64]]:
        """Return the cumulative seconds of each of SHARES."""
        steps = {key: np.diff(values, prepend=values[0]) for key, values in self.counters.items()}
        link = steps["idle"] * (self.counters["unsent_bytes"] >= MIN_UNSENT_BYTES)
        disk_share = np.minimum(steps["disk_busy"] / np.maximum(steps["time"], 1e-3), 1)
        disk = (steps["idle"] - link) * disk_share
        shares = {
            "compute": steps["worker_user"],
            "kernel": steps["worker_system"],
            "steal": steps["steal"],
            "link": link,
            "disk": disk,
            "wait": steps["idle"] - link - disk,
        }
        shares["other"] = steps["time"] - sum(shares.values())
        return {key: np.cumsum(values) for key, values in shares.items()}

    def measure_increase(self, counter: str, start: float, end: float) -> float:
        values = np.interp([start, end], self.counters["time"], self.counters[counter])
        return float(values[1] - values[0])


@dataclass
class Phase:
    end: float = 0
    finish_times: dict[Machine, float] = field(default_factory=dict)


def list_phases(
    machines: list[Machine], leader_events: Events, start: float, end: float
) -> list[tuple[str, Phase]]:
    pass_starts = [
        (time, match[1])
        for time, message in leader_events
        if start <= time < end and (match := re.search(r": pass (\d+) starts", message))
    ]
    phases: dict[str, Phase] = {}
    for machine in machines:
        for time, message in machine.events:
            if not start <= time < end:
                continue
            finish_time = time
            if match := ROUND_PATTERN.match(message):
                name, finish_time = match[1], time - float(match[2]) + float(match[3])
            elif step := next((key for key in STEP_NAMES if message.startswith(key)), None):
                indices = [index for pass_start, index in pass_starts if pass_start <= time]
                indices += re.findall(r"^finished the pass (\d+)", message)  # It may be late.
                name = " ".join([STEP_NAMES[step], *indices[-1:]])
            else:
                continue
            phase = phases.setdefault(name, Phase())
            phase.end = max(phase.end, time)
            phase.finish_times[machine] = finish_time
    for time, index in pass_starts:
        if previous := phases.get(f"Pass {int(index) - 1}"):
            previous.end = min(previous.end, time)
    return sorted(phases.items(), key=lambda item: item[1].end)


def format_row(name: str, phase: Phase, start: float) -> str:
    machines = sorted(phase.finish_times, key=phase.finish_times.__getitem__)
    seconds = np.maximum([phase.finish_times[machine] - start for machine in machines], 0)
    quantiles = np.quantile(seconds, [0.5, 0.9, 1])

    def measure(counter: str, end: float) -> list[float]:
        return [machine.measure_increase(counter, start, end) for machine in machines]

    window = max(quantiles[1], 1e-3)
    cells = [name, f"{phase.end - start:.1f}", *(f"{value:.1f}" for value in quantiles)]
    cells += [f"{100 * np.mean(measure(key, start + window)) / window:.0f}" for key in SHARES]
    cells += [
        f"{np.mean(measure(key, phase.end)) / 1e9:.2f}"
        for key in ("received_bytes", "written_bytes")
    ]
    totals = {key: measure(key, phase.end) for key in ("compute", "kernel", "steal", "link")}
    comparison = ", ".join(
        f"{key} {values[-1]:.1f}/{np.median(values):.1f}" for key, values in totals.items()
    )
    return f"| {' | '.join(cells)} | {machines[-1].name}: {comparison} |"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("leader_log", metavar="LEADER_LOG", type=Path)
    parser.add_argument("directories", metavar="WORKER_DIRECTORY", type=Path, nargs="+")
    parser.add_argument("--min-seconds", type=float, default=0.5, help="omit shorter phases")
    arguments = parser.parse_args()
    machines = [Machine(directory) for directory in arguments.directories]
    leader_events = read_log(arguments.leader_log)
    starts = [time for time, message in leader_events if ": attempt 1 starts" in message]
    columns = ["Phase", "Seconds", "50%", "90%", "Last", *(key.title() for key in SHARES)]
    columns += ["GB received", "GB written", "Last worker, seconds"]
    for job_start, job_end in zip(starts, [*starts[1:], np.inf], strict=True):
        print(f"\n| {' | '.join(columns)} |\n{'|---' * len(columns)}|")
        start = job_start
        for name, phase in list_phases(machines, leader_events, job_start, job_end):
            if phase.end - start >= arguments.min_seconds:
                print(format_row(name, phase, start))
            start = phase.end
        peaks = [
            np.max(
                machine.counters["resident_bytes"],
                where=(machine.counters["time"] >= job_start) & (machine.counters["time"] < start),
                initial=0,
            )
            for machine in machines
        ]
        print(f"\n{start - job_start:.1f} s; the largest worker had {max(peaks) / 1e9:.1f} GB")


if __name__ == "__main__":
    main()
