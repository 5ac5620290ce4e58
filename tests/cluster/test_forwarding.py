"""A client that reaches only followers."""

import json
import socket

import pytest
from support.local_cluster import run_dsgd, run_dsgd_json, wait_until
from support.ports import find_free_ports


@pytest.mark.parametrize("is_port_open", [False, True], ids=["refused", "silent"])
def test_a_client_that_reaches_only_followers_gets_answers(start_cluster, tmp_path, is_port_open):
    cluster = start_cluster(1, "--meta-nodes=3")
    port = find_free_ports(1)[0]
    path = tmp_path / "client.json"

    def run_commands_without_leader():
        """Returns the job's status, or None if there was an election meanwhile."""
        term = cluster.get_status()["term"]
        leader_address = cluster.read_config(cluster.get_leader())["http_address"]
        text = cluster.cluster_file.read_text().replace(leader_address, f"127.0.0.1:{port}")
        path.write_text(text)
        job = ["synthetic:ratings=5000", "--model=m", "--rank=4", "--epochs=1", "--wait"]
        status = run_dsgd_json("submit", *job, "--cluster", path)
        return status if cluster.get_status()["term"] == term else None

    with socket.create_server(("127.0.0.1", port)) as server:
        if not is_port_open:
            server.close()
        assert wait_until(run_commands_without_leader, "a job")["state"] == "committed"
        result = run_dsgd("job", "status", "job-9", "--cluster", path, expected_exit_code=None)
        assert "there is no job" in result.stderr


def test_a_follower_forwards_only_to_the_named_leader_and_with_the_clients_rights(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=3")
    read_token = json.loads(cluster.cluster_file.read_text())["read_token"]

    def request_through_follower():
        """Returns the statuses of the requests, or None if there was an election meanwhile."""
        term, leader = cluster.get_status()["term"], cluster.get_leader()
        follower = next(name for name in ("meta-0", "meta-1") if name != leader)
        status, body = cluster.request(follower, "/v1/jobs")
        if json.loads(body).get("leader") != leader:
            return None
        statuses = [status] + [
            cluster.request(follower, path, headers={"Authorization": f"Bearer {read_token}"})[0]
            for path in (
                f"/v1/jobs?forward_to={follower}",
                f"/v1/jobs?forward_to={leader}",
                f"/v1/cluster/backup?forward_to={leader}",
            )
        ]
        return statuses if cluster.get_status()["term"] == term else None

    assert wait_until(request_through_follower, "a stable leader") == [503, 503, 200, 403]
