"""The same ratings and options give the same bytes on any threads, workers and input layout."""

import numpy as np
import pytest
from support.local_cluster import LocalCluster, run_dsgd, run_dsgd_json
from support.ratings import create_ratings, read_files


def write_layouts(rows, directory):
    """Write `rows` as one CSV file, shuffled Parquet parts and shuffled gzip TSV parts."""
    rows.to_csv(directory / "one.csv", index=False)
    shuffled = rows.sample(frac=1, random_state=1)
    for index, part in shuffled.groupby(np.arange(len(rows)) % 7):
        (directory / f"parquet/day={index}").mkdir(parents=True)
        part.to_parquet(directory / f"parquet/day={index}/part.parquet", row_group_size=500)
    (directory / "parquet/_SUCCESS").touch()
    (directory / "parquet/day=0/.part.parquet.crc").write_bytes(b"crc")
    (directory / "tsv").mkdir()
    for index, part in shuffled[::-1].groupby(np.arange(len(rows)) // 9000):
        part.to_csv(directory / f"tsv/{index}.tsv.gz", sep="\t", index=False)


@pytest.fixture(scope="module")
def jobs(tmp_path_factory):
    """By objective: the directory of its inputs and of the model `expected`, and its options."""
    jobs = {}
    for objective in ("ratings", "plays"):
        directory = tmp_path_factory.mktemp(objective)
        rows = create_ratings(objective, user_count=1000, item_count=400)[0]
        repeated = rows[::10].assign(value=rows.value[::10] + 1)
        write_layouts(rows.merge(repeated, how="outer"), directory)
        options = ["--objective", objective, "--epochs", 3, "--validation-fraction", 0.1]
        options += ["--grid-size", 19]
        run_dsgd("train", "one.csv", *options, "--threads=1", "--output=expected", cwd=directory)
        jobs[objective] = directory, options
    return jobs


@pytest.mark.parametrize("layout", ["parquet", "tsv"])
def test_many_threads(jobs, layout, tmp_path):
    for directory, options in jobs.values():
        run_dsgd_json(
            "train",
            directory / layout,
            *options,
            "--threads=7",
            "--output",
            tmp_path,
            "--overwrite",
        )
        assert read_files(tmp_path) == read_files(directory / "expected")


@pytest.mark.parametrize("worker_count", [1, 3, 16])
def test_clusters(jobs, worker_count, tmp_path):
    with LocalCluster(tmp_path / "cluster", worker_count, "--meta-nodes", 3) as cluster:
        for objective, (directory, options) in jobs.items():
            for layout in ("one.csv", "parquet", "tsv"):
                cluster.run("submit", directory / layout, *options, "--model", objective, "--wait")
                cluster.run(
                    "model", "export", objective, "--output", tmp_path / "model", "--overwrite"
                )
                assert read_files(tmp_path / "model") == read_files(directory / "expected"), layout


@pytest.fixture(scope="module")
def ring_cluster(tmp_path_factory):
    """Four workers. Of three, each holds every segment, so that no row crosses the network."""
    with LocalCluster(tmp_path_factory.mktemp("ring"), 4) as cluster:
        yield cluster


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_compact_items_halve_the_traffic(ring_cluster, tmp_path, objective):
    job = ("synthetic:ratings=1000000", "--objective", objective, "--validation-fraction", 0.1)
    full, compact = (
        ring_cluster.run_json(
            "submit", *job, "--item-precision", precision, "--model", precision, "--wait"
        )
        for precision in ("full", "compact")
    )
    assert compact["training_bytes_sent"] < 0.6 * full["training_bytes_sent"]
    metric, tolerance = ("rmse", 0.002) if objective == "ratings" else ("ndcg_at_10", 0.03)
    assert compact["validation"][metric] == pytest.approx(full["validation"][metric], rel=tolerance)
    local = run_dsgd_json("train", *job, "--item-precision", "compact", "--output", tmp_path / "m")
    assert local["digest"] == compact["digest"] != full["digest"]


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_core_start_gives_the_local_model_with_less_traffic(ring_cluster, tmp_path, objective):
    source = "synthetic:ratings=1500000,ratings_per_user=25,ratings_per_item=25"
    job = (source, "--objective", objective, "--rank", 32, "--initialization")
    random, core = (
        ring_cluster.run_json("submit", *job, start, "--model", f"{start}-start", "--wait")
        for start in ("random", "core")
    )
    assert 0 < core["dataset"]["head_item_count"] < core["dataset"]["item_count"]
    assert core["training_bytes_sent"] < 0.4 * random["training_bytes_sent"]
    local = run_dsgd_json("train", *job, "core", "--output", tmp_path / "model")
    assert core["digest"] == local["digest"]


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_validation_moves_few_rows(ring_cluster, tmp_path, objective):
    source = "synthetic:ratings=1000000,ratings_per_item=70,test_ratings=500"
    job = (source, "--objective", objective, "--epochs", 2)
    validation = ("--validation", f"{source},split=test")
    plain, validated = (
        ring_cluster.run_json("submit", *job, *options, "--model", objective, "--wait")
        for options in ((), validation)
    )
    assert validated["training_bytes_sent"] < 1.05 * plain["training_bytes_sent"]
    local = run_dsgd_json("train", *job, *validation, "--output", tmp_path / "model")
    assert validated["validation"] == local["validation"]
