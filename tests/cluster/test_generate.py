"""`dsgd generate`, with its files read back by pyarrow."""

import json
import pathlib
import subprocess

import pyarrow.dataset
import pytest

DSGD = pathlib.Path(__file__).parents[2] / "build/release/dsgd"


def start_generate(directory, *options):
    command = [DSGD, "generate", "--ratings", "300000", "--json", *options]
    return subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_concurrent_shards_write_the_whole_data_set(tmp_path, file_format):
    options = ["--output", "data", "--format", file_format, "--kind", "plays"]
    processes = [start_generate(tmp_path, *options, "--shard", f"{index}/3") for index in range(3)]
    reports = [json.loads(process.communicate()[0]) for process in processes]
    train, test = (
        pyarrow.dataset.dataset(tmp_path / "data" / split, format=file_format).to_table()
        for split in ("train", "test")
    )
    assert train.column_names == ["user_id", "item_id", "value"]
    assert len(train) == sum(report["train_rating_count"] for report in reports) == 300_000
    assert len(test) == sum(report["test_rating_count"] for report in reports) > 0
    assert len(train["user_id"].unique()) == reports[0]["user_count"] == 300_000 // 62
    assert train["value"].to_numpy().min() == 1


@pytest.mark.parametrize(
    "options",
    [["--output", ""], ["--output", "data", "--shard", "2/2"], ["--output", "data", "--kind", "x"]],
)
def test_usage_errors_write_nothing(tmp_path, options):
    process = start_generate(tmp_path, *options)
    assert json.loads(process.communicate()[0])["error"]
    assert process.returncode == 2
    assert not list(tmp_path.iterdir())
