#!/usr/bin/env python3
"""Time each phase of one job on a local cluster, from generated Parquet files to an export.

The job runs twice and the second run is reported, as on a cluster that has been up for a while.
Both runs must give the same digest. Arguments after `--` are passed to `dsgd submit`.
"""

from __future__ import annotations

import argparse
import json
import sys
import tempfile
import time
from pathlib import Path

from dsgd_cli import run_json, start_cluster


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--ratings", type=int, default=100_000_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--objective", choices=["ratings", "plays"], default="ratings")
    parser.add_argument("--seed", type=int, default=0, help="of the generated data")
    parser.add_argument("--start-options", default="", help="for `dsgd cluster start`")
    parser.add_argument("submit_options", nargs="*")
    return parser.parse_args()


def measure_job(arguments: argparse.Namespace, directory: Path) -> dict[str, object]:
    data = directory / "data"
    run_json(
        *(arguments.dsgd, "generate", "--ratings", arguments.ratings, "--output", data),
        *("--kind", arguments.objective, "--seed", arguments.seed),
    )
    job = [data / "train", "--objective", arguments.objective, "--validation", data / "test"]
    options = ["--workers", arguments.workers, *arguments.start_options.split()]
    with start_cluster(arguments.dsgd, directory / "cluster", *options) as cluster:
        first = cluster.train_model("first", *job, *arguments.submit_options)
        status = cluster.train_model("second", *job, *arguments.submit_options)
        start_time = time.monotonic()
        cluster.run_json("model", "export", "second", "--output", directory / "model")
        export_seconds = time.monotonic() - start_time
    if first["digest"] != status["digest"]:
        sys.exit(f"the digests {first['digest']} and {status['digest']} differ")
    epoch_count = status["epochs_committed"]
    return {
        **{name: status[name] for name in ("grid_size", "attempt", "generation", "validation")},
        "epochs": epoch_count,
        "bytes_per_epoch": status["training_bytes_sent"] // epoch_count,
        "first_total_seconds": first["seconds"]["total"],
        "export_seconds": round(export_seconds, 3),
        "epoch_seconds": round(status["seconds"]["train"] / epoch_count, 4),
        **{f"{phase}_seconds": seconds for phase, seconds in status["seconds"].items()},
    }


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_job(arguments, Path(directory))))


if __name__ == "__main__":
    main()
