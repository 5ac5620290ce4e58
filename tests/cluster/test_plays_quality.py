"""The ranking quality of `dsgd train` on generated plays. Results are deterministic."""

import pytest
from support.local_cluster import run_dsgd_json

SPECTRUM = "ratings=1000000,shape=spectrum,ratings_per_item=200"


@pytest.fixture(scope="module")
def train_plays(tmp_path_factory):
    def train(keys, *options):
        source = f"synthetic:{keys}"
        return run_dsgd_json(
            *("train", source, "--validation", f"{source},split=test", "--objective", "plays"),
            *(
                "--threads",
                2,
                "--output",
                tmp_path_factory.mktemp("plays") / "model",
                "--overwrite",
                *options,
            ),
        )

    return train


def get_ndcg(status):
    return status["validation"]["ndcg_at_10"]


@pytest.fixture(scope="module")
def default_status(train_plays):
    return train_plays(SPECTRUM)


def test_slowly_decaying_spectrum_is_learned(default_status):
    assert get_ndcg(default_status) > 4 * default_status["popularity"]["ndcg_at_10"]


def test_six_epochs_with_a_fine_grid_and_compact_rows_are_nearly_as_good(
    train_plays, default_status
):
    status = train_plays(SPECTRUM, "--epochs", 6, "--grid-size", 64, "--item-precision", "compact")
    assert get_ndcg(status) > 0.96 * get_ndcg(default_status)


def test_core_start_and_two_epochs_are_nearly_as_good(train_plays, default_status):
    status = train_plays(SPECTRUM, "--initialization", "core")
    assert status["epochs_committed"] == status["initialization_passes_committed"] == 2
    assert get_ndcg(status) > 0.97 * get_ndcg(default_status)


def test_more_epochs_are_not_worse(train_plays, default_status):
    assert get_ndcg(train_plays(SPECTRUM, "--epochs", 24)) > 0.99 * get_ndcg(default_status)


def test_fifty_items_without_structure_rank_as_well_as_popularity(train_plays):
    status = train_plays("ratings=1000000,ratings_per_user=5,ratings_per_item=20000")
    assert get_ndcg(status) > 0.99 * status["popularity"]["ndcg_at_10"]
