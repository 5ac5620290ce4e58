"""A new leader reports no shortage of copies only once it has counted those of all versions."""

import contextlib
import json

from support.catalog_cluster import CatalogCluster
from support.local_cluster import wait_until


def test_the_lost_shards_of_an_old_version_always_count(tmp_path):
    with CatalogCluster(tmp_path / "cluster", meta_count=1, worker_count=3) as cluster:
        cluster.run_job(1)
        old_blobs = cluster.list_worker_blobs()
        cluster.run_job(2)
        for _ in range(600):  # The leader reads the oldest manifest last.
            assert cluster.request("meta-0", "/v1/models/m/rollback", {"version": 2})[0] == 200
        for path in old_blobs:
            path.unlink(missing_ok=True)
        wait_until(lambda: cluster.get_status()["under_replicated"] > 0, "the scrub")
        cluster.kill("meta-0")
        cluster.start_nodes("meta-0")

        def are_copies_counted():
            with contextlib.suppress(OSError):
                status, body = cluster.request("meta-0", "/v1/overview")
                if status == 200:
                    overview = json.loads(body)
                    assert overview["cluster"]["under_replicated"] > 0
                    return overview["are_copies_counted"]

        wait_until(are_copies_counted, interval=0)
