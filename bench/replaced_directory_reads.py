"""Counts what PyArrow reads while a directory is exchanged (journal/design/publishing.md)."""

import argparse
import collections
import ctypes
import itertools
import multiprocessing
import shutil
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

PART_COUNT = 4
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def write_table(directory: Path, version: int, has_unique_names: bool) -> None:
    directory.mkdir()
    for part in range(PART_COUNT):
        name = f"part-{part}-{version if has_unique_names else 0}.parquet"
        pq.write_table(pa.table({"version": [version]}), directory / name)


def replace_repeatedly(target: Path, has_unique_names: bool, deletes_previous: bool) -> None:
    for version in itertools.count(1):
        staging = target.with_name(f".staging-{version}")
        write_table(staging, version, has_unique_names)
        paths = (AT_FDCWD, bytes(staging), AT_FDCWD, bytes(target))
        if ctypes.CDLL(None).renameat2(*paths, RENAME_EXCHANGE) != 0:
            raise OSError(f"cannot exchange {staging} and {target}")
        if deletes_previous:
            shutil.rmtree(staging)
        time.sleep(0.002)


def classify_read(target: Path) -> str:
    try:
        versions = pq.read_table(target).to_pydict().get("version", [])
    except (OSError, pa.ArrowException):
        return "error"
    if len(versions) < PART_COUNT:
        return "partial" if versions else "empty"
    return "whole" if len(set(versions)) == 1 else "mixed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reads", type=int, default=3000)
    read_count = parser.parse_args().reads
    for has_unique_names, deletes_previous in [(True, True), (True, False), (False, False)]:
        with tempfile.TemporaryDirectory() as directory:
            target = Path(directory, "table")
            write_table(target, 0, has_unique_names)
            first_inode = target.stat().st_ino
            writer = multiprocessing.get_context("spawn").Process(
                target=replace_repeatedly, args=(target, has_unique_names, deletes_previous)
            )
            writer.start()
            while writer.is_alive() and target.stat().st_ino == first_inode:
                time.sleep(0.01)
            counts = collections.Counter(classify_read(target) for _ in range(read_count))
            writer.kill()
            writer.join()
        print(f"{has_unique_names=}, {deletes_previous=}: {dict(counts)}")


if __name__ == "__main__":
    main()
