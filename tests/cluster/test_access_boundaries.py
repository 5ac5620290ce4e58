"""Jobs stay under the allowed roots, and a worker's credentials do not give the meta role."""

import json
import os
import shutil
import ssl
import urllib.request

import pyarrow.parquet
import pytest
from support.local_cluster import build_preload_library, run_dsgd, wait_until


@pytest.fixture
def start_swapping_cluster(start_cluster, tmp_path, monkeypatch):
    """While its nodes open certain files, root/data is a symbolic link to outside/."""
    for directory, prefix in ((tmp_path / "root/data", "in"), (tmp_path / "outside", "ex")):
        directory.mkdir(parents=True)
        rows = (f"{prefix}{index // 20},{index % 20},{index % 7}\n" for index in range(600))
        (directory / "ratings.csv").write_text("user_id,item_id,value\n" + "".join(rows))
        os.utime(directory / "ratings.csv", (1, 1))
    (tmp_path / "root/data.link").symlink_to(tmp_path / "outside")

    def start(suffix):
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", build_preload_library("path_swap", tmp_path))
            patch.setenv("SWAP_DIRECTORY", str(tmp_path / "root/data"))
            patch.setenv("SWAP_SUFFIX", suffix)
            options = ("--meta-nodes", 1, "--threads", 1, "--allowed-root", tmp_path / "root")
            return start_cluster(1, *options)

    return start


def test_a_link_that_appears_after_the_check_does_not_redirect_an_input(
    start_swapping_cluster, tmp_path
):
    cluster = start_swapping_cluster("ratings.csv")
    cluster.run("submit", tmp_path / "root/data/ratings.csv", "--model", "m", "--wait")
    cluster.run("model", "export", "m", "--output", tmp_path / "model")
    user_ids = pyarrow.parquet.read_table(tmp_path / "model/users.parquet")["id"].to_pylist()
    assert {user_id[:2] for user_id in user_ids} == {"in"}


def test_a_link_that_appears_after_the_check_does_not_redirect_a_listing(
    start_swapping_cluster, tmp_path
):
    (tmp_path / "outside/secret.md").write_text("text")
    cluster = start_swapping_cluster("")
    status = cluster.run_json("submit", tmp_path / "root/data", "--model", "m", "--wait")
    assert "secret" not in str(status["warnings"])


def test_a_link_that_appears_after_the_check_does_not_redirect_an_import(
    start_swapping_cluster, tmp_path
):
    for directory in (tmp_path / "root/data", tmp_path / "outside"):
        run_dsgd("train", directory / "ratings.csv", "--grid-size=1", "--output", directory / "m")
    expected = json.loads((tmp_path / "root/data/m/model.json").read_text())["digest"]
    cluster = start_swapping_cluster("model.json")
    assert cluster.run_json("model", "import", "m", tmp_path / "root/data/m")["digest"] == expected


def test_a_publication_reads_no_metadata_outside_the_roots(start_cluster, tmp_path):
    target = tmp_path / "root/model"
    run_dsgd("train", "synthetic:ratings=5000", "--output", target)
    (target / "model.json").symlink_to((target / "model.json").rename(tmp_path / "outside.json"))
    cluster = start_cluster(1, "--meta-nodes", 1, "--allowed-root", tmp_path / "root")
    job = ("submit", "synthetic:ratings=5000", "--model", "m", "--publish", target)
    error = cluster.run(*job, expected_exit_code=1).stderr
    assert "model.json" in error and "symbolic link" in error


def request_etcd(cluster, node_name, port_name):
    """Returns the status of a request to meta-0's etcd with the node's certificate."""
    directory = cluster.get_config_path(node_name).parent
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    handlers = (urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    port = cluster.read_config("meta-0")["meta_nodes"][0][port_name]
    url = f"https://127.0.0.1:{port}/version"
    with urllib.request.build_opener(*handlers).open(url, timeout=60) as response:
        return response.status


@pytest.mark.parametrize("port_name", ["etcd_client_port", "etcd_peer_port"])
def test_etcd_refuses_the_certificate_of_a_worker(shared_cluster, port_name):
    assert request_etcd(shared_cluster, "meta-1", port_name) == 200
    with pytest.raises(OSError):
        request_etcd(shared_cluster, "worker-0", port_name)


def test_a_meta_node_with_the_certificate_of_a_worker_is_refused(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 3)
    for name in ("certificate.pem", "key.pem"):
        source = cluster.get_config_path("worker-0").with_name(name)
        shutil.copy(source, cluster.get_config_path("meta-2").parent)
    cluster.restart_node("meta-2")
    message = "has no meta node's certificate"
    wait_until(lambda: message in cluster.read_log("meta-0"), "the refusal", timeout=20)
    wait_until(lambda: cluster.get_status()["nodes"][2]["state"] == "dead", "the timeout")
