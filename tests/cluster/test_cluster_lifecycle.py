"""What `cluster start`, `stop` and `init` guarantee about processes, files and options."""

import contextlib
import json
import os
import signal
from pathlib import Path

import psutil
import pytest
from support.local_cluster import DSGD_BINARY, LocalCluster, has_exited, run_dsgd, wait_until

ONE_META_NODE = ("--meta-nodes", 1)


def write_ratings(path):
    path.parent.mkdir(exist_ok=True)
    rows = (f"{user},{item},{user * item % 5 + 1}\n" for user in range(20) for item in range(20))
    path.write_text("user_id,item_id,value\n" + "".join(rows))
    return path


def initialize_cluster(directory, *options, **run_options):
    return run_dsgd("cluster", "init", "--directory", directory, *options, **run_options)


@pytest.fixture
def host_cluster(tmp_path):
    """The directory of a cluster for real hosts, none of whose nodes runs."""
    options = ("--allowed-root", tmp_path, "--data-directory", tmp_path / "data")
    hosts = ("--meta", "127.0.0.1", "--worker", "127.0.0.2@r1")
    initialize_cluster(tmp_path / "prod", *options, *hosts)
    return LocalCluster(tmp_path / "prod", 1)


def test_stop_deletes_only_its_own_files(start_cluster):
    cluster = start_cluster(1, *ONE_META_NODE)
    user_file = write_ratings(cluster.directory / "run/experiment/results.csv")
    (cluster.directory / "run/server.pid").write_text("1")
    cluster.stop()
    assert user_file.exists()
    assert sorted(os.listdir(cluster.directory / "run")) == ["experiment", "server.pid"]


def test_a_new_cluster_does_not_overwrite_an_authority(tmp_path):
    key = tmp_path / "authority/key.pem"
    key.parent.mkdir()
    key.write_text("the only copy")
    arguments = ("cluster", "start", "--directory", tmp_path, "--configure-only")
    assert "authority/" in run_dsgd(*arguments, expected_exit_code=1).stderr
    assert key.read_text() == "the only copy"


def test_stop_ends_every_process_that_a_meta_node_has_started(start_cluster, tmp_path):
    # Unlike etcd, `sleep` does not end with its parent, so the result does not depend on timing.
    wrapper = tmp_path / "etcd"
    wrapper.write_text(
        '#!/bin/sh\n[ "$1" = --version ] || sleep 300 &\n'
        f'exec {DSGD_BINARY.with_name("etcd")} "$@"\n'
    )
    wrapper.chmod(0o755)
    cluster = start_cluster(1, *ONE_META_NODE, "--etcd-binary", wrapper)
    descendants = cluster.get_process("meta-0").children(recursive=True)
    assert {process.name() for process in descendants} == {"etcd", "sleep"}
    cluster.stop()
    assert all(map(has_exited, descendants))


def test_a_killed_start_leaves_no_node_without_a_pid_file(tmp_path):
    cluster = LocalCluster(tmp_path, 1, *ONE_META_NODE)
    cluster.configure()
    pid_file = tmp_path / "run/meta-0.pid"
    pid_file.parent.mkdir()
    os.mkfifo(pid_file)  # The command blocks when it writes the file, after it has forked the node.
    command = psutil.Popen([DSGD_BINARY, "cluster", "start", "--directory", tmp_path])

    def list_forked_nodes():
        with contextlib.suppress(OSError):  # Ends the command's earlier reads of the file.
            os.close(os.open(pid_file, os.O_WRONLY | os.O_NONBLOCK))
        return command.children()

    try:
        (node,) = wait_until(list_forked_nodes, "the first node")
    finally:
        command.kill()
        command.wait()
    pid_file.unlink()
    try:
        cluster.stop()
        wait_until(lambda: has_exited(node), "the node's exit", timeout=30)
    finally:
        if not has_exited(node):
            node.send_signal(signal.SIGKILL)


def test_start_fails_if_a_running_node_would_ignore_an_option(start_cluster, tmp_path):
    cluster = start_cluster(1, *ONE_META_NODE)
    start = ("cluster", "start", "--directory", cluster.directory)
    root_option = ("--allowed-root", tmp_path / "shared")
    config = cluster.read_config("worker-0")
    for option in (root_option, ("--encrypt-loopback",), ("--memory-limit", "1GB")):
        error = run_dsgd(*start, *option, expected_exit_code=1).stderr
        assert option[0] in error and "dsgd cluster stop" in error
    assert "--base-port" in run_dsgd(*start, "--base-port", 9, expected_exit_code=2).stderr
    assert cluster.read_config("worker-0") == config

    cluster.configure(*root_option)
    run_dsgd(*start, *root_option, expected_exit_code=1)
    cluster.stop()
    cluster.start(*root_option)
    cluster.start(*root_option)
    outside = write_ratings(tmp_path / "outside.csv")
    result = cluster.run("submit", outside, "--model", "m", "--wait", expected_exit_code=1)
    assert "outside the allowed roots" in result.stderr


@pytest.mark.parametrize("format_version", [1, 2])
def test_an_empty_list_of_roots_does_not_allow_every_path(host_cluster, format_version):
    host_cluster.update_config("worker-0", allowed_roots=[], format_version=format_version)
    arguments = ("worker", "--config", host_cluster.get_config_path("worker-0"))
    assert "allowed_roots" in run_dsgd(*arguments, expected_exit_code=2, timeout=30).stderr


def test_only_a_local_cluster_of_an_earlier_release_may_have_an_empty_list_of_roots(tmp_path):
    cluster = LocalCluster(tmp_path, 1, *ONE_META_NODE)
    cluster.configure()
    cluster.update_config("worker-0", allowed_roots=[])
    arguments = ("cluster", "start", "--directory", tmp_path, "--configure-only")
    assert "allowed_roots" in run_dsgd(*arguments, expected_exit_code=2).stderr
    cluster.update_config("worker-0", format_version=1)
    with cluster:
        cluster.run("submit", write_ratings(tmp_path / "ratings.csv"), "--model", "m", "--wait")
    assert cluster.read_config("worker-0")["format_version"] == 1  # The upgrade can be undone.


def test_added_workers_use_the_given_data_directory(host_cluster, tmp_path):
    large_disk = ("--data-directory", tmp_path / "large")
    for _ in range(2):
        initialize_cluster(host_cluster.directory, "--worker", "127.0.0.3", *large_disk)
    initialize_cluster(host_cluster.directory, "--worker", "127.0.0.4")
    directories = [
        Path(host_cluster.read_config(name)["data_directory"]).relative_to(tmp_path).as_posix()
        for name in host_cluster.list_nodes("worker")
    ]
    assert directories == ["data/worker-0", "large/worker-1", "data/worker-2"]


@pytest.mark.parametrize(
    ("options", "expected_error"),
    [
        (("--worker", "127.0.0.2", "--data-directory", "/other"), "data_directory"),
        (("--data-directory", "/other"), "data_directory"),
        (("--worker", "127.0.0.3", "--data-directory", "relative"), "absolute"),
        (("--worker", "127.0.0.2@r2"), "failure_domain"),
    ],
)
def test_init_refuses_an_option_that_it_cannot_apply(host_cluster, options, expected_error):
    config = json.dumps(host_cluster.read_config("worker-0"))
    result = initialize_cluster(host_cluster.directory, *options, expected_exit_code=2)
    assert expected_error in result.stderr
    assert host_cluster.list_nodes("worker") == ["worker-0"]
    assert json.dumps(host_cluster.read_config("worker-0")) == config
