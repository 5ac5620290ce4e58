"""Publications while one worker has a local directory in place of the shared mount."""

import subprocess

import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, wait_until
from test_copy_placement import is_recovered


def test_the_list_of_a_worker_that_lacks_the_mount_is_not_used(start_cluster, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode != 0:
        pytest.skip("a mount namespace needs CAP_SYS_ADMIN")
    shared, local = tmp_path / "shared", tmp_path / "local"
    for directory, withdrawn_items in ((shared, "1\n2\n"), (local, "1\n")):
        directory.mkdir()
        (directory / "withdrawn.txt").write_text(withdrawn_items)
    rows = pd.DataFrame({"user_id": range(3000)}).assign(item_id=lambda rows: rows.user_id % 61)
    rows.assign(user_id=rows.user_id % 300).to_parquet(shared / "log.parquet")
    cluster = start_cluster(3, "--meta-nodes=1")
    job = [shared / "log.parquet", "--objective=plays", "--model=m", "--rank=4", "--grid-size=6"]
    cluster.run(
        "submit", *job, "--epochs=2", "--publish", shared / "first", "--publish-top-k=1", "--wait"
    )
    cluster.kill("worker-0")
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    restart = [DSGD_BINARY, "cluster", "restart-node", "--directory", cluster.directory, "worker-0"]
    subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, "sh", local, shared, *restart], check=True
    )
    wait_until(lambda: is_recovered(cluster), "the recovery")
    options = ["--top-k=61", "--exclude-file", shared / "withdrawn.txt"]
    cluster.run("model", "publish", "m", shared / "root/{version}", *options)
    items = pd.read_parquet(shared / "root/1/recommendations.parquet")["items"].explode()
    assert set(range(61)) - set(items) == {1, 2}
