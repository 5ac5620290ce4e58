#!/usr/bin/env python3
"""Time the top-k of all users with and without --group-items, locally and in a publication.

Users get random groups, and each group a random share of the items. The runs alternate, and the
table has the median CPU seconds and their range, with the ratio to the unrestricted median.
"""

from __future__ import annotations

import argparse
import os
import resource
import tempfile
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
from dsgd_cli import Cluster, run_json, start_cluster
from published_top_k import list_worker_directories


def write_tables(arguments: argparse.Namespace, directory: Path) -> None:
    users, items = (
        pd.read_parquet(directory / f"model/{side}.parquet", columns=["id"]).id
        for side in ("users", "items")
    )
    random = np.random.default_rng(0)
    groups = random.integers(arguments.groups, size=len(users)).astype(str)
    pd.DataFrame({"user_id": users, "group": groups}).to_parquet(directory / "groups")
    for share in arguments.shares:
        tables = [
            pd.DataFrame({"group": str(group), "item_id": items[random.random(len(items)) < share]})
            for group in range(arguments.groups)
        ]
        pd.concat(tables).to_parquet(directory / f"items-{share}", index=False)
    print(f"{len(users)} users, {len(items)} items, {arguments.groups} groups", flush=True)


def measure_cpu_seconds(cluster: Cluster) -> float:
    """Return the CPU time of the workers and of this process's finished commands."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    fields = [(path / "stat").read_text().split() for path in list_worker_directories(cluster)]
    ticks = sum(int(field[13]) + int(field[14]) for field in fields)
    return usage.ru_utime + usage.ru_stime + ticks / os.sysconf("SC_CLK_TCK")


def print_row(
    name: str, shares: list[float], cluster: Cluster, rank_items: Callable[[float], object]
) -> None:
    seconds: dict[float, list[float]] = {share: [] for share in [1, *shares]}
    for share in list(seconds) * 3:
        start = measure_cpu_seconds(cluster)
        rank_items(share)
        seconds[share].append(measure_cpu_seconds(cluster) - start)
    cells = [
        f"{np.median(runs):.2f} ({min(runs):.2f}-{max(runs):.2f}), "
        f"{np.median(runs) / np.median(seconds[1]):.2f}x"
        for runs in seconds.values()
    ]
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dsgd", type=Path)
    parser.add_argument("input", help="of plays")
    parser.add_argument("--groups", type=int, default=40)
    parser.add_argument("--shares", type=float, nargs="+", default=[0.4, 0.1, 0.01])
    parser.add_argument("--top-k", type=int, default=30)
    arguments = parser.parse_args()
    options = ["--workers", 3, "--threads", 1, "--meta-nodes", 1]
    with (
        tempfile.TemporaryDirectory() as temporary,
        start_cluster(arguments.dsgd, Path(temporary, "cluster"), *options) as cluster,
    ):
        directory = Path(temporary)
        model, groups = directory / "model", ["--user-groups", directory / "groups"]
        job = [arguments.input, "--objective=plays"]
        run_json(arguments.dsgd, "train", *job, "--progress=none", "--output", model)
        write_tables(arguments, directory)
        publication = ["--publish", model, "--overwrite", "--publish-top-k=1"]
        cluster.train_model("m", *job, *groups, *publication, "--replicas=1")

        def list_options(share: float) -> list[object]:
            items = ["--group-items", directory / f"items-{share}"] if share < 1 else []
            return ["--top-k", arguments.top_k, "--overwrite", *items]

        def recommend_items(share: float) -> object:
            query = ["--all-users", "--exclude-rated", arguments.input, *list_options(share)]
            query += ["--output", directory / "table", *(groups if share < 1 else [])]
            return run_json(arguments.dsgd, "recommend", model, *query)

        def publish_items(share: float) -> object:
            return cluster.run_json("model", "publish", "m", model, *list_options(share))

        print(f"| | All items | {' | '.join(f'{share:.0%}' for share in arguments.shares)} |")
        print_row("recommend", arguments.shares, cluster, recommend_items)
        print_row("model publish", arguments.shares, cluster, publish_items)


if __name__ == "__main__":
    main()
