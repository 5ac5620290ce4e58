"""model.json and the status record only what took effect."""

import json

import pytest
from support.local_cluster import run_dsgd_json
from support.ratings import create_ratings


@pytest.fixture
def job(tmp_path):
    create_ratings()[0].to_parquet(tmp_path / "rows", index=False)
    return [tmp_path / "rows", "--rank=8"]


def test_a_gate_warning_is_not_part_of_the_model(shared_cluster, job, tmp_path):
    job += ["--validation-fraction=0.2", "--max-regression=0.05", "--model=m", "--wait"]
    status = shared_cluster.run_json("submit", *job, "--publish", tmp_path / "1")
    shared_cluster.run("submit", *job, "--publish", tmp_path / "2")
    assert "the quality gate skipped" in status["warnings"][0]
    assert (tmp_path / "1/model.json").read_text() == (tmp_path / "2/model.json").read_text()


@pytest.mark.parametrize("options", [["--learning-rate=5"], ["--learning-rate=0.1", "--epochs=2"]])
def test_plays_record_the_effective_learning_rate(job, tmp_path, options):
    run_dsgd_json("train", *job, "--objective=plays", *options, "--output", tmp_path / "m")
    assert json.loads((tmp_path / "m/model.json").read_text())["options"]["learning_rate"] == 1


def test_validation_on_training_pairs_gives_a_warning(job, tmp_path):
    status = run_dsgd_json("train", *job, "--validation", job[0], "--output", tmp_path / "m")
    assert any("no validation metric" in warning for warning in status["warnings"])


def test_an_overflowing_rmse_is_not_reported(job, tmp_path):
    create_ratings()[1].assign(value=1e7).to_parquet(tmp_path / "test", index=False)
    job += ["--validation", tmp_path / "test", "--overwrite", "--output", tmp_path / "m"]
    assert run_dsgd_json("train", *job)["validation"]["rmse"] < 5
    status = run_dsgd_json("train", *job, "--outliers=keep", expected_exit_code=1)
    assert "overflows" in status["error"]
