"""A worker's volume is mounted while the worker runs."""

import shutil

from support.local_cluster import wait_until

SMALL_JOB = ("submit", "synthetic:ratings=20000", "--model", "m", "--wait")


def test_a_volume_that_is_mounted_late_is_read(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    workers = cluster.list_nodes("worker")
    cluster.kill(*workers)
    for name in workers:
        (cluster.get_data_directory(name) / "blobs").rename(tmp_path / name)
    cluster.start()
    cluster.run("submit", "synthetic:ratings=5000", "--model", "other", "--wait")
    for name in workers:
        directory = cluster.get_data_directory(name) / "blobs"
        shutil.copytree(tmp_path / name, directory, dirs_exist_ok=True)
    wait_until(lambda: cluster.get_status()["under_replicated"] == 0, "the copies", timeout=25)


def test_a_deletion_reaches_a_volume_that_was_unmounted(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    directory = cluster.get_data_directory("worker-0") / "blobs"
    shutil.copytree(directory, tmp_path / "volume")
    cluster.run("model", "delete", "m", "--all")
    wait_until(lambda: not list(directory.glob("*.blob")), "the deletion")
    shutil.copytree(tmp_path / "volume", directory, dirs_exist_ok=True)
    wait_until(lambda: not list(directory.glob("*.blob")), "the second deletion", timeout=25)


def test_a_deletion_reaches_the_segments_of_a_volume_that_was_unmounted(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    directory = cluster.get_data_directory("worker-0") / "segments"
    wait_until(lambda: list(directory.glob("*.segment")), "a stored segment")
    shutil.copytree(directory, tmp_path / "volume")
    cluster.run("model", "delete", "m", "--all")
    wait_until(lambda: not list(directory.iterdir()), "the deletion")
    (tmp_path / "volume").rename(directory)
    wait_until(lambda: not list(directory.iterdir()), "the second deletion")


def test_a_deletion_reaches_shards_that_were_copied_back(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    cluster.run(*SMALL_JOB)
    directory = cluster.get_data_directory("worker-0") / "blobs"
    cluster.kill("worker-0")
    directory.rename(tmp_path / "copy")
    cluster.run("model", "delete", "m", "--all")
    cluster.start()
    shutil.copytree(tmp_path / "copy", directory, dirs_exist_ok=True)
    wait_until(lambda: not list(directory.glob("*.blob")), "the deletion", timeout=30)
