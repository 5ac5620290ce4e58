"""A publication is not mistaken for one of another catalog or with other recommendations."""

import json
import os

import pyarrow.parquet as pq
from support.local_cluster import run_dsgd

JOB = ("submit", "--model", "m", "--rank", 4, "--epochs", 1, "--wait")


def test_a_new_catalog_does_not_take_over_the_root_of_a_lost_one(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    job = (*JOB, "synthetic:ratings=5000")
    publication = ("--publish", tmp_path / "root/{version}", "--keep-versions", 1, "--overwrite")
    cluster.run(*job, *publication)
    cluster.kill(*cluster.list_nodes(), wipe=True)
    run_dsgd("cluster", "start", "--directory", cluster.directory, expected_exit_code=None)
    cluster.run("cluster", "create")
    cluster.start()
    cluster.run(*job)
    assert "new location" in cluster.run(*job, *publication, expected_exit_code=1).stderr
    assert (tmp_path / "root/1/model.json").exists()


def test_different_recommendations_have_different_part_names(start_cluster, tmp_path):
    """With equal names, a reader mixes two versions while a fixed directory is exchanged."""
    cluster = start_cluster(1, "--meta-nodes", 1)
    names = []
    for offset in (1, 2, 3):
        rows = (f"{index % 31},{index % 17},{index % 4 + offset}\n" for index in range(256))
        path = tmp_path / f"{offset}.csv"
        path.write_text("user_id,item_id,value\n" + "".join(rows))
        cluster.run(
            *JOB, path, "--publish", tmp_path / "model", "--publish-top-k", 3, "--overwrite"
        )
        names.append(set(os.listdir(tmp_path / "model/recommendations.parquet")))
    assert names[0] & names[1] == (names[0] | names[1]) & names[2] == {"_SUCCESS"}
    assert len(names[0]) == len(names[2]) > 1
    inode = (tmp_path / "model").stat().st_ino
    cluster.run("model", "publish", "m", tmp_path / "model", "--top-k", 3)
    assert set(os.listdir(tmp_path / "model/recommendations.parquet")) == names[2]
    assert (tmp_path / "model").stat().st_ino == inode


def test_different_ranking_tables_have_different_part_names(tmp_path):
    run_dsgd("train", "synthetic:ratings=5000", "--rank", 4, "--output", tmp_path / "model")
    query = (
        "recommend",
        tmp_path / "model",
        "--all-users",
        "--top-k",
        3,
        "--output",
        tmp_path / "table",
    )
    run_dsgd(*query)
    first, second, _ = pq.read_table(tmp_path / "table")["items"][0].as_py()
    names = [set(os.listdir(tmp_path / "table"))]
    for excluded_id in (first, second, second):
        run_dsgd(*query, "--exclude", excluded_id, "--overwrite")
        names.append(set(os.listdir(tmp_path / "table")))
    assert names[0] & names[1] == (names[0] | names[1]) & names[2] == {"_SUCCESS"}
    assert names[2] == names[3] and len(names[3]) == len(names[0])


def test_publishing_a_version_again_keeps_its_recommendations(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    location = tmp_path / "model"
    cluster.run(*JOB, "synthetic:ratings=5000", "--publish", location, "--publish-top-k", 3)
    paths = set(location.rglob("*"))
    cluster.run("model", "publish", "m@1", location)
    assert set(location.rglob("*")) == paths
    cluster.run(*JOB, "synthetic:ratings=6000", "--publish", location, "--overwrite")
    assert not (location / "recommendations.parquet").exists()


def test_repairing_the_metadata_does_not_delete_the_recommendations(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    location = tmp_path / "model"
    cluster.run(*JOB, "synthetic:ratings=5000", "--publish", location, "--publish-top-k", 3)
    paths, text = set(location.rglob("*")), (location / "model.json").read_text()
    (location / "model.json").write_text(json.dumps(json.loads(text) | {"global_bias": 9}))
    result = cluster.run("model", "publish", "m@1", location, "--overwrite", expected_exit_code=1)
    assert "pass --top-k" in result.stderr and set(location.rglob("*")) == paths
    cluster.run("model", "publish", "m@1", location, "--top-k", 3, "--overwrite")
    assert (location / "model.json").read_text() == text and set(location.rglob("*")) == paths
