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


def test_a_link_that_appears_after_the_check_does_not_redirect_a_list(
    start_swapping_cluster, tmp_path
):
    (tmp_path / "root/data/deleted").write_text("in1\n")
    (tmp_path / "outside/deleted").write_text("in2\nin3\n")
    path = shutil.copy(tmp_path / "root/data/ratings.csv", tmp_path / "root")
    cluster = start_swapping_cluster("deleted")
    options = ["--exclude-user-file", tmp_path / "root/data/deleted", "--model=m", "--wait"]
    assert cluster.run_json("submit", path, *options)["dataset"]["excluded_user_count"] == 1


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


def test_a_worker_holds_no_token_that_changes_the_catalog(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    cluster.worker_count = 2  # An added worker's configuration is a copy of a meta node's.
    cluster.start()
    digest = cluster.run_json("submit", "synthetic:ratings=5000", "--model", "m", "--wait")[
        "digest"
    ]
    backup = cluster.request("meta-0", "/v1/cluster/backup")[1]
    api_token = json.loads(cluster.cluster_file.read_text())["token"]
    for name in cluster.list_nodes("worker"):
        assert api_token not in cluster.get_config_path(name).read_text()
        for key in ("read_token", "download_token"):
            headers = {"Authorization": f"Bearer {cluster.read_config(name)[key]}"}
            for path, body in (
                ("/v1/models/m/delete", {"version": 1}),
                ("/v1/cluster/restore", backup),
                ("/v1/cluster/backup", None),
            ):
                try:
                    assert cluster.request("meta-0", path, body, headers)[0] == 403
                except OSError:
                    assert body is not None  # The server closes without reading a body.
    assert cluster.run_json("model", "export", "m", "--output", tmp_path / "m")["digest"] == digest
    shard = json.loads(cluster.request("meta-0", "/v1/models/m/versions/1")[1])["shards"][0]
    for name in cluster.list_nodes():  # The API token still allows downloads.
        assert cluster.request(name, f"/v1/blobs/{shard['digest']}")[0] == 200


def test_a_client_presents_the_api_token_to_no_worker(shared_cluster, tmp_path):
    config = json.loads(shared_cluster.cluster_file.read_text())
    config["meta_http_addresses"] = [shared_cluster.read_config("worker-0")["http_address"]]
    (tmp_path / "cluster.json").write_text(json.dumps(config))
    options = ("--cluster", tmp_path / "cluster.json", "--cluster-timeout", 5)
    assert "certificate" in run_dsgd("model", "list", *options, expected_exit_code=None).stderr


def test_a_worker_with_the_configuration_of_release_0_6_0_serves_shards(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    cluster.stop()
    token = cluster.read_config("meta-0")["token"]
    for name in cluster.list_nodes("worker"):
        config = cluster.read_config(name) | {"token": token, "format_version": 2}
        del config["read_token"], config["download_token"]
        cluster.get_config_path(name).write_text(json.dumps(config))
    cluster.start()
    digest = cluster.run_json("submit", "synthetic:ratings=5000", "--model", "m", "--wait")[
        "digest"
    ]
    assert cluster.run_json("model", "export", "m", "--output", tmp_path / "m")["digest"] == digest
    assert "replace-credentials" in cluster.read_log("worker-0")


def test_a_meta_node_with_the_certificate_of_a_worker_is_refused(start_cluster):
    cluster = start_cluster(1, "--meta-nodes", 3)
    for name in ("certificate.pem", "key.pem"):
        source = cluster.get_config_path("worker-0").with_name(name)
        shutil.copy(source, cluster.get_config_path("meta-2").parent)
    cluster.restart_node("meta-2")
    message = "has no meta node's certificate"
    wait_until(lambda: message in cluster.read_log("meta-0"), "the refusal", timeout=20)
    wait_until(lambda: cluster.get_status()["nodes"][2]["state"] == "dead", "the timeout")
