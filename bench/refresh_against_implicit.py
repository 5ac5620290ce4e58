#!/usr/bin/env python3
"""Time `dsgd refresh` against `partial_fit_users` and `partial_fit_items` of `implicit`.

Run it in an environment with implicit. LOG is a directory of `dsgd generate --days`, whose last day
is the events. implicit starts from dsgd's factors and gets its matrices ready, with the history of
the active users, which it needs. Both use one thread, and the figures are CPU seconds.
"""

from __future__ import annotations

import argparse
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import run_json
from implicit.cpu.als import AlternatingLeastSquares
from scipy.sparse import csr_matrix


def read_factors(table: Path) -> tuple[pd.Index[str], np.ndarray]:
    rows = pd.read_parquet(table)
    return pd.Index(rows.id), np.stack(list(rows.features))


def time_implicit(model: Path, history: pd.DataFrame, events: pd.DataFrame) -> float:
    users, user_factors = read_factors(model / "users.parquet")
    items, item_factors = read_factors(model / "items.parquet")
    als = AlternatingLeastSquares(factors=item_factors.shape[1], num_threads=1)
    users = users.append(pd.Index(events.user_id.unique()).difference(users))
    items = items.append(pd.Index(events.item_id.unique()).difference(items))
    als.user_factors = np.pad(user_factors, ((0, len(users) - len(user_factors)), (0, 0)))
    als.item_factors = np.pad(item_factors, ((0, len(items) - len(item_factors)), (0, 0)))
    rows = pd.concat([history, events])
    indices = users.get_indexer(rows.user_id), items.get_indexer(rows.item_id)
    plays = csr_matrix((np.ones(len(rows), np.float32), indices))
    active_users = np.unique(users.get_indexer(events.user_id))
    new_items = np.arange(len(item_factors), len(items))
    user_plays, item_plays = plays[active_users], plays.T.tocsr()[new_items]
    start = time.process_time()
    als.partial_fit_users(active_users, user_plays)
    als.partial_fit_items(new_items, item_plays)
    return time.process_time() - start


def measure_child_seconds() -> float:
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("log", type=Path)
    arguments = parser.parse_args()
    *earlier_days, last_day = sorted((arguments.log / "train").glob("day=*"))
    history, events = pd.concat(map(pd.read_parquet, earlier_days)), pd.read_parquet(last_day)
    print(f"{len(events)} events of {events.user_id.nunique()} users")
    with tempfile.TemporaryDirectory() as directory:
        model = Path(directory, "model")
        job = ["--objective=plays", "--progress=none", "--output", model]
        run_json(arguments.dsgd, "train", *earlier_days, *job)
        for run in range(3):
            start = measure_child_seconds()
            options = ["--threads=1", "--output", Path(directory, f"refresh-{run}")]
            run_json(arguments.dsgd, "refresh", model, last_day, *options)
            seconds = measure_child_seconds() - start
            print(
                f"dsgd {seconds:.2f}, implicit {time_implicit(model, history, events):.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
