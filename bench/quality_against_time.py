#!/usr/bin/env python3
"""Plot NDCG@10 against the wall time of `dsgd train` on generated plays, for two releases.

Each point is a whole job with its own --epochs: the median and range of alternating runs. The new
release evaluates every model, on the same users. The script prints each run as a line of JSON.
"""

from __future__ import annotations

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import matplotlib.pyplot as plt
from dsgd_cli import run_json


@dataclass
class Point:
    dsgd: Path
    epoch_count: int
    ndcg: float = 0.0
    popularity_ndcg: float = 0.0
    seconds: list[float] = field(default_factory=list)


def measure_run(arguments: argparse.Namespace, point: Point) -> None:
    """Add one run's time to `point`. All runs give the same model, so only one is evaluated."""
    source = f"synthetic:ratings={arguments.plays},kind=plays,seed={arguments.seed}"
    threads = ("--threads", arguments.threads)
    with tempfile.TemporaryDirectory() as directory:
        model = Path(directory, "model")
        start_time = time.monotonic()
        run_json(
            *(point.dsgd, "train", source, "--objective", "plays", "--output", model),
            *("--epochs", point.epoch_count, "--progress", "none", *threads),
        )
        point.seconds.append(time.monotonic() - start_time)
        if len(point.seconds) == 1:
            metrics = run_json(
                *(arguments.new_dsgd, "evaluate", model, "--train", source),
                *("--test", f"{source},split=test", "--sample-users", 20000, *threads),
            )
            point.ndcg = metrics["ndcg_at_10"]
            point.popularity_ndcg = metrics["popularity_ndcg_at_10"]
    print(json.dumps({**vars(point), "load_average": os.getloadavg()[0]}, default=str), flush=True)


def write_plot(points: list[Point], output_path: Path) -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(7, 3.4), layout="constrained")
    for index, dsgd in enumerate(dict.fromkeys(point.dsgd for point in points)):
        series = [point for point in points if point.dsgd == dsgd]
        medians = [statistics.median(point.seconds) for point in series]
        label = subprocess.check_output([dsgd, "--version"], text=True).strip()
        color = f"C{index}"
        axes.plot(medians, [point.ndcg for point in series], "o:", color=color, label=label)
        for point, median in zip(series, medians, strict=True):
            axes.hlines(point.ndcg, min(point.seconds), max(point.seconds), color=color)
            axes.annotate(
                str(point.epoch_count),
                (median, point.ndcg),
                xytext=(-3, 7 if index else -14),
                textcoords="offset points",
                color=color,
            )
    axes.axhline(points[0].popularity_ndcg, color="gray", linestyle="--", label="Popularity")
    axes.set(xlabel="Seconds from start to written model (labels: epochs)", ylabel="NDCG@10")
    axes.set(xlim=(0, None), ylim=(0, 1.15 * max(point.ndcg for point in points)))
    axes.legend(loc="lower right")
    figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_dsgd", type=Path)
    parser.add_argument("new_dsgd", type=Path)
    parser.add_argument("--output", type=Path, required=True, help="an SVG or PNG file")
    parser.add_argument("--plays", type=int, default=250_000_000)
    parser.add_argument("--seed", type=int, default=23)
    parser.add_argument("--epochs", type=int, nargs="+", default=[3, 4, 5, 6])
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    releases = (arguments.old_dsgd, arguments.new_dsgd)
    points = [Point(dsgd, epoch_count) for epoch_count in arguments.epochs for dsgd in releases]
    for _ in range(arguments.repeats):
        for point in points:
            measure_run(arguments, point)
    write_plot(points, arguments.output)


if __name__ == "__main__":
    main()
