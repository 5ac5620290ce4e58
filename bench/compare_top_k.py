#!/usr/bin/env python3
"""Compare `dsgd recommend --all-users` and `similar --all-items` with Faiss and Spark.

    taskset -c 0-7 bench/compare_top_k.py MODEL --exclude-rated data/train [--spark PYTHON]

All programs get the CPUs of this process, and their runs alternate. dsgd's time is that of the
whole command: it starts, reads the model and the input, leaves out the rated items and writes
Parquet. The others' time is only that of the search, with the factors in memory and nothing left
out. They search a sample of the rows if there are too many, and their time is then scaled up.
compare_spark.py describes the environment for Spark.
"""

from __future__ import annotations

import argparse
import json
import os
import resource
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Faiss is fastest with one single-threaded search per CPU. OpenBLAS reads this when it is loaded.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

import faiss
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
from dsgd_cli import run_json
from numpy.typing import NDArray

CHECKED_ROW_COUNT = 1000
Vectors = NDArray[np.float32]


def read_vectors(table: Path, max_row_count: int | None = None) -> tuple[Any, Vectors, Vectors]:
    """Return the ids, features and biases of the first rows, which are a random sample."""
    dataset = pyarrow.dataset.dataset(table)
    rows = dataset.to_table() if max_row_count is None else dataset.head(max_row_count)
    features = np.array(pc.list_flatten(rows["features"]).to_numpy()).reshape(len(rows), -1)
    return rows["id"].combine_chunks(), features, rows["bias"].to_numpy()


class Comparison:
    """The search for one side of a model, as an inner product."""

    def __init__(self, arguments: argparse.Namespace, side: str, directory: Path) -> None:
        self.arguments = arguments
        self.side = side
        self.directory = directory
        self.thread_count = len(os.sched_getaffinity(0))
        dataset = json.loads((arguments.model / "model.json").read_text())["dataset"]
        self.row_count = dataset[f"{side}_count"]
        self.item_ids, items, biases = read_vectors(arguments.model / "items.parquet")
        sample_size = max(arguments.max_pairs // len(items), 256 * self.thread_count)
        self.ids, queries, _ = read_vectors(arguments.model / f"{side}s.parquet", sample_size)
        if side == "item":
            faiss.normalize_L2(items)
            faiss.normalize_L2(queries)
        elif biases.any():
            items = np.column_stack([items, biases])
            queries = np.column_stack([queries, np.ones(len(queries), np.float32)])
        self.items, self.queries = items, queries
        self.index = faiss.IndexFlatIP(items.shape[1])
        self.index.add(items)

    def run_dsgd(self, *options: object) -> float:
        """Return the seconds that the command took."""
        command = "recommend" if self.side == "user" else "similar"
        options += (
            "--top-k",
            self.arguments.top_k,
            "--output",
            self.directory / "table",
            "--overwrite",
        )
        start_time = time.monotonic()
        run_json(self.arguments.dsgd, command, self.arguments.model, *options)
        return time.monotonic() - start_time

    def run_subset(self, ids: Any) -> float:
        path = self.directory / "ids.txt"
        path.write_text("".join(f"{row_id}\n" for row_id in ids.to_pylist()), encoding="utf-8")
        return self.run_dsgd(f"--{self.side}-file", path)

    def time_dsgd(self) -> float:
        if self.side == "item" and self.row_count > self.arguments.max_similar_items:
            fixed_seconds = self.run_subset(self.item_ids[:1])
            # Every part of the model gets some of the sample.
            step = self.row_count // self.arguments.max_similar_items + 1
            seconds = self.run_subset(self.item_ids[::step]) - fixed_seconds
            return float(fixed_seconds + seconds * step)
        options: list[object] = [f"--all-{self.side}s"]
        if self.side == "user" and self.arguments.exclude_rated:
            options += ["--exclude-rated", self.arguments.exclude_rated]
        return self.run_dsgd(*options)

    def search_faiss(self, queries: Vectors, top_k: int) -> Vectors:
        """Return the best scores of each query."""

        def search_chunk(chunk: Vectors) -> Any:
            faiss.omp_set_num_threads(1)
            return self.index.search(chunk, top_k)[0]

        with ThreadPoolExecutor(self.thread_count) as pool:
            chunks = np.array_split(queries, self.thread_count)
            return np.concatenate(list(pool.map(search_chunk, chunks)))

    def time_faiss(self) -> float:
        start_time = time.monotonic()
        self.search_faiss(self.queries, self.arguments.top_k)
        return float((time.monotonic() - start_time) * self.row_count / len(self.queries))

    def time_spark(self) -> float:
        np.savez(self.directory / "factors.npz", user=self.queries, item=self.items)
        script = Path(__file__).with_name("spark_top_k.py")
        command = [self.arguments.spark, script, self.directory, str(self.arguments.top_k)]
        seconds = float(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
        return float(seconds * self.row_count / len(self.queries))

    def compute_max_score_difference(self) -> float:
        """Return the most by which an item of dsgd scores below Faiss's at the same position."""
        ids, queries = self.ids[:CHECKED_ROW_COUNT], self.queries[:CHECKED_ROW_COUNT]
        self.run_subset(ids)
        table = pyarrow.dataset.dataset(self.directory / "table").to_table()
        table = table.take(pc.index_in(ids, table["id"].combine_chunks()))
        rows = pc.index_in(pc.list_flatten(table["items"]), self.item_ids).to_numpy()
        actual = np.einsum("qkr,qr->qk", self.items[rows.reshape(len(ids), -1)], queries)
        own_count = int(self.side == "item")
        expected = self.search_faiss(queries, self.arguments.top_k + own_count)[:, own_count:]
        return float(np.abs(expected - actual).max())

    def run(self) -> dict[str, object]:
        timers = {"dsgd": self.time_dsgd, "faiss": self.time_faiss}
        if self.arguments.spark and self.side == "user":
            timers["spark"] = self.time_spark
        seconds: dict[str, list[float]] = {name: [] for name in timers}
        cpu_seconds = []
        for _ in range(self.arguments.repeats):
            for name, timer in timers.items():
                previous = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
                seconds[name].append(round(timer(), 3))
                if name == "dsgd":
                    current = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
                    cpu_seconds.append(round(current - previous, 2))
        return {
            "side": self.side,
            "rows": self.row_count,
            "items": len(self.items),
            "sampled_rows": len(self.queries),
            "threads": self.thread_count,
            **seconds,
            "dsgd_cpu": cpu_seconds,
            "max_score_difference": self.compute_max_score_difference(),
        }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("model", type=Path)
    parser.add_argument("--exclude-rated", metavar="INPUT")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--spark", metavar="PYTHON", help="the Python of Spark's environment")
    parser.add_argument("--sides", nargs="+", choices=["user", "item"], default=["user", "item"])
    parser.add_argument("--top-k", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--max-pairs", type=int, default=4 * 10**9, help="limits the sample")
    parser.add_argument(
        "--max-similar-items", type=int, default=130_000, help="above it, dsgd is sampled too"
    )
    arguments = parser.parse_args()
    pa.set_cpu_count(len(os.sched_getaffinity(0)))
    for side in arguments.sides:
        with tempfile.TemporaryDirectory(prefix="dsgd-") as directory:
            print(json.dumps(Comparison(arguments, side, Path(directory)).run()), flush=True)


if __name__ == "__main__":
    main()
