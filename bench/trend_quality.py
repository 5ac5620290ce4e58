#!/usr/bin/env python3
"""Measure what trends gain in next-period NDCG@10 (journal/design/item-trends.md).

LOG is Parquet with integer user_id and item_id, and timestamp in Unix seconds. Each window is a
night's job: it holds out its last period, chooses the exponent and refits. The test rows are the
new pairs of the next period. An item is new if all its plays are from the window's last 7 days.
The chart of a market ranks by the pairs that were first played in those days.

--als needs the package `implicit`. It gets the same half-life, and is tuned on the test rows of
each window, which favors it. Set OPENBLAS_NUM_THREADS=1.
"""

from __future__ import annotations

import argparse
import functools
import shlex
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
from dsgd_cli import run_json
from scipy.sparse import csr_matrix
from split_metrics import Floats, Ranker, read_rows, renumber_ids, search_minimum

DAY = 86_400
PAIR = ["user_id", "item_id"]
MAX_USER_COUNT = 10_000
ALS_ITERATIONS = (2, 4, 8)

Model = tuple[Floats, Floats]


def format_time(seconds: int) -> str:
    return str(np.datetime64(seconds, "s"))


def train_dsgd(
    arguments: argparse.Namespace, end: int, output: Path
) -> tuple[float, Model, Floats]:
    """Return the chosen exponent, the model and the items' trend scales."""
    status = run_json(
        *(arguments.dsgd, "train", arguments.log, "--objective=plays", "--time-column=timestamp"),
        *("--value-column=none", f"--half-life={arguments.window_days // 2}d", "--refit"),
        *("--since", format_time(end - arguments.window_days * DAY), "--until", format_time(end)),
        *("--validation-after", format_time(end - arguments.period_days * DAY)),
        *("--output", output, "--overwrite", "--progress=none", *shlex.split(arguments.options)),
    )
    model = read_rows(output / "users.parquet")[0], read_rows(output / "items.parquet")[0]
    scales = np.ones(len(model[1]), np.float32)
    if status["trend_exponent"] > 0:
        scales = pq.read_table(output / "items.parquet").sort_by("id")["trend_scale"].to_numpy()
    return status["trend_exponent"], model, scales[:, None]


def tune_als(pairs: pd.DataFrame, ranker: Ranker) -> Model:
    from implicit.cpu.als import AlternatingLeastSquares

    @functools.cache
    def train_als(a: float, regularization: float) -> tuple[float, Model]:
        confidences = (1 + a * np.log2(1 + pairs.value)).astype(np.float32)
        als = AlternatingLeastSquares(
            128, regularization, iterations=max(ALS_ITERATIONS), random_state=0
        )
        results = []

        def record_iteration(index: int, *_: object) -> None:
            if index + 1 in ALS_ITERATIONS:
                model = als.user_factors.copy(), als.item_factors.copy()
                results.append((ranker.compute_ndcg(*model), model))

        matrix = csr_matrix((confidences, (pairs.user_id, pairs.item_id)))
        als.fit(matrix, show_progress=False, callback=record_iteration)
        return max(results, key=lambda result: result[0])

    return train_als(*search_minimum(lambda *point: -train_als(*point)[0], 10, 50)[1])[1]


def create_charts(pairs: pd.DataFrame, markets: pd.Series[str]) -> Model:
    indices = pd.factorize(markets)[0]
    counts = np.zeros((pairs.item_id.max() + 1, indices.max() + 1), np.float32)
    np.add.at(counts, (pairs.item_id, indices[pairs.user_id]), pairs.is_recent + 1e-4)
    return np.eye(counts.shape[1], dtype=np.float32)[indices], counts


def measure_window(arguments: argparse.Namespace, rows: pd.DataFrame, end: int) -> pd.DataFrame:
    """Return NDCG@10 by slice and model."""
    ages = (end - rows.timestamp) / DAY
    rows = rows.assign(value=0.5 ** (ages / (arguments.window_days // 2)), is_recent=ages <= 7)
    window = rows[(ages > 0) & (ages <= arguments.window_days)]
    window = window.assign(value=window.value / window.value.max())
    pairs = window.groupby(PAIR, as_index=False).agg({"value": "sum", "is_recent": "all"})
    test = rows[(ages <= 0) & (ages > -arguments.period_days)][PAIR].drop_duplicates()
    test = test[~test.set_index(PAIR).index.isin(pairs.set_index(PAIR).index)]
    markets = pd.Series("", np.unique(pairs.user_id))
    if arguments.user_groups:
        markets.update(pd.read_parquet(arguments.user_groups).set_index("user_id").group)
    pairs, test = renumber_ids((pairs, test))
    slices = {"all": test}
    slices["new items"] = test[test.item_id.map(pairs.groupby("item_id").is_recent.all())]
    if arguments.user_groups:
        slices |= {str(name): part for name, part in test.groupby(markets.to_numpy()[test.user_id])}
    rankers = {
        name: Ranker((pairs, part), 10, MAX_USER_COUNT)
        for name, part in slices.items()
        if len(part)
    }

    with tempfile.TemporaryDirectory() as directory:
        exponent, (users, items), scales = train_dsgd(arguments, end, Path(directory, "model"))
    models = {"no trends": (users, items / scales), "dsgd": (users, items)}
    models["chart"] = create_charts(pairs, markets)
    if arguments.als:
        models["ALS"] = tune_als(pairs, rankers["all"])
    ndcgs = pd.DataFrame(
        {
            label: {name: ranker.compute_ndcg(*model) for name, ranker in rankers.items()}
            for label, model in models.items()
        }
    )
    cells = " ".join(f"{label} {value:.4f};" for label, value in ndcgs.loc["all"].items())
    user_count = len(rankers["all"].sample)
    print(f"{format_time(end)}: {user_count} users, exponent {exponent}; {cells}", flush=True)
    return ndcgs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("log", type=Path)
    parser.add_argument("--ends", type=float, nargs="+", required=True, help="quantiles of times")
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--period-days", type=int, default=1)
    parser.add_argument("--user-groups", type=Path, help="Parquet with user_id and group")
    parser.add_argument("--options", default="", help="further options of `dsgd train`")
    parser.add_argument("--als", action="store_true")
    arguments = parser.parse_args()
    rows = pd.read_parquet(arguments.log, columns=[*PAIR, "timestamp"])
    ends = [int(time) // DAY * DAY for time in rows.timestamp.quantile(arguments.ends)]
    windows = pd.concat(measure_window(arguments, rows, end) for end in ends)
    print(windows.groupby(level=0, sort=False).mean().round(4).to_string())


if __name__ == "__main__":
    main()
