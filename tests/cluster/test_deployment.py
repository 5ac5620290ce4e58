"""cluster init, the systemd unit and the bundle. Loopback addresses stand in for hosts."""

import contextlib
import json
import re
import shlex
import shutil
import ssl
import subprocess

import psutil
import pytest
from support.local_cluster import (
    DSGD_BINARY,
    REPOSITORY,
    LocalCluster,
    run_dsgd,
    run_dsgd_json,
    wait_until,
)
from support.s3_server import run_proxy, s3_server  # noqa: F401

_port_holders = []


def run_init(directory, *arguments, **options):
    return run_dsgd_json("cluster", "init", "--directory", directory, *arguments, **options)


def choose_base_port(directory):
    """Returns the first of enough ports for one meta node and one worker.

    They stay reserved while this process runs.
    """
    cluster = LocalCluster(directory, 1, "--meta-nodes", 1)
    cluster.configure()
    _port_holders.append(cluster)
    return cluster.read_config("meta-0")["address"].split(":")[1]


def get_unit_command(bundle_directory, config_directory):
    """Returns ExecStart after systemd's unescaping, with the two installation paths replaced."""
    unit = (bundle_directory / "share/dsgd@.service").read_text()
    command = re.search("^ExecStart=(.*)$", unit, re.MULTILINE)[1]
    command = command.replace("$$", "$").replace("%%", "%")
    command = command.replace("/opt/dsgd", str(bundle_directory))
    return shlex.split(command.replace("/etc/dsgd", str(config_directory)))


def test_init_assigns_ports_and_failure_domains_and_adds_workers(tmp_path):
    hosts = ["--meta", "a.invalid@r1", "--worker", "a.invalid@r1,b.invalid"]
    run_init(tmp_path, *hosts, "--allowed-root", "s3://bucket/ratings")
    cluster_file = (tmp_path / "cluster.json").read_text()
    nodes = run_init(tmp_path, "--worker", "b.invalid", "--workers-per-host", 2)["nodes"]
    assert [(node["name"], node["address"], node["failure_domain"]) for node in nodes] == [
        ("meta-0", "a.invalid:7400", "r1"),
        ("worker-0", "a.invalid:7404", "r1"),
        ("worker-1", "b.invalid:7400", "b.invalid"),
        ("worker-2", "b.invalid:7402", "b.invalid"),
    ]
    config = json.loads((tmp_path / "config/worker-2/node.json").read_text())
    assert config["allowed_roots"] == ["s3://bucket/ratings"]
    assert (config["data_directory"], config["host_worker_count"]) == ("/var/lib/dsgd/worker-2", 2)
    assert (tmp_path / "cluster.json").read_text() == cluster_file
    stop = run_dsgd("cluster", "stop", "--directory", tmp_path, expected_exit_code=2)
    assert "not local" in stop.stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--meta", "a.invalid"], "--allowed-root"),
        (["--meta", "a.invalid:7400", "--allowed-root", "/data"], "HOST@RACK"),
        (["--meta", "a.invalid", "--allowed-root", "/data", "--base-port", 65534], "65535"),
        (["--meta", "a.invalid", "--allowed-root", "/data", "--data-directory", "x"], "absolute"),
    ],
)
def test_init_refuses_bad_options_and_writes_nothing(tmp_path, arguments, message):
    assert message in run_init(tmp_path, *arguments, expected_exit_code=2)["error"]
    assert not (tmp_path / "config").exists()


def test_a_cluster_runs_on_an_external_etcd(start_cluster, tmp_path):
    provider = start_cluster(1, "--meta-nodes", 1)
    etcd_port = provider.read_config("meta-0")["meta_nodes"][0]["etcd_client_port"]
    files = provider.get_config_path("meta-0").parent
    run_init(
        tmp_path / "admin",
        *("--meta", "127.0.0.1", "--worker", "127.0.0.1"),
        *("--base-port", choose_base_port(tmp_path / "ports")),
        *("--allowed-root", tmp_path / "input", "--data-directory", tmp_path / "data"),
        *("--etcd-endpoint", f"https://127.0.0.1:{etcd_port}/", "--etcd-ca", files / "ca.pem"),
        *("--etcd-certificate", files / "certificate.pem", "--etcd-key", files / "key.pem"),
    )
    with LocalCluster(tmp_path / "admin", 1) as cluster:
        assert cluster.get_leader() == "meta-0"
        assert cluster.get_process("meta-0").children() == []
        result = cluster.run("submit", tmp_path / "other", "--model", "m", expected_exit_code=1)
        assert "allowed" in result.stderr
        job = cluster.run_json("submit", "synthetic:ratings=5000", "--model", "m", "--wait")
        cluster.restart_node("meta-0")
        export = cluster.run_json("model", "export", "m", "--output", tmp_path / "model")
        assert export["digest"] == job["digest"]


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    """The directory of a bundle that was unpacked and moved."""
    directory = tmp_path_factory.mktemp("bundle")
    script = REPOSITORY / "scripts/create-bundle"
    subprocess.run([script, DSGD_BINARY.parent, directory], check=True)
    subprocess.run(["tar", "xf", *directory.glob("dsgd-*.tar.gz")], cwd=directory, check=True)
    return next(directory.glob("dsgd-*/")).rename(directory / "moved")


def test_the_bundle_reads_its_own_tls_files(bundle, s3_server, tmp_path):  # noqa: F811
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    request = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=test"]
    request += ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
    subprocess.run(request, check=True, capture_output=True)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls_context.load_cert_chain(certificate, key)
    with (bundle / "ssl/cacert.pem").open("a") as authorities:
        authorities.write(certificate.read_text())
    # The server accepts only one curve, which OpenSSL does not offer unless it is configured to.
    tls_context.maximum_version = ssl.TLSVersion.TLSv1_2
    tls_context.set_ecdh_curve("secp256k1")
    tls_context.set_ciphers("ECDHE")
    (bundle / "ssl/openssl.cnf").write_text(
        "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = defaults\n"
        "[defaults]\nGroups = P-256:secp256k1\n"
    )
    s3_server.put_object("tls/a.csv", b"1,1,3\n1,2,4\n2,1,5\n")
    with run_proxy(s3_server, lambda method, path: None, tls_context) as environment:
        settings = {name: value for name, value in environment.items() if name.startswith("AWS_")}
        train = ["train", f"s3://{s3_server.bucket}/tls", "--output", tmp_path / "model"]
        status = run_dsgd_json(*train, binary=bundle / "bin/dsgd", env=settings)
    assert status["rating_count"] == 3


def test_the_moved_bundle_runs_initialized_nodes_with_an_empty_environment(bundle, tmp_path):
    base_port = choose_base_port(tmp_path / "ports")
    run_init(
        tmp_path / "admin",
        *("--meta", "127.0.0.2@r1", "--worker", "127.0.0.3@r2", "--base-port", base_port),
        *("--allowed-root", tmp_path / "input", "--data-directory", tmp_path / "data"),
    )
    shutil.copytree(tmp_path / "admin/config", tmp_path / "etc")
    shutil.rmtree(tmp_path / "admin/config")

    def list_live_nodes():
        arguments = ["cluster", "status", "--json", "--cluster", tmp_path / "admin/cluster.json"]
        result = run_dsgd(*arguments, binary=bundle / "bin/dsgd", env={}, expected_exit_code=None)
        nodes = json.loads(result.stdout).get("nodes", [])
        return [node["failure_domain"] for node in nodes if node["state"] == "live"]

    with contextlib.ExitStack() as cleanup:
        command = get_unit_command(bundle, tmp_path / "etc")
        nodes = []
        for name in ("meta-0", "worker-0"):
            nodes.append(cleanup.enter_context(psutil.Popen(command, env={"DSGD_NODE": name})))
            cleanup.callback(nodes[-1].terminate)
        run_dsgd("cluster", "create", "--cluster", tmp_path / "admin/cluster.json")
        wait_until(lambda: list_live_nodes() == ["r1", "r2"], "both nodes")
        bundled = {"binary": bundle / "bin/dsgd", "env": {}}
        run_dsgd("generate", "--ratings", 10000, "--output", tmp_path / "input", **bundled)
        job = ["submit", tmp_path / "input/train", "--model", "m", "--epochs", 1, "--wait"]
        run_dsgd(*job, "--cluster", tmp_path / "admin/cluster.json", **bundled)
        environment = str((REPOSITORY / ".env").resolve())
        for process in nodes + nodes[0].children():
            assert not [item for item in process.memory_maps() if item.path.startswith(environment)]
    assert [node.returncode for node in nodes] == [0, 0]


def test_only_commands_that_use_files_need_the_arrow_plugin(tmp_path):
    binary = shutil.copy(DSGD_BINARY, tmp_path)
    assert "libarrow" not in subprocess.check_output(["ldd", binary], text=True)
    assert run_dsgd("--version", binary=binary).stdout
    arguments = ["generate", "--ratings", 1000, "--output", tmp_path / "data"]
    result = run_dsgd(*arguments, binary=binary, expected_exit_code=1)
    assert "libdsgd_arrow.so, which must be beside" in result.stderr
