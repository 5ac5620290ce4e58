#!/usr/bin/env python3
"""Measure the quality gate's false alarms and the smallest damage that it finds.

Runs the manual's nightly job on each window of LOG, and prints one line of JSON per job. LOG is
Parquet with the columns user_id, item_id, day (from 0) and, for ratings, value. With --damage,
the last night is repeated with growing shares of each kind of damage, until the gate refuses one.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from dsgd_cli import Cluster, start_cluster

FIRST_DAY = pd.Timestamp("2027-01-01")
DAMAGED_SHARES = (0.02, 0.04, 0.06, 0.08, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 0.8)


def choose_ids(ids: pd.Series[int], share: float) -> Any:
    return np.random.default_rng(0).permutation(ids.unique())[: round(share * ids.nunique())]


def exchange_ids(ids: pd.Series[int], share: float) -> pd.Series[int]:
    chosen = choose_ids(ids, share)
    return ids.map(pd.Series(np.roll(chosen, 1), chosen)).fillna(ids).astype(ids.dtype)


DAMAGES: dict[str, Callable[[pd.DataFrame, float], pd.DataFrame]] = {
    "lost users": lambda rows, share: rows[~rows.user_id.isin(choose_ids(rows.user_id, share))],
    "exchanged users": lambda rows, share: rows.assign(user_id=exchange_ids(rows.user_id, share)),
    "exchanged items": lambda rows, share: rows.assign(item_id=exchange_ids(rows.item_id, share)),
    "exchanged items on the newest day": lambda rows, share: rows.assign(
        item_id=rows.item_id.where(rows.day < rows.day.max(), exchange_ids(rows.item_id, share))
    ),
}


@dataclass(frozen=True)
class NightlyJob:
    cluster: Cluster
    path: Path
    window_day_count: int
    options: list[str]

    def submit(self, rows: pd.DataFrame, last_day: int, label: str, is_gated: bool = True) -> Any:
        times = FIRST_DAY + pd.to_timedelta(rows.day, "D")
        rows.assign(day=times).to_parquet(self.path, index=False)
        offsets = {"since": 1 - self.window_day_count, "validation-after": 0, "until": 1}
        options = ["--time-column=day", "--refit", "--keep-versions=8", *self.options]
        for name, offset in offsets.items():
            options.append(f"--{name}={FIRST_DAY + pd.Timedelta(days=last_day + offset):%F}")
        options.append("--max-regression=0.05" if is_gated else "--max-shrinkage=1")
        try:
            status = self.cluster.train_model("nightly", self.path, *options)
        except subprocess.CalledProcessError as error:
            status = json.loads(error.stdout)
        fields = {key: status.get(key) for key in ("state", "validation", "comparison", "checks")}
        print(json.dumps({"job": label, "day": last_day, **fields}), flush=True)
        return status


def run_damaged_nights(job: NightlyJob, rows: pd.DataFrame, last_day: int) -> None:
    for name, damage in DAMAGES.items():
        for share in DAMAGED_SHARES:
            status = job.submit(damage(rows, share), last_day, f"{share:.0%} {name}")
            if status["state"] == "failed":
                break
            job.cluster.run_json("model", "delete", "nightly", "--version", status["version"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path, metavar="LOG")
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--damage", action="store_true")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    arguments, job_options = parser.parse_known_args()
    log = pd.read_parquet(arguments.log)
    with tempfile.TemporaryDirectory() as name:
        options = ("--workers=1", "--meta-nodes=1")
        with start_cluster(arguments.dsgd, Path(name) / "cluster", *options) as cluster:
            job = NightlyJob(cluster, Path(name) / "rows", arguments.window_days, job_options)
            for day in range(arguments.window_days - 1, log.day.max() + 1):
                rows = log[log.day.between(day + 1 - arguments.window_days, day)]
                if arguments.damage and day == log.day.max():
                    run_damaged_nights(job, rows, day)
                # A refused night is accepted, so that each night has the one before as its version.
                if job.submit(rows, day, "clean")["state"] == "failed":
                    job.submit(rows, day, "accepted", is_gated=False)


if __name__ == "__main__":
    main()
