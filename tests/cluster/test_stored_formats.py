"""Every release opens the cluster directories and models that earlier releases stored."""

import json
import tarfile

import pyarrow.parquet as pq
import pytest
from fixtures.write_format_fixture import SOURCE, read_first_users
from support.local_cluster import REPOSITORY, LocalCluster, run_dsgd, run_dsgd_json


@pytest.fixture(params=["format-1"])
def stored_directory(request, tmp_path):
    with tarfile.open(REPOSITORY / "tests" / "fixtures" / f"{request.param}.tar.xz") as archive:
        archive.extractall(tmp_path / "stored", filter="data")
    return tmp_path / "stored"


def test_stored_models_recommend_and_warm_start(stored_directory, tmp_path):
    expected = json.loads((stored_directory / "expected.json").read_text())["recommendations"]
    user_ids = read_first_users(stored_directory / "models")
    assert sorted(user_ids) == ["plays", "ratings"]
    for name, user_id in user_ids.items():
        model = stored_directory / "models" / name
        assert run_dsgd_json("recommend", model, "--user", user_id) == expected[name]
        options = ("--objective", name, "--rank", 4, "--warm-start", model)
        run_dsgd("train", SOURCE, *options, "--output", tmp_path / name)
        assert json.loads((tmp_path / name / "model.json").read_text())["is_warm_start"]


def test_stored_cluster_keeps_its_jobs_and_versions(stored_directory, tmp_path):
    expected = json.loads((stored_directory / "expected.json").read_text())
    # The archive holds no credentials or ports, so the nodes get a new configuration.
    cluster = LocalCluster(tmp_path / "cluster", 2, "--meta-nodes", 1)
    cluster.start("--configure-only")
    for name in cluster.list_nodes():
        cluster.update_config(name, cluster_id=expected["cluster_id"])
        (stored_directory / name).rename(cluster.get_data_directory(name))
    with cluster:
        for job in expected["jobs"]:
            assert job.items() <= cluster.run_json("job", "status", job["job_id"]).items()
        assert cluster.run_json("job", "ledger", "job-000001") == expected["ledger"]
        assert cluster.run_json("job", "wait", expected["unfinished_job_id"])["version"] == 2
        for name in ("ratings", "plays"):
            cluster.run("model", "export", name, "--version", 1, "--output", tmp_path / name)
            for table in ("users.parquet", "items.parquet"):
                stored_table = pq.read_table(stored_directory / "models" / name / table)
                assert pq.read_table(tmp_path / name / table).equals(stored_table)
