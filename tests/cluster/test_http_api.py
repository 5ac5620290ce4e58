"""The HTTP API as a client other than the CLI sees it."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.local_cluster import wait_until

SMALL_JOB = {
    "model": "api",
    "input": {"inputs": ["synthetic:ratings=20000,seed=1"]},
    "options": {"rank": 16, "epochs": 2},
}


@pytest.fixture
def call(shared_cluster):
    """Returns a function that sends a request to the leader and returns (status, JSON)."""
    leader = shared_cluster.get_leader()

    def call_leader(path, body=None):
        status, content = shared_cluster.request(leader, path, body)
        return status, json.loads(content)

    return call_leader


@pytest.mark.parametrize(
    ("path", "body", "expected_status", "expected_message"),
    [
        ("/v1/jobs", b"{", 400, "not valid JSON"),
        ("/v1/jobs", b"[" * 100_000, 400, "nested"),
        ("/v1/jobs", b'{"model": "\xff"}', 400, "not valid JSON"),
        ("/v1/jobs", [], 400, "JSON object"),
        ("/v1/jobs", SMALL_JOB | {"model": "../api"}, 400, "model must be"),
        ("/v1/jobs", SMALL_JOB | {"options": {"rank": "many"}}, 400, "rank"),
        ("/v1/jobs/missing", None, 404, "no job"),
        ("/v1/jobs/missing?wait_ms=50000", None, 404, "no job"),
        ("/v1/jobs/missing?wait_ms=-1", None, 400, "wait_ms"),
        ("/v1/jobs/missing/ledger", None, 404, "no job"),
        ("/v1/models/missing/versions", None, 404, "no committed version"),
        ("/v1/models/missing/versions/first", None, 400, "version must be"),
        ("/v1/models/missing/versions/1/leases", {"lease_id": "a/b"}, 400, "lease_id"),
        ("/v1/models/missing/rollback", {}, 400, "needs a version"),
        ("/v1/nodes/missing/drain", {"draining": True}, 404, "no node"),
        ("/v1/blobs/lock", None, 400, "hexadecimal"),
        ("/v1/blobs/" + "0" * 32, None, 404, "no intact copy"),
    ],
    ids=lambda value: str(value)[:40],
)
def test_a_bad_request_gets_a_clear_refusal(call, path, body, expected_status, expected_message):
    status, reply = call(path, body)
    assert status == expected_status
    assert expected_message in reply["error"]


def test_more_long_polls_than_threads_do_not_block_a_cancel(call):
    _, blocker = call("/v1/jobs", SMALL_JOB | {"options": {"epochs": 10000}})
    _, queued = call("/v1/jobs", SMALL_JOB)
    path = f"/v1/jobs/{queued['job_id']}"
    with ThreadPoolExecutor(300) as pool:
        query = f"?wait_ms=50000&revision={queued['revision']}"
        polls = [pool.submit(call, path + query) for _ in range(300)]
        wait_until(lambda: sum(poll.done() for poll in polls) >= 300 - 128)
        assert call(path + "/cancel", {})[0] == 200
        states = [poll.result()[1]["state"] for poll in polls]
    call(f"/v1/jobs/{blocker['job_id']}/cancel", {})
    assert states.count("failed") == 128


def test_only_the_leader_serves_the_api_and_cluster_metrics(shared_cluster):
    cluster = shared_cluster
    cluster.run("submit", "synthetic:ratings=20000", "--model", "scraped", "--epochs", 2, "--wait")
    leader = cluster.get_leader()
    follower = next(name for name in cluster.list_nodes("meta") if name != leader)
    assert cluster.request(follower, "/v1/jobs")[0] == 503
    assert b"dsgd_is_leader 0\n" in cluster.request(follower, "/metrics")[1]
    lines = cluster.request(leader, "/metrics")[1].decode().splitlines()
    assert 'dsgd_nodes{role="worker",state="live"} 3' in lines
    assert 'dsgd_model_version{model="scraped"} 1' in lines


def test_an_input_outside_the_allowed_roots_is_refused_before_it_is_queued(start_cluster, tmp_path):
    root = tmp_path / "allowed"
    root.mkdir()
    cluster = start_cluster(1, "--allowed-root", root)
    request = SMALL_JOB | {"input": {"inputs": [f"{root}/../ratings.csv"]}}
    assert cluster.request(cluster.get_leader(), "/v1/jobs", request)[0] == 403
    inputs = {"inputs": [f"{root}/plays.csv"], "with_ratings": [f"{tmp_path}/ratings.csv"]}
    request = SMALL_JOB | {"input": inputs, "options": {"objective": "plays"}}
    assert cluster.request(cluster.get_leader(), "/v1/jobs", request)[0] == 403
    assert cluster.run_json("job", "list") == []
    assert cluster.request(cluster.get_leader(), "/v1/jobs", SMALL_JOB)[0] == 200
