"""read_token of cluster.json allows monitoring, and nothing else."""

import base64
import json

from support.catalog_cluster import JOB
from support.local_cluster import run_dsgd


def test_the_read_token_allows_only_status_requests(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    job_id = cluster.run_json("submit", *JOB, "--model", "m", "--wait")["job_id"]
    config = json.loads(cluster.cluster_file.read_text())
    bearer = {"Authorization": f"Bearer {config['read_token']}"}
    password = base64.b64encode(f"user:{config['read_token']}".encode()).decode()

    assert cluster.request("meta-0", "/", headers={"Authorization": f"Basic {password}"})[0] == 200
    for path in ("/metrics", "/health/live", "/health/ready"):
        for name in cluster.list_nodes():
            assert cluster.request(name, path, headers=bearer)[0] == 200, (name, path)
    for path in ("cluster", "overview", "jobs", f"jobs/{job_id}", "models", "models/m/versions"):
        assert cluster.request("meta-0", f"/v1/{path}", headers=bearer)[0] == 200, path

    manifest = json.loads(cluster.request("meta-0", "/v1/models/m/versions/1")[1])
    blob_path = f"/v1/blobs/{manifest['shards'][0]['digest']}"
    assert cluster.request("worker-0", blob_path)[0] == 200
    assert cluster.request("worker-0", blob_path, headers=bearer)[0] == 403
    for path, body in [
        ("/v1/models/m/versions/1", None),
        ("/v1/cluster/backup", None),
        ("/v1/cluster/restore", {}),
        ("/v1/cluster/create", {}),
        ("/v1/jobs", {"model": "m", "input": {"inputs": JOB[:1]}}),
        ("/v1/models/m/delete", {"version": 1}),
        ("/v1/models/m/versions/1/leases", {"lease_id": "reader"}),
        ("/v1/nodes/worker-0/drain", {}),
    ]:
        assert cluster.request("meta-0", path, body, headers=bearer)[0] == 403, path

    del config["token"]
    (tmp_path / "monitoring.json").write_text(json.dumps(config))
    option = ("--cluster", tmp_path / "monitoring.json")
    assert "worker-0" in run_dsgd("cluster", "status", *option).stdout
    result = run_dsgd("model", "delete", "m", "--version", 1, *option, expected_exit_code=1)
    assert "read token" in result.stderr
    assert len(cluster.run_json("model", "versions", "m")) == 1


def test_an_existing_cluster_gets_a_read_token_without_a_restart(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 1)
    config = json.loads(cluster.cluster_file.read_text())
    old_token = config.pop("read_token")
    cluster.cluster_file.write_text(json.dumps(config))
    cluster.run("cluster", "init", "--directory", cluster.directory)
    assert json.loads(cluster.cluster_file.read_text()) == config | {"read_token": old_token}

    cluster.stop()
    cluster.run("cluster", "replace-credentials", "--directory", cluster.directory)
    cluster.start()
    headers = {"Authorization": f"Bearer {old_token}"}
    assert cluster.request("meta-0", "/metrics", headers=headers)[0] == 401
