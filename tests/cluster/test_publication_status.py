"""What the status page and the metrics say about each location that a model was published to."""

import re

from test_publishing import JOB, fail_publication, run_job


def read_model_row(cluster, model):
    page = cluster.request(cluster.get_leader(), "/")[1].decode()
    row = re.search(f'<tr[^>]*id="models-{model}".*?</tr>', page, re.DOTALL)[0]
    return re.sub("<[^>]*>", "", row)


def has_alert(cluster, model):
    leader = cluster.get_leader()
    metrics, page = (cluster.request(leader, path)[1].decode() for path in ("/metrics", "/"))
    is_shown = bool(re.search(f'"alert">The publication of model <[^>]*>{model}<', page))
    assert f'dsgd_model_publication_failed{{model="{model}"}} {is_shown:d}' in metrics
    return is_shown


def test_the_page_names_the_version_that_each_location_serves(shared_cluster, tmp_path):
    for version in (1, 2):
        run_job(
            shared_cluster,
            "served",
            "--seed",
            version,
            "--publish",
            tmp_path / "fixed",
            "--overwrite",
        )
    for reference, location in [("2", "root/{version}"), ("1", "root/{version}"), ("1", "fixed")]:
        shared_cluster.run(
            "model", "publish", f"served@{reference}", tmp_path / location, "--overwrite"
        )
    row = read_model_row(shared_cluster, "served")
    assert f"succeeded, version 1 to {tmp_path}/fixed" in row
    assert f"succeeded, version 2 to {tmp_path}/root/2" in row
    assert row.count("succeeded") == 2


def test_only_a_publication_to_the_same_location_clears_an_alert(shared_cluster, tmp_path):
    location = tmp_path / "root/{version}"
    job = ["submit", *JOB, "--model", "repaired", "--publish", location]
    fail_publication(shared_cluster, tmp_path / "root/1", *job)
    shared_cluster.run("model", "publish", "repaired", tmp_path / "archive")
    assert has_alert(shared_cluster, "repaired")
    shared_cluster.run(*job, "--wait")
    assert not has_alert(shared_cluster, "repaired")


def test_deleting_the_version_clears_its_alert(shared_cluster, tmp_path):
    run_job(shared_cluster, "deleted")
    job = ["submit", *JOB, "--model", "deleted", "--publish", tmp_path / "model"]
    fail_publication(shared_cluster, tmp_path / "model", *job)
    assert has_alert(shared_cluster, "deleted")
    shared_cluster.run("model", "delete", "deleted", "--version", 2)
    assert not has_alert(shared_cluster, "deleted")
