"""The values of a scale with few levels are not mistaken for codes."""

import numpy as np
import pytest
from support.local_cluster import run_dsgd_json
from support.ratings import create_ratings


@pytest.mark.parametrize(
    ("levels", "stray_values"),
    [
        ([0, 100], [1]),
        ([0, -100], [1]),
        ([0, 100], [1, 2, 3] * 2),
        ([1, 1000], [1.5]),
        ([0, 0.02, 1], []),
        ([-1, 0, 0.01, 1], []),
    ],
    ids=str,
)
def test_no_level_of_a_scale_is_clipped(tmp_path, levels, stray_values):
    rows = create_ratings()[0]
    values = np.array(levels, float)[rows.item_id % len(levels)]
    values[: len(stray_values)] = stray_values
    rows.assign(value=values).to_parquet(tmp_path / "rows", index=False)
    job = ["train", tmp_path / "rows", "--rank=8", "--overwrite", "--output", tmp_path / "model"]
    status = run_dsgd_json(*job)
    assert status["warnings"] == []
    assert status["digest"] == run_dsgd_json(*job, "--outliers=keep")["digest"]
