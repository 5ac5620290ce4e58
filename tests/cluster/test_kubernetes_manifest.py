"""Runs the commands of deploy/kubernetes.yaml as local processes, on loopback addresses."""

import contextlib
import json
import os
import re
import shutil
import subprocess

from support.local_cluster import DSGD_BINARY, REPOSITORY, run_dsgd, run_dsgd_json, wait_until
from test_deployment import choose_base_port

MANIFEST = (REPOSITORY / "deploy/kubernetes.yaml").read_text()


def get_stateful_set(name):
    header = f"kind: StatefulSet\nmetadata: {{name: {name},"
    return next(text for text in MANIFEST.split("\n---\n") if header in text)


class Pod:
    """Its volumes are under `root`."""

    def __init__(self, role, root, **variables):
        document = get_stateful_set(role)
        document = re.sub(r"/etc/dsgd|/var/lib/dsgd", lambda path: f"{root}{path[0]}", document)
        commands = [json.loads(text) for text in re.findall("command: (.*)", document)]
        *self.init_commands, self.command, self.liveness_probe, self.readiness_probe = commands
        self.root = root
        self.environment = {"PATH": f"{DSGD_BINARY.parent}:{os.defpath}", **variables}
        for name, value in re.findall(r'name: (\w+), value: "(.*)"', document):
            self.environment[name] = re.sub(r"\$\((\w+)\)", lambda key: variables[key[1]], value)
        for path in ("etc/dsgd", "etc/dsgd-secret", "var/lib/dsgd"):
            (root / path).mkdir(parents=True)

    def mount_secret(self, path, files):
        """Links the files as the kubelet does."""
        (self.root / path / "..data").mkdir()
        for file in files:
            shutil.copy(file, self.root / path / "..data")
            (self.root / path / "..data" / file.name).chmod(0o440)
            (self.root / path / file.name).symlink_to(f"..data/{file.name}")

    def start(self, cleanup):
        for command in self.init_commands:
            assert self.run_command(command)
        self.process = cleanup.enter_context(subprocess.Popen(self.command, env=self.environment))
        cleanup.callback(self.process.kill)

    def run_command(self, command):
        return subprocess.run(command, env=self.environment, capture_output=True).returncode == 0

    def wait_until_ready(self):
        wait_until(lambda: self.run_command(self.readiness_probe), "readiness")
        assert self.run_command(self.liveness_probe)


def test_the_kubelet_cannot_reclaim_a_data_directory():
    for name in ("meta", "worker"):
        pod, _, claims = get_stateful_set(name).partition("volumeClaimTemplates:")
        assert "{name: data, mountPath: /var/lib/dsgd}" in pod
        assert "name: data" not in pod.partition(" volumes:")[2]
        assert "metadata: {name: data}" in claims


def test_the_upgrade_drains_the_deployment_before_the_image_changes():
    """Releases refuse each other, so no handover empties an emptyDir afterwards."""
    changelog = (REPOSITORY / "CHANGELOG.md").read_text()
    steps = re.search(r"\| Use `kubernetes.yaml` \|(.*)", changelog)[1]
    assert re.search("old image.*cluster drain.*delete the Deployment.*`drained`.*upgrade", steps)


def test_the_probes_resolve_no_name(start_cluster, tmp_path):
    cluster = start_cluster(1, "--meta-nodes", 1)
    for name in cluster.list_nodes():
        config = cluster.read_config(name)
        port = config["http_address"].rpartition(":")[2]
        config |= {"http_address": f"a.invalid:{port}", "http_listen_address": f"0.0.0.0:{port}"}
        directory = shutil.copytree(cluster.get_config_path(name).parent, tmp_path / name)
        (directory / "node.json").write_text(json.dumps(config))
        assert run_dsgd_json("health", "--config", directory / "node.json")["name"] == name


def test_a_rollout_of_the_workers_keeps_a_version(tmp_path):
    admin = tmp_path / "admin"
    run_dsgd(
        *("cluster", "init", "--directory", admin, "--shared-worker", "--meta", "127.0.0.2"),
        *("--base-port", choose_base_port(tmp_path / "ports"), "--allowed-root", tmp_path),
        *("--threads", 1),
    )
    subprocess.run(
        ["tar", "-C", admin / "config", "-cf", tmp_path / "meta.tar", "meta-0"], check=True
    )
    cluster = ["--cluster", admin / "cluster.json"]
    with contextlib.ExitStack() as cleanup:

        def start_worker(index):
            variables = {"POD_IP": f"127.0.0.{index + 3}", "NODE_NAME": f"node-{index % 4}"}
            pod = Pod("worker", tmp_path / f"worker-{index}", **variables)
            pod.mount_secret("etc/dsgd", (admin / "config/worker-shared").iterdir())
            pod.start(cleanup)
            return pod

        meta = Pod("meta", tmp_path / "meta", POD_NAME="meta-0")
        meta.mount_secret("etc/dsgd-secret", [tmp_path / "meta.tar"])
        meta.start(cleanup)
        workers = [start_worker(index) for index in range(4)]
        command = ["cluster", "create", "--cluster", "/dev/stdin"]
        environment = os.environ | {"XDG_STATE_HOME": str(cluster[1].parent)}
        run_dsgd(*command, input=cluster[1].read_text(), env=environment)
        for pod in meta, *workers:
            pod.wait_until_ready()
        job = run_dsgd_json("submit", "synthetic:ratings=20000", "--model", "m", "--wait", *cluster)
        for index, pod in enumerate(workers):
            pod.process.terminate()
            replacement = start_worker(len(workers) + index)
            assert pod.process.wait() == 0
            shutil.rmtree(pod.root)
            replacement.wait_until_ready()
        export = run_dsgd_json("model", "export", "m", "--output", tmp_path / "model", *cluster)
        assert export["digest"] == job["digest"]
