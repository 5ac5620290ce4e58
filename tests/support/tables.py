"""Rows and fixtures for the tests of Delta and Iceberg tables."""

import datetime

import dsgd
import pyarrow as pa
import pytest
from support.local_cluster import DSGD_BINARY

ROWS = pa.Table.from_pylist(
    [
        {
            "user_id": index // 6,
            "item_id": index % 11,
            "value": float(index % 5 + 1),
            "day": datetime.date(2026, 1, index % 3 + 1),
            "hour": datetime.datetime(2026, 1, index % 3 + 1, 5, tzinfo=datetime.UTC),
            "region": ["north east", "50%/é"][index % 2],
        }
        for index in range(120)
    ]
)


@pytest.fixture
def train_digest(tmp_path, monkeypatch):
    """Returns a function that trains locally and returns the model's digest."""
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))

    def compute_digest(ratings, **options):
        status = dsgd.train(
            ratings, tmp_path / "model", rank=4, overwrite=True, progress=False, **options
        )
        assert not any("Iceberg" in warning for warning in status["warnings"])
        return status["digest"]

    return compute_digest
