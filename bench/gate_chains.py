#!/usr/bin/env python3
"""Run seeded chains of nightly jobs that mix calendars with damage, and count the gate's errors.

A seed selects the objective, the kind of holdout, the log and all events. Each night prints one
line of JSON, and the last line has the totals. A damaged night that commits is scored on the next
day against a job on the intact log. A healthy night that is refused is promoted.
"""

from __future__ import annotations

import argparse
import json
import shutil
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from dsgd_cli import Cluster, run_json, start_cluster

WINDOW_DAY_COUNT = 14
NIGHT_COUNT = 28
DAY_COUNT = WINDOW_DAY_COUNT + NIGHT_COUNT
MAX_LOSS = 0.2
MIN_SCORED_USER_COUNT = 300  # A smaller market's loss on one day is mostly noise.
DAMAGE_KINDS = [
    (action, column)
    for action in ("renamed", "exchanged", "lost")
    for column in ("user_id", "item_id")
]
MODES = [
    ("plays", "--validation-user-fraction=1"),
    ("plays", "--validation-user-fraction=0.25"),
    ("ratings", "--validation-user-fraction=1"),
]


def format_day(day: int) -> str:
    return str(np.datetime64("2027-01-01") + np.timedelta64(day, "D"))


@dataclass(frozen=True)
class Damage:
    action: str
    column: str
    share: float  # Of the users or items.
    market: str | None
    first_day: int
    end_day: int
    repair_day: int  # The first night that reads the intact rows again.

    def apply(self, rows: pd.DataFrame, all_ids: Any) -> pd.DataFrame:
        generator = np.random.default_rng(self.first_day)
        chosen = generator.permutation(all_ids)[: round(self.share * len(all_ids))]
        ids = rows[self.column]
        is_hit = ids.isin(chosen) & ((rows.group == self.market) | (self.market is None))
        if self.action == "lost":
            return rows[~is_hit]
        wrong_ids = chosen + 10**7 if self.action == "renamed" else np.roll(chosen, 1)
        replaced = ids.mask(is_hit, ids.map(pd.Series(wrong_ids, chosen)))
        return rows.assign(**{self.column: replaced.astype("int64")})


def draw_damages(generator: np.random.Generator, markets: list[str]) -> list[Damage]:
    damages = []
    day = WINDOW_DAY_COUNT + int(generator.integers(3, 7))
    while day < DAY_COUNT - 3:
        action, column = DAMAGE_KINDS[generator.integers(len(DAMAGE_KINDS))]
        market = markets[generator.integers(3)] if generator.random() < 0.5 else None
        end_day = day + (1 if generator.random() < 0.5 else int(generator.integers(3, 8)))
        repair_day = end_day + int(generator.integers(1, 3))
        share = float(generator.choice([0.2, 0.5, 1]))
        damages.append(Damage(action, column, share, market, day, end_day, repair_day))
        day = repair_day + int(generator.integers(3, 7))
    return damages


def generate_log(dsgd: Path, directory: Path, seed: int, user_count: int) -> pd.DataFrame:
    options = ["--days", DAY_COUNT, "--users", user_count, "--markets=6", "--seed", seed]
    run_json(dsgd, "generate", *options, "--output", directory)
    days = (
        pd.read_parquet(directory / f"train/day={format_day(day)}").assign(day=day)
        for day in range(DAY_COUNT)
    )
    rows = pd.concat(days, ignore_index=True).merge(pd.read_parquet(directory / "groups"))
    shutil.rmtree(directory)
    ids = {column: pd.factorize(rows[column])[0] for column in ("user_id", "item_id")}
    return rows.assign(**ids, group=rows.group.astype("category"))


def apply_calendar(rows: pd.DataFrame, generator: np.random.Generator) -> pd.DataFrame:
    """Thins the log for weekends, holidays, growth, a busy day and a launch, and adds hits."""
    user_count = rows.user_id.max() + 1
    sizes = rows.group.value_counts().index
    days = np.arange(DAY_COUNT)
    activity = np.where(days % 7 < 2, generator.uniform(0.7, 1), 1.0)
    activity[generator.choice(days, 2)] *= generator.uniform(0.5, 0.8)
    shares = activity[rows.day]
    busy_day = generator.integers(WINDOW_DAY_COUNT, DAY_COUNT)
    shares[(rows.group == sizes[2]) & (rows.day != busy_day)] *= 0.4
    is_kept = generator.random((user_count, DAY_COUNT))[rows.user_id, rows.day] < shares
    join_days = generator.uniform(-3 * DAY_COUNT, DAY_COUNT, user_count)
    is_kept &= rows.day >= join_days[rows.user_id]
    launch_day = generator.integers(2 * DAY_COUNT)
    is_kept &= (
        (rows.group != sizes[1]) | (rows.day >= launch_day % DAY_COUNT) | (launch_day > DAY_COUNT)
    )
    parts = [rows[is_kept]]
    for hit, first_day in enumerate(generator.integers(WINDOW_DAY_COUNT, DAY_COUNT, 2)):
        listeners = parts[0][parts[0].day >= first_day].drop_duplicates(["user_id", "day"])
        reach = generator.uniform(0.1, 0.3) * 0.7 ** (listeners.day - first_day)
        listeners = listeners[generator.random(len(listeners)) < reach]
        for track in range(10):
            tracks = listeners.sample(frac=0.5, random_state=generator)
            parts.append(tracks.assign(item_id=10**6 + 10 * hit + track))
    return pd.concat(parts, ignore_index=True)


def add_ratings(rows: pd.DataFrame, generator: np.random.Generator) -> pd.DataFrame:
    rows = rows.drop_duplicates(["user_id", "item_id"])
    users, items = (
        generator.normal(0, 0.55, (len(ids), 4))[indices]
        for indices, ids in (pd.factorize(rows.user_id), pd.factorize(rows.item_id))
    )
    scores = users[:, 0] + items[:, 0] + (users[:, 1:] * items[:, 1:]).sum(axis=1)
    return rows.assign(value=np.clip(np.round(3 + generator.normal(scores, 0.5)), 1, 5))


def write_day(root: Path, day: int, rows: pd.DataFrame) -> None:
    partition = root / f"day={format_day(day)}"
    shutil.rmtree(partition, ignore_errors=True)
    if len(rows) > 0:
        partition.mkdir(parents=True)
        rows.drop(columns=["day", "group"]).to_parquet(partition / "0.parquet", index=False)


@dataclass(frozen=True)
class Chain:
    cluster: Cluster
    directory: Path
    options: list[str]

    def list_window_options(self, since: int, validation_after: int, until: int) -> list[str]:
        bounds = {"since": since, "validation-after": validation_after, "until": until}
        options = [f"--{name}={format_day(day)}" for name, day in bounds.items()]
        return [*options, "--time-column=day", f"--user-groups={self.directory / 'groups'}"]

    def submit_night(self, name: str, validation_after: int, today: int, *options: str) -> Any:
        """`name` is that of the model and of its log."""
        window = self.list_window_options(today - WINDOW_DAY_COUNT, validation_after, today)
        job = ["submit", self.directory / name, "--model", name, "--wait", "--progress=none"]
        job += ["--refit", "--keep-versions=2", "--half-life=14d", "--min-item-pairs=2"]
        try:
            return self.cluster.run_json(*job, *window, *self.options, *options)
        except subprocess.CalledProcessError as error:
            return json.loads(error.stdout)

    def score_model(self, name: str, today: int) -> dict[str, float]:
        """Returns the metric on the intact day `today`, overall and for each large market."""
        path = self.directory / "exported"
        self.cluster.run_json("model", "export", name, "--output", path, "--overwrite")
        window = self.list_window_options(today - WINDOW_DAY_COUNT, today, today + 1)
        report = run_json(
            self.cluster.dsgd, "evaluate", path, "--test", self.directory / "intact", *window
        )
        metric = "ndcg_at_10" if "--objective=plays" in self.options else "rmse"
        sign = 1 if metric == "ndcg_at_10" else -1
        return {"all": sign * report[metric]} | {
            group["name"]: sign * group["validation"][metric]
            for group in report["groups"]
            if group["validation_user_count"] >= MIN_SCORED_USER_COUNT
        }

    def measure_loss(self, validation_after: int, today: int) -> float:
        options = ["--max-shrinkage=1", "--allow-empty-days"]
        self.submit_night("intact", validation_after, today, *options)
        expected, actual = (self.score_model(name, today) for name in ("intact", "served"))
        return max((value - actual.get(key, value)) / abs(value) for key, value in expected.items())


def run_nights(
    chain: Chain, rows: pd.DataFrame, generator: np.random.Generator
) -> list[dict[str, Any]]:
    damages = draw_damages(generator, list(rows.group.value_counts().index))
    days = [rows[rows.day == day] for day in range(DAY_COUNT)]
    for day, day_rows in enumerate(days):
        for name in ("intact", "served"):
            write_day(chain.directory / name, day, day_rows)
    nights: list[dict[str, Any]] = []
    previous_until, was_damaged = WINDOW_DAY_COUNT - 1, False
    for today in range(WINDOW_DAY_COUNT, DAY_COUNT):
        damage = next((d for d in damages if d.first_day < today <= d.repair_day), None)
        if damage and today == damage.repair_day:
            for day in range(damage.first_day, damage.end_day):
                write_day(chain.directory / "served", day, days[day])
            damage = None
        if damage and today <= damage.end_day:
            damaged_rows = damage.apply(days[today - 1], rows[damage.column].unique())
            write_day(chain.directory / "served", today - 1, damaged_rows)
        event = generator.choice(
            ["", "skip", "promote", "old", "repeated"], p=[0.75, 0.1, 0.07, 0.04, 0.04]
        )
        # After a skipped night, the manual's text holds out both days, and its command one.
        validation_after = previous_until if generator.random() < 0.7 else today - 1
        if event == "skip" and nights:
            continue
        gate = ["--max-regression=0.05", "--warm-start=served"]
        if event == "promote" and not damage:
            gate.append("--quality-threshold=0.01" if "value" in rows else "--quality-threshold=1")
        status = chain.submit_night("served", validation_after, today, *gate)
        checks = [
            check for check in status.get("checks", []) if check["name"] != "quality_threshold"
        ]
        failures = {c["name"]: c["value"] for c in checks if c["outcome"] == "failed"}
        night: dict[str, Any] = {
            "day": today,
            "kind": "damaged" if damage else "repaired" if was_damaged else "healthy",
            "damage": damage and vars(damage),
            "held_out_day_count": today - validation_after,
            "is_refused": bool(failures)
            or (status["state"] == "failed" and not status.get("candidate")),
            "failures": failures,
            "values": {c["name"]: [c["value"], c["threshold"]] for c in checks if c["value"]},
        }
        if damage and status["state"] == "committed":
            night["loss"] = chain.measure_loss(validation_after, today)
        elif not damage and status.get("candidate"):
            chain.cluster.run_json("model", "promote", "served", "--job", status["job_id"])
        nights.append(night)
        if event in ("old", "repeated") and not damage and today > WINDOW_DAY_COUNT + 3:
            day = today - (3 if event == "old" else 0)
            is_refused = chain.submit_night("served", day - 1, day, *gate)["state"] == "failed"
            nights.append({"day": day, "kind": str(event), "is_refused": is_refused})
        previous_until, was_damaged = today, damage is not None
    return nights


def run_chain(arguments: argparse.Namespace, seed: int) -> list[dict[str, Any]]:
    generator = np.random.default_rng(seed)
    objective, holdout = MODES[seed % len(MODES)]
    options = [f"--objective={objective}", f"--rank={arguments.rank}"]
    options += [holdout] if objective == "plays" else []
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        rows = generate_log(arguments.dsgd, directory / "generated", seed, arguments.users)
        groups = rows[["user_id", "group"]].drop_duplicates().astype({"group": str})
        groups.to_parquet(directory / "groups", index=False)
        rows = apply_calendar(rows, generator)
        if objective == "ratings":
            rows = add_ratings(rows, generator)
        nodes = [
            "--workers=1",
            "--meta-nodes=1",
            "--threads=2",
            "--memory-limit=2GiB",
            f"--allowed-root={name}",
        ]
        with start_cluster(arguments.dsgd, directory / "cluster", *nodes) as cluster:
            nights = run_nights(Chain(cluster, directory, options), rows, generator)
    return [{"seed": seed, "mode": f"{objective} {holdout}", **night} for night in nights]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--chains", type=int, default=12)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--users", type=int, default=16000)
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    arguments = parser.parse_args()
    totals: Counter[str] = Counter()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.chains)
    with ProcessPoolExecutor(arguments.processes) as executor:
        for nights in executor.map(partial(run_chain, arguments), seeds):
            for night in nights:
                print(json.dumps(night), flush=True)
                totals[night["kind"]] += 1
                totals[f"{night['kind']} and refused"] += night["is_refused"]
                totals["committed with a large loss"] += night.get("loss", 0) > MAX_LOSS
    print(json.dumps(dict(sorted(totals.items()))))


if __name__ == "__main__":
    main()
