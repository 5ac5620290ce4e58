#!/usr/bin/env python3
"""Time `dsgd refresh` on shares of one day of a generated log with text ids, in Parquet.

The rate leaves out the reading of the model. Each cell is the median of three runs.
"""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

import pandas as pd
import pyarrow.parquet as pq
from dsgd_cli import run_json

PHASES = ["read_model", "ingest", "solve", "write"]


def measure_refresh(dsgd: Path, directory: Path) -> dict[str, float]:
    paths = [directory / "model", directory / "events", "--output", directory / "refresh"]
    command = [str(argument) for argument in (dsgd, "refresh", *paths, "--overwrite", "--json")]
    # A child's peak memory includes that of its parent at the fork, so `time` reports it.
    timed = ["/usr/bin/time", "--format=%U %S %M", *command]
    process = subprocess.run(timed, check=True, capture_output=True, text=True)
    user_seconds, system_seconds, peak_kibibytes = map(float, process.stderr.split()[-3:])
    result = json.loads(process.stdout)
    seconds = sum(result["seconds"][phase] for phase in PHASES[1:])
    return {
        **result["seconds"],
        "events": result["event_count"],
        "users": result["user_count"],
        "cpu": user_seconds + system_seconds,
        "mebibytes": peak_kibibytes / 1024,
        "rate": result["event_count"] / seconds / 1e6,
    }


def write_share(day: Path, share: float, output: Path) -> None:
    """Keep a random share of each file's rows, in their order."""
    output.mkdir(exist_ok=True)
    for index, path in enumerate(sorted(day.rglob("*.parquet"))):
        table = pq.ParquetFile(path).read()
        rows = pd.RangeIndex(len(table)).to_series().sample(frac=share, random_state=0)
        pq.write_table(table.take(rows.sort_values().to_numpy()), output / f"{index}.parquet")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("--users", type=int, default=2_000_000)
    parser.add_argument("--shares", type=float, nargs="+", default=[1, 0.25, 0.04, 0.001])
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        directory = Path(temporary)
        log = f"synthetic:users={arguments.users},days=8,first_day=2027-01-01"
        job = ["--objective=plays", "--epochs=4", "--progress=none"]
        run_json(arguments.dsgd, "train", log, *job, "--output", directory / "model")
        day = ["--users", arguments.users, "--days=1", "--first-day=2027-01-09"]
        run_json(arguments.dsgd, "generate", *day, "--output", directory / "day")
        print(f"{len(os.sched_getaffinity(0))} CPUs")
        print(f"| Events | Users | {' | '.join(PHASES)} | CPU seconds | MiB | M events/s |")
        for share in arguments.shares:
            write_share(directory / "day/train", share, directory / "events")
            runs = pd.DataFrame(measure_refresh(arguments.dsgd, directory) for _ in range(3))
            run = runs.median()
            seconds = " | ".join(f"{run[name]:.2f}" for name in [*PHASES, "cpu"])
            print(
                f"| {run.events:,.0f} | {run.users:,.0f} | {seconds} | {run.mebibytes:.0f} | "
                f"{run.rate:.1f} ({runs.rate.min():.1f}-{runs.rate.max():.1f}) |",
                flush=True,
            )


if __name__ == "__main__":
    main()
