"""The etcd child of a real meta process. tests/unit/meta has the recovery scenarios."""

from support.local_cluster import has_exited, wait_until


def test_etcd_ends_with_a_killed_meta_process_and_its_data_remains(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 1)
    cluster.run("cluster", "drain", "worker-0")
    meta = cluster.get_process("meta-0")
    (etcd,) = meta.children()
    meta.kill()
    wait_until(lambda: has_exited(etcd), "the exit of etcd")
    cluster.start()
    assert cluster.get_status()["nodes"][1]["is_draining"]
