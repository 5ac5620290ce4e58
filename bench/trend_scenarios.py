#!/usr/bin/env python3
"""Compare the trends of two builds on generated logs with hits, spikes and many groups.

Each build trains a night with --refit, and is scored on the next day. A line has the chosen
exponents, and the second build's NDCG@10 over the first one's, overall and by market. Its last
figures are relative to the exponent 0 (journal/bugs/model/trend-regressions.md).
"""

from __future__ import annotations

import argparse
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from gate_chains import format_day, generate_log

HELD_OUT_DAY = 27
NEW_ITEM_ID = 10**8
SCENARIOS = ["plain", "groups", "hit", "short-hit", "spike", "rise", "album", "earlier-album"]


def apply_scenario(rows: pd.DataFrame, scenario: str, seed: int) -> pd.DataFrame:
    generator = np.random.default_rng(seed)
    draws = generator.random(len(rows))
    markets = rows.group.value_counts().index
    ages = rows.day - HELD_OUT_DAY
    is_current = ages == 0 if scenario in ("short-hit", "spike") else ages >= 0
    if scenario in ("hit", "short-hit"):
        is_replaced, items = is_current & (draws < 0.05), np.array([NEW_ITEM_ID])
    elif scenario in ("spike", "rise"):
        is_local = rows.group == markets[1]
        is_replaced = is_current & is_local & (draws < 0.2)
        items = generator.choice(rows.item_id[is_local & (rows.day < 5)].unique(), 30)
    elif scenario in ("album", "earlier-album"):
        is_released = ages >= (0 if scenario == "album" else -2)
        is_replaced = is_released & (rows.group == markets[0]) & (draws < 0.25)
        items = NEW_ITEM_ID + np.arange(12)
    else:
        return rows
    return rows.assign(item_id=rows.item_id.mask(is_replaced, generator.choice(items, len(rows))))


def list_window_options(first_held_out_day: int) -> list[str]:
    bounds = {"validation-after": first_held_out_day, "until": first_held_out_day + 1}
    return ["--time-column=time", *(f"--{key}={format_day(day)}" for key, day in bounds.items())]


def score_night(dsgd: Path, directory: Path, *options: object) -> tuple[float, pd.Series[float]]:
    """Returns the exponent, and the next day's NDCG@10 of all users, new items and each market."""
    log, model = directory / "log", directory / "model"
    job = ["train", log, "--objective=plays", "--half-life=14d", "--refit", "--progress=none"]
    job += ["--threads=1", "--output", model, "--overwrite", *list_window_options(HELD_OUT_DAY)]
    status = run_json(dsgd, *job, *options)
    test = ["--test", log, "--user-groups", directory / "markets", "--threads=1"]
    report = run_json(dsgd, "evaluate", model, *test, *list_window_options(HELD_OUT_DAY + 1))
    metrics: dict[str, Any] = {"all": report, "new": report["new_items"]["validation"]}
    metrics |= {group["name"]: group["validation"] for group in report["groups"]}
    ndcgs = pd.Series({name: values["ndcg_at_10"] for name, values in metrics.items()})
    return status["trend_exponent"], ndcgs


def compare_builds(arguments: argparse.Namespace, case: tuple[str, int]) -> str:
    scenario, seed = case
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        rows = generate_log(arguments.second, directory / "generated", seed, arguments.users)
        rows = apply_scenario(rows[rows.day <= HELD_OUT_DAY + 1], scenario, seed)
        times = pd.Timestamp(format_day(0)) + pd.to_timedelta(rows.day, "D")
        rows[["user_id", "item_id"]].assign(time=times).to_parquet(directory / "log", index=False)
        groups = rows[["user_id", "group"]].drop_duplicates().astype({"group": str})
        groups.to_parquet(directory / "markets", index=False)
        if scenario == "groups":
            groups["group"] = (groups.user_id % 100).astype(str)
        groups.to_parquet(directory / "groups", index=False)
        option = f"--user-groups={directory / 'groups'}"
        plain = score_night(arguments.second, directory, option, "--trend-exponent=0")[1]
        first_exponent, first = score_night(arguments.first, directory, option)
        exponent, second = score_night(arguments.second, directory, option)
    ratios, gains = (second / first).drop("new"), (second / plain).drop("new")
    return (
        f"{scenario} {seed}: exponents {first_exponent}, {exponent}; ratios "
        + " ".join(f"{ratio:.2f}" for ratio in ratios)
        + f"; new items {second['new'] / second['all']:.2f} of all; against the exponent 0: "
        + f"all {gains['all']:.2f}, worst market {gains.drop('all').min():.2f}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=Path, help="a dsgd executable")
    parser.add_argument("second", type=Path, help="another one")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--users", type=int, default=50_000)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    cases = product(arguments.scenarios, arguments.seeds)
    with ProcessPoolExecutor(arguments.processes) as executor:
        for line in executor.map(partial(compare_builds, arguments), cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
