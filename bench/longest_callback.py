#!/usr/bin/env python3
"""Print the CPU time of the longest event loop callbacks of a local cluster.

It runs one clean job, and then one in which a worker is killed. Nodes log callbacks from 2 ms on.
"""

from __future__ import annotations

import argparse
import os
import re
import shlex
import tempfile
import time
from pathlib import Path

from dsgd_cli import start_cluster
from submit_jobs import SETTLING_SECONDS, train_with_crash

CALLBACK_PATTERN = re.compile(r"a callback used ([\d.]+) ms")


def report_and_clear_logs(directory: Path, label: str) -> None:
    time.sleep(SETTLING_SECONDS)
    for role in ("worker", "meta"):
        durations: list[float] = []
        for log in directory.glob(f"logs/{role}*.log"):
            durations += map(float, CALLBACK_PATTERN.findall(log.read_text(errors="replace")))
            log.write_text("")
        print(f"{label}, {role}: {sorted(durations, reverse=True)[:5]} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", help="the input and options of `dsgd submit`, as one argument")
    parser.add_argument("--dsgd", type=Path, default=Path("build/release/dsgd"))
    parser.add_argument("--workers", type=int, default=5)
    arguments = parser.parse_args()
    os.environ["SPDLOG_LEVEL"] = "debug"
    options = ["--workers", arguments.workers, "--encrypt-loopback"]
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(arguments.dsgd, Path(directory), *options) as cluster,
    ):
        report_and_clear_logs(cluster.directory, "start")
        status = cluster.train_model("clean", *shlex.split(arguments.job))
        cluster.run_json("model", "delete", "clean", "--all")
        report_and_clear_logs(cluster.directory, "clean")
        pid = int((cluster.directory / "run/worker-0.pid").read_text().split()[0])
        train_with_crash(cluster, "crash", arguments.job, pid, status["seconds"]["train"] / 4)
        report_and_clear_logs(cluster.directory, "crash")


if __name__ == "__main__":
    main()
