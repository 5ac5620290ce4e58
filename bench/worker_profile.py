#!/usr/bin/env python3
"""Print where a worker's host spends its CPU time during the epochs of one plays job.

Run it as root on the host, from before the first epoch until after the last. It needs `perf` and an
executable with symbols.
"""

from __future__ import annotations

import argparse
import re
import subprocess
import tempfile
from collections import Counter

SAMPLES_PER_SECOND = 99
SAMPLE_PATTERN = re.compile(
    r"\s*(?P<command>.*?)\s+(?P<pid>\d+)/(?P<tid>\d+)\s+[\d.]+:\s+\w+ "
    r"(?P<symbol>.*) \((?P<file>.*)\)$"
)


def record_samples(seconds: int) -> list[re.Match[str]]:
    with tempfile.TemporaryDirectory() as directory:
        record = f"perf record -q -a -e cpu-clock -F {SAMPLES_PER_SECOND} sleep {seconds}"
        subprocess.run(record.split(), cwd=directory, check=True)
        script = ["perf", "script", "-F", "comm,pid,tid,time,ip,sym,dso"]
        lines = subprocess.check_output(script, cwd=directory, text=True).splitlines()
    return [sample for line in lines if (sample := SAMPLE_PATTERN.match(line))]


def classify_sample(sample: re.Match[str]) -> str:
    if re.search("idle|halt", sample["symbol"]):
        return "idle"
    thread = sample["command"].split("/")[0]
    if thread == "dsgd":
        thread = "event loop" if sample["pid"] == sample["tid"] else "compute threads"
    return f"{thread}, {'kernel' if 'kernel' in sample['file'] else 'user'}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, required=True, help="how long to record")
    samples = record_samples(parser.parse_args().seconds)
    indices = [index for index, sample in enumerate(samples) if "EncodeRows" in sample["symbol"]]
    if not indices:
        parser.error("no sample is in EncodeRows: did a job with compact item rows run?")
    samples = samples[indices[0] : indices[-1]]
    for names in (map(classify_sample, samples), (sample["symbol"] for sample in samples)):
        for name, count in Counter(names).most_common(20):
            print(f"{count / SAMPLES_PER_SECOND:8.2f} core-seconds  {name[:90]}")
        print()


if __name__ == "__main__":
    main()
