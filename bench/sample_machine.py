#!/usr/bin/env python3
"""Print this machine's cumulative counters as lines of JSON until the process PID has exited.

Run it beside each worker, for phase_table.py. It needs only Linux and Python's standard library.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import time
from pathlib import Path

SECTOR_BYTES = 512
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_fields(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def read_cpu_counters(pid: int) -> dict[str, float]:
    """Return seconds per core."""
    ticks_per_second = TICKS_PER_SECOND * (os.cpu_count() or 1)
    machine = [int(field) / ticks_per_second for field in read_fields("/proc/stat")[0][1:9]]
    process = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return {
        "idle": machine[3] + machine[4],
        "steal": machine[7],
        "worker_user": int(process[11]) / ticks_per_second,
        "worker_system": int(process[12]) / ticks_per_second,
        "resident_bytes": int(process[21]) * os.sysconf("SC_PAGE_SIZE"),
    }


def read_network_counters(interface: str) -> dict[str, float]:
    """`unsent_bytes` is the current sum of the TCP send queues."""
    statistics = Path("/sys/class/net") / interface / "statistics"
    queues = [fields[4].split(":")[0] for fields in read_fields("/proc/net/tcp")[1:]]
    return {
        "received_bytes": int((statistics / "rx_bytes").read_text()),
        "sent_bytes": int((statistics / "tx_bytes").read_text()),
        "unsent_bytes": sum(int(queue, 16) for queue in queues),
    }


def read_disk_counters(device: str) -> dict[str, float]:
    fields = read_fields(Path("/sys/class/block") / device / "stat")[0]
    return {
        "read_bytes": int(fields[2]) * SECTOR_BYTES,
        "written_bytes": int(fields[6]) * SECTOR_BYTES,
        "disk_busy": int(fields[9]) / 1000,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", metavar="PID", type=int)
    parser.add_argument("--interface", required=True, help="the network interface of the peers")
    parser.add_argument("--device", required=True, help="the block device of the data directory")
    parser.add_argument("--interval", type=float, default=0.25, help="seconds")
    arguments = parser.parse_args()
    with contextlib.suppress(ProcessLookupError):
        while Path(f"/proc/{arguments.pid}").exists():
            sample = {"time": time.time()} | read_cpu_counters(arguments.pid)
            sample |= read_network_counters(arguments.interface)
            sample |= read_disk_counters(arguments.device)
            print(json.dumps({key: round(value, 3) for key, value in sample.items()}), flush=True)
            time.sleep(arguments.interval)


if __name__ == "__main__":
    main()
