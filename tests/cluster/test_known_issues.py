"""The entries of "Known issues" in README.md that need real processes.

Each test asserts the correct behavior, and is a strict expected failure. Only its call of
`check_behavior` raises KnownIssueError, so a failure of the setup still fails the test.
"""

import re

import pytest
from support.local_cluster import wait_until
from support.s3_server import run_proxy, s3_server  # noqa: F401

RATINGS = b"user_id,item_id,value\n1,1,3\n1,2,4\n2,1,5\n"
JOB_OPTIONS = ["--model=m", "--rank=4", "--epochs=1"]


class KnownIssueError(AssertionError):
    pass


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def check_behavior(is_correct, observation):
    if not is_correct:
        raise KnownIssueError(observation)


@mark_known_issue("the page derives 'running' from the position in the queue")
def test_the_status_page_gives_a_job_without_workers_one_state(start_cluster):
    cluster = start_cluster(1, "--meta-nodes=1")
    cluster.run("cluster", "drain", "worker-0")
    job_id = cluster.run_json("submit", "synthetic:ratings=5000", *JOB_OPTIONS)["job_id"]
    wait_until(lambda: cluster.run_json("job", "status", job_id)["queue_position"] == 0)

    def get_job_row():
        page = cluster.request("meta-0", "/")[1].decode()
        return re.search(rf'id="jobs-{job_id}".*?</tr>', page, re.DOTALL)

    row = wait_until(get_job_row, "the job's row")[0]
    assert "queued" in row
    check_behavior("running" not in row, row)
