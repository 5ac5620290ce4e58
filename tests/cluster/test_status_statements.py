"""What the status page says after an operator's commands, without a browser."""

import re

from support.local_cluster import wait_until

JOB = ["synthetic:ratings=5000", "--rank=4", "--epochs=1"]


def read_page(cluster):
    return cluster.request("meta-0", "/")[1].decode()


def read_job_row(cluster, job_id):
    return re.search(rf'id="jobs-{job_id}".*?</tr>', read_page(cluster), re.DOTALL)[0]


def test_a_job_without_workers_has_one_state_and_its_cancellation_is_no_alarm(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1")
    cluster.run("cluster", "drain", "worker-0")
    job_id = cluster.run_json("submit", *JOB, "--model=m")["job_id"]
    wait_until(lambda: "no worker is in service" in read_job_row(cluster, job_id), "a reason")
    assert "running" not in read_job_row(cluster, job_id)
    cluster.run("job", "cancel", job_id)
    assert "The last job of" not in read_page(cluster)


def test_the_deletion_of_a_model_ends_its_alarm_until_another_job_fails(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes=1")
    failing_job = ["submit", tmp_path / "missing.csv", "--model=m", "--wait"]
    cluster.run("submit", *JOB, "--model=m", "--wait")
    cluster.run(*failing_job, expected_exit_code=1)
    assert "The last job of" in read_page(cluster)
    cluster.run("model", "delete", "m", "--all")
    cluster.kill("meta-0")
    cluster.restart_node("meta-0")
    cluster.run("model", "list")
    assert "The last job of" not in read_page(cluster)
    assert b'dsgd_model_last_job_failed{model="m"} 0' in cluster.request("meta-0", "/metrics")[1]
    cluster.run(*failing_job, expected_exit_code=1)
    cluster.run(*re.search("<code>dsgd (model delete .*?)</code>", read_page(cluster))[1].split())
    assert "The last job of" not in read_page(cluster)


def test_a_candidate_without_its_shards_is_not_offered(start_cluster):
    cluster = start_cluster(3, "--meta-nodes=1")
    options = ["--model=m", "--validation-fraction=0.1", "--quality-threshold=0.01", "--wait"]
    job_id = cluster.run_json("submit", *JOB, *options, expected_exit_code=None)["job_id"]
    assert "dsgd model promote" in read_page(cluster)
    cluster.kill(*cluster.list_workers())
    wait_until(lambda: "candidate unavailable" in read_job_row(cluster, job_id), "the loss")
    assert "has a candidate from" not in read_page(cluster)


def test_a_wrong_query_gets_a_page_that_names_the_error(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1")
    for query, expected_status, expected_text in [
        ("job=nope", 404, "there is no job"),
        ("model=%3Cb%3E", 404, "there is no model"),
        ("page=abc", 400, "page"),
    ]:
        status, body = cluster.request("meta-0", f"/?{query}")
        assert status == expected_status
        assert re.search(f'<p id="health" class="alert">[^<]*{expected_text}', body.decode())
        assert b"<b>" not in body
