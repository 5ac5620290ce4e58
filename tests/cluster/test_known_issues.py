"""The entries of "Known issues" in README.md that need real processes.

Each test asserts the correct behavior, and is a strict expected failure. Only its call of
`check_behavior` raises KnownIssueError, so a failure of the setup still fails the test.
"""

import pytest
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
