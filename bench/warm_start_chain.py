#!/usr/bin/env python3
"""Compare a chain of nightly warm starts of plays with cold starts, by next-day NDCG@10.

LOG is a `synthetic:` event log without `days`, or Parquet with user_id and item_id. Without a
column `day` of dates, its rows are cut into equal days: by `timestamp`, or else at random.
Night 0 is a cold start, and each later night moves the window by one day. The chain keeps one seed.
The cold starts have one seed each, since a small market's NDCG depends on it.

The table has the ratio of the mean NDCG over the measured nights, its standard error from the
nights' differences, and the lowest night's ratio.
"""

from __future__ import annotations

import argparse
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json

FIRST_DAY = np.datetime64("2027-01-01")
OPENING_NIGHT = 5

Metrics = dict[str, float]


@dataclass(frozen=True)
class Log:
    dsgd: Path
    inputs: list[object]  # With all options that the nights share.
    window_days: int

    def train_night(self, night: int, model: Path, *options: object) -> Metrics:
        """Return the NDCG of each slice, the epochs and the seconds of training."""
        next_day = FIRST_DAY + np.timedelta64(night + self.window_days, "D")
        status = run_json(
            self.dsgd,
            *("train", *self.inputs, "--objective=plays", "--time-column=day"),
            *("--since", FIRST_DAY + np.timedelta64(night, "D"), "--validation-after", next_day),
            *("--until", next_day + np.timedelta64(1, "D"), "--progress=none"),
            *("--output", model, "--overwrite", *options),
        )
        slices = {"all": status} | {name: status.get(name) for name in ("light_users", "new_items")}
        slices |= {group["name"]: group for group in status.get("groups", [])}
        return {
            name: entry["validation"]["ndcg_at_10"]
            for name, entry in slices.items()
            if entry and entry.get("validation")
        } | {"epochs": status["epochs_committed"], "seconds": status["seconds"]["train"]}


def write_days(arguments: argparse.Namespace, day_count: int, path: Path) -> None:
    rows = pd.read_parquet(arguments.log)
    if "day" in rows:
        dates = pd.to_datetime(rows.day.astype(str))
        days = (dates - dates.min()).dt.days.to_numpy()
    elif "timestamp" in rows:
        days = (rows.timestamp.rank(method="first").to_numpy(int) - 1) * day_count // len(rows)
    else:
        days = np.random.default_rng(0).integers(day_count, size=len(rows))
    rows = rows[["user_id", "item_id"]].assign(day=FIRST_DAY + days.astype("timedelta64[D]"))
    if arguments.new_group:
        groups = pd.read_parquet(arguments.user_groups)
        is_new = rows.user_id.isin(groups.user_id[groups.group == arguments.new_group])
        rows = rows[~is_new | (days >= arguments.window_days + OPENING_NIGHT - 1)]
    rows.sort_values("day").to_parquet(path, index=False)


def open_log(arguments: argparse.Namespace, directory: Path) -> Log:
    day_count = arguments.window_days + arguments.nights + 1
    inputs: list[object]
    if arguments.log.startswith("synthetic:"):
        log = f"{arguments.log},days={day_count},first_day={FIRST_DAY}"
        inputs = [log, "--user-groups", f"{log},split=groups"]
    else:
        write_days(arguments, day_count, directory / "log.parquet")
        inputs = [directory / "log.parquet"]
        if arguments.user_groups:
            inputs += ["--user-groups", arguments.user_groups]
    return Log(arguments.dsgd, inputs + arguments.train_options.split(), arguments.window_days)


def compute_median_cosine(left: pd.DataFrame, right: pd.DataFrame) -> float:
    """Return the median over the common items."""
    items = left.merge(right, on="id")
    rows = np.stack([np.stack(list(items[name])) for name in ("features_x", "features_y")])
    norms = np.linalg.norm(rows, axis=2).prod(axis=0)
    return float(np.median(rows.prod(axis=0).sum(axis=1)[norms > 0] / norms[norms > 0]))


def run_chain(log: Log, model: Path, night_count: int, *options: object) -> pd.DataFrame:
    """Continue `model` in place. Return the metrics by night."""
    results = {}
    for night in range(1, night_count + 1):
        previous_items = pd.read_parquet(model / "items.parquet")
        results[night] = log.train_night(night, model, "--warm-start", model, *options)
        items = pd.read_parquet(model / "items.parquet")
        results[night]["cosine"] = compute_median_cosine(previous_items, items)
    return pd.DataFrame.from_dict(results, orient="index")


def run_cold_starts(log: Log, model: Path, nights: list[int], *options: object) -> pd.DataFrame:
    results = {
        night: log.train_night(night, model, f"--seed={night}", *options) for night in nights
    }
    return pd.DataFrame.from_dict(results, orient="index")


def print_table(warm: pd.DataFrame, cold: pd.DataFrame, new_group: str | None) -> None:
    print("| | Cold | Warm / cold | Standard error | Lowest night |\n|---|---|---|---|---|")
    for name in cold:
        is_measured = cold[name].notna() & warm[name].reindex(cold.index).notna()
        nights = cold.index[is_measured & ((name != new_group) | (cold.index >= OPENING_NIGHT + 2))]
        values, expected = warm[name][nights], cold[name][nights]
        mean = max(expected.mean(), 1e-12)
        ratios = (values.mean() / mean, (values - expected).sem() / mean, (values / expected).min())
        print(f"| {name} | {mean:.4g} |", *(f"{ratio:.3f} |" for ratio in ratios))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("log")
    parser.add_argument("--user-groups", type=Path, help="Parquet with user_id and group")
    parser.add_argument(
        "--new-group",
        help=f"has its first rows on night {OPENING_NIGHT}, and is measured from its third night",
    )
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--nights", type=int, default=14)
    parser.add_argument("--measured-nights", type=int, nargs="+", help="default: all")
    parser.add_argument("--train-options", default="", help="for every `dsgd train`")
    parser.add_argument("--cold-options", default="", help="for the cold starts")
    parser.add_argument("--chain-options", default="", help="for the chain, night 0 included")
    arguments = parser.parse_args()
    cold_options, chain_options = arguments.cold_options.split(), arguments.chain_options.split()
    with tempfile.TemporaryDirectory() as temporary:
        log = open_log(arguments, Path(temporary))
        warm_model, cold_model = Path(temporary) / "warm", Path(temporary) / "cold"
        log.train_night(0, cold_model, *cold_options)
        rotated = run_chain(log, cold_model, 1, "--initialization=random", *cold_options)
        log.train_night(0, warm_model, *chain_options)
        warm = run_chain(log, warm_model, arguments.nights, *chain_options)
        nights = arguments.measured_nights or list(warm.index)
        print_table(
            warm, run_cold_starts(log, cold_model, nights, *cold_options), arguments.new_group
        )
    print(
        f"\nMedian cosine of an item between two nights: {warm.cosine.mean():.2f}, "
        f"and {rotated.cosine.mean():.2f} for a rotated cold start with the same seed"
    )


if __name__ == "__main__":
    main()
