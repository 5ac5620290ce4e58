"""The status page in a real browser."""

import json
import os
import re
import shutil
import subprocess

import pytest

BROWSER = shutil.which("chromium") or shutil.which("chromium-browser")
BROWSER_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--ignore-certificate-errors",  # The cluster has its own certificate authority.
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
)

pytestmark = pytest.mark.skipif(not BROWSER, reason="chromium is not on PATH")


@pytest.fixture
def load_page(shared_cluster, tmp_path):
    """Returns a function that returns the browser's document for a path on a node."""
    token = json.loads(shared_cluster.cluster_file.read_text())["token"]

    def load(name, path="/"):
        url = f"https://user:{token}@{shared_cluster.read_config(name)['http_address']}{path}"
        command = [BROWSER, *BROWSER_FLAGS, f"--user-data-dir={tmp_path}", "--dump-dom", url]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    return load


def test_the_page_shows_curves_and_workers(shared_cluster, load_page):
    job = shared_cluster.run_json(
        *("submit", "synthetic:ratings=50000", "--model", "nightly", "--wait"),
        *("--epochs", 4, "--validation-fraction", 0.1),
    )
    document = load_page(shared_cluster.get_leader(), f"/?job={job['job_id']}")
    assert f"validation rmse {job['validation']['rmse']:.5g}" in document
    assert [len(line.split()) for line in re.findall(r'points="([^"]*)"', document)] == [4, 4]
    workers = re.search(r'<table id="workers">.*?</table>', document, re.DOTALL).group()
    assert re.findall(r"worker-\d", workers) == shared_cluster.list_workers()
    assert not re.search(r"<script|src=|https?://", document)


def test_text_from_a_user_stays_text(shared_cluster, load_page, tmp_path):
    missing_input = tmp_path / "<i id=injected>.csv"
    shared_cluster.run("submit", missing_input, "--model", "m", "--wait", expected_exit_code=1)
    document = load_page(shared_cluster.get_leader())
    assert "&lt;i id=injected&gt;" in document
    assert "<i " not in document


def test_a_follower_links_to_the_leader(shared_cluster, load_page):
    leader = shared_cluster.get_leader()
    follower = next(name for name in shared_cluster.list_nodes("meta") if name != leader)
    address = shared_cluster.read_config(leader)["http_address"]
    assert f'href="https://{address}/"' in load_page(follower)
