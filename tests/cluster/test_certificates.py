"""The validity period of node certificates, and their renewal."""

import datetime
import shutil
import subprocess

from support.local_cluster import REPOSITORY, LocalCluster, run_dsgd, run_dsgd_json, wait_until

SMALL_JOB = ("submit", "synthetic:ratings=20000", "--model", "m", "--epochs", 1, "--wait")
APPLE_MAX_VALIDITY = datetime.timedelta(days=825)


def run_openssl_x509(*arguments):
    command = [REPOSITORY / ".env/bin/openssl", "x509", *arguments]
    return subprocess.check_output([str(argument) for argument in command], text=True)


def get_certificate_path(cluster, name):
    return cluster.get_config_path(name).with_name("certificate.pem")


def read_validity(cluster, name):
    path = get_certificate_path(cluster, name)
    lines = run_openssl_x509("-in", path, "-noout", "-dates", "-dateopt", "iso_8601").splitlines()
    start, end = (datetime.datetime.fromisoformat(line.split("=")[1]) for line in lines)
    return end - start


def set_remaining_days(cluster, name, day_count):
    """Signs the node's certificate again, so that it expires in `day_count` days."""
    now = datetime.datetime.now(datetime.UTC)
    start, end = (f"{now + datetime.timedelta(days):%Y%m%d%H%M%SZ}" for days in (-2, day_count))
    path = get_certificate_path(cluster, name)
    authority = cluster.directory / "authority"
    signer = ("-CA", authority / "ca.pem", "-CAkey", authority / "key.pem")
    path.write_text(run_openssl_x509("-in", path, *signer, "-not_before", start, "-not_after", end))


def renew_certificates(cluster, **options):
    return run_dsgd_json(
        "cluster", "renew-certificates", "--directory", cluster.directory, **options
    )


def test_a_running_cluster_warns_of_an_expiry_and_is_renewed_node_by_node(tmp_path):
    cluster = LocalCluster(tmp_path, 1, "--meta-nodes", 3)
    cluster.configure()
    assert read_validity(cluster, "meta-0") < APPLE_MAX_VALIDITY
    for name in cluster.list_nodes("meta"):
        set_remaining_days(cluster, name, 3650)  # As releases before 0.3.0 issued them.
    set_remaining_days(cluster, "worker-0", 30)
    with cluster:
        assert "certificate of worker-0 expires" in cluster.run("cluster", "status").stderr
        assert b"certificate of worker-0 expires" in cluster.request("meta-0", "/")[1]
        metric = b'dsgd_node_certificate_expiry_timestamp_seconds{node="worker-0"}'
        assert metric in cluster.request(cluster.get_leader(), "/metrics")[1]

        renewal = renew_certificates(cluster)
        for name in cluster.list_nodes():
            assert read_validity(cluster, name) < APPLE_MAX_VALIDITY
            cluster.restart_node(name)
        assert cluster.run_json(*SMALL_JOB)["version"] == 1
        status = cluster.get_status()
        assert status["warnings"] == []
        expiry_times = [node["certificate_expires_at"] for node in status["nodes"]]
        assert min(expiry_times) == renewal["expires_at"]


def test_an_expired_certificate_is_named_and_can_be_renewed(tmp_path):
    cluster = LocalCluster(tmp_path, 1, "--meta-nodes", 1)
    cluster.configure()
    set_remaining_days(cluster, "meta-0", -1)
    result = run_dsgd("cluster", "start", "--directory", tmp_path, expected_exit_code=1)
    assert "certificate of meta-0 expired" in result.stderr
    renew_certificates(cluster)
    with cluster:
        assert cluster.run_json(*SMALL_JOB)["version"] == 1


def test_a_node_stops_when_its_certificate_expires(tmp_path):
    with LocalCluster(tmp_path, 4, "--meta-nodes", 1) as cluster:
        cluster.run(*SMALL_JOB)
        set_remaining_days(cluster, "worker-0", 20 / 86400)
        cluster.restart_node("worker-0")
        wait_until(lambda: not cluster.get_process("worker-0"), "the node's exit", timeout=60)
        assert "certificate of worker-0 expired" in cluster.read_log("worker-0")


def test_a_probe_that_cannot_verify_the_node_exits_with_code_3(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    other = LocalCluster(tmp_path / "other", 1)
    other.configure()
    config_path = cluster.get_config_path("worker-0")
    shutil.copy(other.directory / "authority/ca.pem", config_path.parent)
    run_dsgd("health", "--config", config_path, expected_exit_code=3)


def test_replacing_the_credentials_keeps_every_node_with_its_data(tmp_path):
    with LocalCluster(tmp_path / "cluster", 4, "--meta-nodes", 1) as cluster:
        digest = cluster.run_json(*SMALL_JOB)["digest"]
    shutil.rmtree(cluster.get_config_path("worker-0").parent)  # A retired worker.
    shutil.rmtree(cluster.directory / "authority")
    cluster.worker_count = 3
    old_cluster_file = shutil.copy(cluster.cluster_file, tmp_path)
    old_token = cluster.read_config("meta-0")["token"]
    run_dsgd("cluster", "replace-credentials", "--directory", cluster.directory)
    with cluster:
        export = cluster.run_json("model", "export", "m", "--output", tmp_path / "m")
        assert export["digest"] == digest
        old_options = ("--cluster", old_cluster_file, "--cluster-timeout", 1)
        assert run_dsgd("model", "list", *old_options, expected_exit_code=None).returncode != 0
        for name in cluster.list_nodes():
            headers = {"Authorization": f"Bearer {old_token}"}
            assert cluster.request(name, "/metrics", headers=headers)[0] == 401


def test_a_certificate_of_another_authority_is_not_renewed(tmp_path):
    cluster, other = (LocalCluster(tmp_path / name, 1, "--meta-nodes", 1) for name in "ab")
    cluster.configure()
    other.configure()
    shutil.copy(get_certificate_path(other, "worker-0"), get_certificate_path(cluster, "worker-0"))
    certificate = get_certificate_path(cluster, "meta-0").read_text()
    assert "worker-0/certificate.pem" in renew_certificates(cluster, expected_exit_code=2)["error"]
    assert get_certificate_path(cluster, "meta-0").read_text() == certificate
