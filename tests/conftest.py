import contextlib
import itertools
import os
import shutil

import pytest

pytest.register_assert_rewrite("support")

from support.catalog_cluster import CatalogCluster  # noqa: E402
from support.fault_scenario import FaultScenario  # noqa: E402
from support.local_cluster import LocalCluster, build_preload_library  # noqa: E402
from support.meta_recovery import RecoveryCluster  # noqa: E402


def pytest_configure(config):
    # Linux divides the CPUs among sessions, and each node has its own. In one shared session, the
    # parallel tests would inject their faults seconds late.
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.fixture
def start_cluster(tmp_path):
    """Returns a function that starts a LocalCluster, which is stopped after the test."""
    indices = itertools.count()
    with contextlib.ExitStack() as clusters:

        def start(worker_count=3, *start_options, **options):
            directory = tmp_path / f"cluster-{next(indices)}"
            cluster = LocalCluster(directory, worker_count, *start_options, **options)
            return clusters.enter_context(cluster)

        yield start


@pytest.fixture
def sync_gate(tmp_path, monkeypatch):
    """The file whose existence keeps the nodes that the test starts from syncing any shard."""
    monkeypatch.setenv("LD_PRELOAD", build_preload_library("sync_gate", tmp_path))
    monkeypatch.setenv("SYNC_GATE_FILE", str(tmp_path / "sync_gate"))
    return tmp_path / "sync_gate"


@pytest.fixture
def start_scenario(tmp_path):
    """Returns a function that starts a FaultScenario, which is stopped after the test."""
    with contextlib.ExitStack() as cleanup:

        def start(worker_count=6, **options):
            cluster = LocalCluster(tmp_path / "cluster", worker_count, "--threads", 1, **options)
            cleanup.callback(cluster.close)
            scenario = FaultScenario(cluster, tmp_path)
            cleanup.callback(scenario.stop_clients)
            scenario.start()
            return scenario

        yield start


@pytest.fixture
def recovery_cluster(tmp_path):
    """A RecoveryCluster with one committed version."""
    with RecoveryCluster(tmp_path / "cluster") as cluster:
        cluster.train_version()
        yield cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster of three workers, for the tests of one module that inject no fault."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 3) as cluster:
        yield cluster
    for name in cluster.list_nodes("meta"):  # pytest would keep their 600 MB until its end.
        shutil.rmtree(cluster.get_data_directory(name))


@pytest.fixture
def create_cluster(tmp_path):
    """Returns a function that configures a CatalogCluster."""
    clusters = []

    def create(meta_count=1, worker_count=2):
        clusters.append(
            CatalogCluster(tmp_path / f"cluster-{len(clusters)}", meta_count, worker_count)
        )
        return clusters[-1]

    yield create
    for cluster in clusters:
        cluster.close()
