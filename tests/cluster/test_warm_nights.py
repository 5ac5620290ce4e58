"""Nights with `--initialization previous` train fewer epochs, at a cold start's quality."""

import json

import pytest
from support.local_cluster import run_dsgd_json

LOG = "synthetic:users=20000,days=13,first_day=2027-01-01"


def list_night_options(night):
    return [
        *(LOG, "--objective=plays", "--rank=16", "--time-column=day"),
        "--initialization=previous",
        *(f"--since=2027-01-{1 + night:02}", f"--validation-after=2027-01-{11 + night}"),
        f"--until=2027-01-{12 + night}",
    ]


@pytest.mark.parametrize("refit", [[], ["--refit"]])
def test_a_version_and_its_export_give_the_same_short_night(shared_cluster, tmp_path, refit):
    name = f"nights{len(refit)}"

    def submit_night(night):
        options = [*list_night_options(night), *refit, "--model", name, "--warm-start", name]
        return shared_cluster.run_json("submit", *options, "--max-regression=0.1", "--wait")

    cold = submit_night(0)
    submit_night(1)
    shared_cluster.run("model", "export", name, "--output", tmp_path / "export")
    warm = submit_night(2)
    assert warm["epochs_committed"] == 3 * (1 + len(refit)) < cold["epochs_committed"]

    local = ["train", *list_night_options(2), *refit, "--output"]
    from_export = run_dsgd_json(*local, tmp_path / "warm", "--warm-start", tmp_path / "export")
    assert from_export["digest"] == warm["digest"]
    assert json.loads((tmp_path / "warm/model.json").read_text())["warm_start_share"] == 1
    expected = run_dsgd_json(*local, tmp_path / "cold")
    assert expected["epochs_committed"] == cold["epochs_committed"]
    for key in ["validation"] + ["refit_validation"] * len(refit):
        assert warm[key]["ndcg_at_10"] > 0.93 * expected[key]["ndcg_at_10"]
