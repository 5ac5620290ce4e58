"""The documented recovery procedures of meta nodes, with committed versions and running workers."""

import concurrent.futures
import contextlib
import re
import shutil
import subprocess

import pytest
from support.local_cluster import run_dsgd, wait_until
from support.meta_recovery import META_NODES, RecoveryCluster


@pytest.fixture
def cluster(tmp_path):
    with RecoveryCluster(tmp_path / "cluster") as cluster:
        cluster.train_version()
        yield cluster


def commit_on_last_three_nodes(cluster):
    cluster.kill("meta-0", "meta-1")
    cluster.train_version()
    cluster.kill(*META_NODES)


def damage_database(cluster, name):
    """Keeps the node's etcd from starting, and returns a function that repairs it."""
    path = cluster.get_etcd_directory(name) / "member/snap/db"
    link = cluster.directory / "damaged-database"
    link.hardlink_to(path)
    content = path.read_bytes()
    path.write_bytes(bytes(8192) + content[8192:])
    return lambda: link.write_bytes(content)


def test_nodes_keep_their_logs_while_the_seed_is_unreachable(cluster, tmp_path):
    other = RecoveryCluster(tmp_path / "other")
    other.configure()
    ca_path = other.get_config_path("meta-0").with_name("ca.pem")
    seed, others = cluster.stop_with_one_longer_log()
    options = cluster.make_etcd_options(f"--peer-trusted-ca-file={ca_path}")
    cluster.start_nodes(seed, options=options)
    cluster.start_nodes(*others)
    for name in others:
        cluster.wait_for_log(name, "catching up as a learner")
    cluster.kill(seed, wipe=True)
    cluster.start_nodes(seed)
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_forced_recovery_waits_for_three_nodes_and_absent_ones_rejoin(cluster):
    commit_on_last_three_nodes(cluster)
    cluster.force_recovery("meta-0", "meta-1")
    wait_until(
        lambda: "needs 3 running" in (log := cluster.read_log("meta-0")) or ": voting" in log
    )
    cluster.start_nodes("meta-2")
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()
    cluster.train_version()
    cluster.start_nodes("meta-3", "meta-4")
    cluster.wait_until_live(*META_NODES)
    cluster.check_versions()

    # A later rejoin keeps the directory from before the recovery.
    cluster.kill("meta-4")
    cluster.start_nodes("meta-4")
    cluster.wait_until_live("meta-4")
    (kept,) = cluster.get_data_directory("meta-4").glob("meta/etcd.discarded.*")
    assert kept.suffix == "." + (kept / "generation").read_text()


def test_forced_recovery_waits_for_a_node_that_cannot_read_its_disk_yet(cluster):
    commit_on_last_three_nodes(cluster)
    shutil.rmtree(cluster.get_data_directory("meta-3"))
    path = cluster.get_etcd_directory("meta-2") / "generation"
    moved_path = path.rename(path.with_name("moved"))
    path.symlink_to(path)
    cluster.force_recovery("meta-0", "meta-1", "meta-2", "meta-3")
    # The delays between these failures exceed the time that a forced recovery waits for others.
    wait_until(lambda: cluster.read_log("meta-2").count("meta-2: failed") >= 7)
    moved_path.replace(path)
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()
    assert "meta-2 has not reported its disk" in cluster.read_log("meta-0")


def test_forced_recovery_ignores_a_seed_that_never_ran(cluster):
    stale, others = cluster.stop_with_one_longer_log()
    repair_database = damage_database(cluster, stale)
    cluster.start_nodes(*META_NODES)

    def has_seed_run_or_failed(name):
        later_log = cluster.read_log(name).partition("starting a new cluster")[2]
        return f"{name}: failed" in later_log or f"{name}: voting" in later_log

    wait_until(lambda: any(map(has_seed_run_or_failed, META_NODES)))
    cluster.kill(*META_NODES)
    repair_database()
    cluster.force_recovery(*others)
    cluster.wait_until_live(*cluster.processes)
    cluster.train_version()
    cluster.kill(*META_NODES)
    cluster.force_recovery(stale, *others[1:])
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_forced_recovery_from_one_disk(cluster):
    commit_on_last_three_nodes(cluster)
    cluster.kill("meta-0", "meta-1", wipe=True)
    cluster.force_recovery("meta-0", "meta-1", "meta-2")
    cluster.wait_until_live(*cluster.processes)
    cluster.train_version()
    cluster.check_versions()


def test_a_disk_of_another_cluster_replaces_nothing_and_is_not_replaced(cluster, tmp_path):
    with RecoveryCluster(tmp_path / "other", meta_count=1) as other:
        with cluster.connect_to_etcd("meta-0") as call_etcd:
            raft_term = int(call_etcd("maintenance/status")["raftTerm"])
        cluster.kill(*META_NODES)
        for _ in range(raft_term):  # Each restart increments the raft term.
            other.kill("meta-0")
            other.start_nodes("meta-0")
            other.wait_until_live("meta-0")
    directory = cluster.get_etcd_directory("meta-4")
    shutil.rmtree(directory)
    shutil.copytree(other.get_etcd_directory("meta-0"), directory)
    cluster.force_recovery(*META_NODES)
    wait_until(lambda: "different" in (log := cluster.read_log("meta-4")) or ": voting" in log)
    assert "belong to different clusters" in cluster.read_log("meta-4")

    cluster.kill("meta-4", wipe=True)
    cluster.start_nodes("meta-4")
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()

    cluster.kill("meta-4", "meta-3")
    shutil.rmtree(directory)
    other.get_etcd_directory("meta-0").rename(directory)
    cluster.start_nodes("meta-4", "meta-3")
    cluster.wait_for_log("meta-4", "belong to different clusters")
    cluster.wait_until_live("meta-3")
    assert "catching up" not in cluster.read_log("meta-4")


def test_disks_of_two_histories_of_one_backup_form_no_cluster(cluster, tmp_path):
    def restart_meta_nodes():
        cluster.start_nodes(*META_NODES)
        cluster.wait_until_live(*cluster.list_nodes())

    cluster.kill(*META_NODES)
    for name in META_NODES:
        shutil.copytree(cluster.get_etcd_directory(name), tmp_path / f"backup-{name}")
    restart_meta_nodes()
    cluster.train_version()
    cluster.kill(*META_NODES)
    for name in META_NODES:
        cluster.get_etcd_directory(name).rename(tmp_path / f"newer-{name}")
        (tmp_path / f"backup-{name}").rename(cluster.get_etcd_directory(name))
    restart_meta_nodes()
    cluster.kill(*META_NODES)
    for name in META_NODES[:4]:
        shutil.rmtree(cluster.get_etcd_directory(name))
        (tmp_path / f"newer-{name}").rename(cluster.get_etcd_directory(name))
    cluster.start_nodes(*META_NODES)
    state = wait_until(
        lambda: re.search("different histories|: voting", cluster.read_log("meta-0"))
    )
    assert state[0] == "different histories"

    cluster.kill("meta-4", wipe=True)
    cluster.start_nodes("meta-4")
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def stop_with_a_record_missing_beside_the_longest_log(cluster):
    for name in META_NODES:
        with cluster.connect_to_etcd(name) as call_etcd:
            call_etcd("maintenance/defragment")  # Writes all records to the database file.
    damaged, others = cluster.stop_with_one_longer_log()
    assert cluster.hide_first_manifest(damaged) > 0
    return damaged, others


def test_forced_recovery_copies_no_database_that_lacks_a_record(cluster):
    cluster.train_version()
    damaged, others = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.force_recovery(damaged, *others[1:])
    cluster.wait_until_live(*cluster.processes, timeout=30)
    cluster.check_versions()


@pytest.mark.xfail(strict=True, reason="a learner that replays the whole log differs from the seed")
def test_a_new_cluster_recovers_from_its_only_disk_if_that_lacks_a_record(cluster):
    damaged, others = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.kill(*others, wipe=True)
    cluster.force_recovery(damaged, *others[:2])
    state = wait_until(lambda: re.search("database differs|: voting", cluster.read_log(others[0])))
    assert state[0] == ": voting"


def test_a_member_that_restarts_without_a_record_is_replaced(cluster):
    damaged, _ = stop_with_a_record_missing_beside_the_longest_log(cluster)
    cluster.start_nodes(*META_NODES)
    cluster.wait_for_log(damaged, "the database is damaged")
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_running_member_that_diverges_is_replaced(cluster):
    # A write that was in flight can replace the damaged value, so the fault is repeated.
    def inject_fault_and_check_log():
        with contextlib.suppress(OSError):  # The member may be stopping already.
            with cluster.connect_to_etcd("meta-1") as call_etcd:
                call_etcd("maintenance/defragment")  # Writes all records to the database file.
            cluster.damage_sequence_number("meta-1")
        cluster.run("cluster", "drain", "worker-0", expected_exit_code=None)
        with contextlib.suppress(AssertionError):
            return wait_until(
                lambda: "the database is damaged" in cluster.read_log("meta-1"), timeout=20
            )

    wait_until(inject_fault_and_check_log)
    cluster.wait_until_live(*META_NODES)
    cluster.check_versions()


def test_forced_recovery_from_a_directory_that_was_moved_to_another_node(cluster):
    commit_on_last_three_nodes(cluster)
    shutil.rmtree(cluster.get_etcd_directory("meta-0"))
    cluster.get_etcd_directory("meta-4").rename(cluster.get_etcd_directory("meta-0"))
    cluster.kill("meta-2", wipe=True)
    cluster.force_recovery("meta-0", "meta-1", "meta-2")
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_a_restart_skips_the_longest_log_if_its_database_is_damaged(cluster):
    damaged, _ = cluster.stop_with_one_longer_log()
    damage_database(cluster, damaged)
    cluster.start_nodes(*META_NODES)
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_second_outage_after_a_skipped_disk_needs_no_operator(cluster, tmp_path):
    other = RecoveryCluster(tmp_path / "other")
    other.configure()
    ca_path = other.get_config_path("meta-0").with_name("ca.pem")
    damaged, others = cluster.stop_with_one_longer_log()
    damage_database(cluster, damaged)
    # No learner can join, so only the seed gets the new generation.
    options = cluster.make_etcd_options(f"--peer-trusted-ca-file={ca_path}")
    cluster.start_nodes(*META_NODES, options=options)
    wait_until(lambda: any(": voting" in cluster.read_log(name) for name in others), timeout=180)
    cluster.kill(*META_NODES)
    cluster.start_nodes(*META_NODES)
    state = wait_until(lambda: re.search("has a newer log|: voting", cluster.read_log(others[0])))
    assert state[0] == ": voting"
    cluster.wait_until_live(*cluster.list_nodes())
    cluster.check_versions()


def test_a_voter_that_is_cut_off_from_the_raft_leader_elects_its_successor(tmp_path):
    def transfer_raft_leadership(name):
        with cluster.connect_to_etcd(name) as call_etcd:
            member_id = call_etcd("maintenance/status")["header"]["member_id"]
        for source in [node for node in META_NODES if ": voting" in cluster.read_log(node)]:
            with cluster.connect_to_etcd(source) as call_etcd:
                call_etcd("maintenance/transfer-leadership", targetID=member_id)
        with cluster.connect_to_etcd(name) as call_etcd:
            return call_etcd("maintenance/status").get("leader") == member_id

    with contextlib.closing(RecoveryCluster(tmp_path / "cluster")) as cluster:
        cluster.configure()
        (cluster.directory / "logs").mkdir(exist_ok=True)
        # These two members connect to the other three, but cannot connect to each other.
        options = cluster.make_etcd_options("--listen-peer-urls=https://127.0.0.1:0")
        cluster.start_nodes(*META_NODES[:2], options=options)
        cluster.start_nodes(*META_NODES[2:], *cluster.list_nodes("worker"))
        cluster.wait_for_log("meta-2", ": voting")
        wait_until(lambda: transfer_raft_leadership("meta-2"))
        cluster.wait_until_live(*cluster.list_nodes())
        wait_until(lambda: transfer_raft_leadership("meta-0"))
        log_offset = len(cluster.read_log("meta-1"))
        # A learner without a raft leader is stopped after 120 s.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: "inspecting" in cluster.read_log("meta-1")[log_offset:], timeout=125)
        cluster.kill("meta-0", "meta-2")
        cluster.train_version()


@pytest.mark.xfail(strict=True, reason="a restarted etcd answers no status without a raft leader")
def test_a_voter_that_is_cut_off_since_a_restart_keeps_running(cluster, tmp_path):
    other = RecoveryCluster(tmp_path / "other")
    other.configure()
    ca_path = other.get_config_path("meta-0").with_name("ca.pem")

    def get_raft_index(name):
        with cluster.connect_to_etcd(name) as call_etcd:
            return call_etcd("maintenance/status")["raftIndex"]

    # Without writers the logs become equal, so all five members restart as voters.
    for name in META_NODES:
        cluster.get_process(name).suspend()
    wait_until(lambda: len({get_raft_index(name) for name in META_NODES * 2}) == 1)
    cluster.kill(*META_NODES)
    # This voter trusts none of its peers, so it is cut off from every raft leader.
    voter, *others = META_NODES
    options = cluster.make_etcd_options(f"--peer-trusted-ca-file={ca_path}")
    cluster.start_nodes(voter, options=options)
    cluster.start_nodes(*others)
    cluster.wait_for_log(voter, "restarting from")
    for name in others:
        cluster.wait_for_log(name, ": voting")

    def is_voter_stopped():
        return "inspecting" in cluster.read_log(voter).partition("restarting from")[2]

    # A learner without a raft leader is stopped after 120 s.
    with contextlib.suppress(AssertionError):
        wait_until(is_voter_stopped, timeout=180)
    assert not is_voter_stopped()


def test_a_node_that_receives_no_admission_blocks_no_other(cluster):
    unreachable, healthy = [name for name in META_NODES if name != cluster.get_leader()][:2]
    cluster.kill(unreachable)
    # Without etcd's client ports, the node cannot become the leader.
    meta_nodes = [
        node | {"etcd_client_port": node["etcd_peer_port"]}
        for node in cluster.read_config(unreachable)["meta_nodes"]
    ]
    cluster.update_config(unreachable, listen_address="127.0.0.1:0", meta_nodes=meta_nodes)
    cluster.start_nodes(unreachable)
    wait_until(
        lambda: any(f"add {unreachable} as a" in cluster.read_log(name) for name in META_NODES)
    )
    cluster.kill(healthy)
    cluster.start_nodes(healthy)
    cluster.wait_until_live(healthy)
    assert "catching up" not in cluster.read_log(unreachable)


@pytest.mark.parametrize("wipe", [False, True])
def test_rolling_restart_paced_by_the_readiness_probe(cluster, wipe):
    cluster.kill("meta-0")
    for name in META_NODES[1:]:
        cluster.kill(name, wipe=wipe)
        cluster.start_nodes(name)
        probe = ["health", "--config", cluster.get_config_path(name), "--ready"]
        wait_until(lambda probe=probe: run_dsgd(*probe, expected_exit_code=None).returncode == 0)
        with cluster.connect_to_etcd(name) as call_etcd:
            assert not call_etcd("maintenance/status").get("isLearner")
    cluster.check_versions()


@pytest.mark.parametrize(
    "damage_record", [RecoveryCluster.flip_retention_bit, RecoveryCluster.hide_first_manifest]
)
def test_a_rolling_restart_copies_no_damaged_database(cluster, damage_record):
    cluster.train_version()
    cluster.train_version()
    cluster.kill(*META_NODES)
    cluster.start_nodes(*META_NODES, options=cluster.make_etcd_options("--snapshot-count=500"))
    cluster.wait_until_live(*META_NODES)

    # A learner gets the raft leader's database once the log is compacted, which keeps 5000 entries.
    def add_entries(_):
        with cluster.connect_to_etcd("meta-0") as call_etcd:
            for _ in range(200):
                wait_until(lambda: "header" in call_etcd("kv/deleterange", key=b"unused"))

    with concurrent.futures.ThreadPoolExecutor(30) as pool:
        list(pool.map(add_entries, range(30)))
    damaged = wait_until(cluster.find_raft_leader)
    assert damage_record(cluster, damaged) > 0
    for name in sorted(META_NODES, key=lambda name: name == damaged):
        cluster.kill(name)
        cluster.start_nodes(name)
        cluster.wait_until_live(name)
    cluster.kill(cluster.get_leader())  # Its successor reads the records again.
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_a_leader_that_reaches_only_its_own_damaged_member_resigns(cluster):
    cluster.train_version()
    cluster.train_version()
    damaged, *others = META_NODES
    cluster.kill(damaged)
    own_node, *other_nodes = cluster.read_config(damaged)["meta_nodes"]
    # The peer ports do not serve clients.
    other_nodes = [node | {"etcd_client_port": node["etcd_peer_port"]} for node in other_nodes]
    cluster.update_config(damaged, meta_nodes=[own_node, *other_nodes])
    cluster.start_nodes(damaged)
    cluster.wait_until_live(damaged)
    with cluster.connect_to_etcd(damaged) as call_etcd:
        call_etcd("maintenance/defragment")  # Writes all records to the database file.
    assert cluster.flip_retention_bit(damaged) > 0

    log_offset = len(cluster.read_log(damaged))
    for name in others:
        cluster.get_process(name).suspend()  # Its etcd member keeps running.
    wait_until(
        lambda: re.search("has resigned|has settled", cluster.read_log(damaged)[log_offset:])
    )
    for name in others:
        cluster.get_process(name).resume()
    cluster.wait_until_live(*cluster.processes)
    cluster.check_versions()


def test_a_damaged_record_of_a_single_meta_node_deletes_nothing(tmp_path):
    with RecoveryCluster(tmp_path / "cluster", meta_count=1) as cluster:
        for _ in range(3):
            cluster.train_version()

        def count_manifests():
            prefix = f"/dsgd/{cluster.read_config('meta-0')['cluster_id']}/data/catalog/versions"
            with cluster.connect_to_etcd("meta-0") as call_etcd:
                call_etcd("maintenance/defragment")  # Writes all records to the database file.
                keys = {"key": f"{prefix}/".encode(), "range_end": f"{prefix}0".encode()}
                return int(call_etcd("kv/range", **keys)["count"])

        assert count_manifests() == 3
        cluster.kill("meta-0")
        assert cluster.flip_retention_bit("meta-0") > 0
        cluster.start_nodes("meta-0")
        result = cluster.run("model", "versions", "m", expected_exit_code=None)
        assert result.returncode != 0, result.stdout
        cluster.wait_for_log("meta-0", "is damaged")
        assert count_manifests() == 3


def test_a_single_meta_node_that_lacks_records_deletes_no_shard(tmp_path):
    with RecoveryCluster(tmp_path / "cluster", meta_count=1) as cluster:
        cluster.train_version()
        cluster.train_version()  # The nodes' counters cannot show that version 1 is missing.
        blobs = list(cluster.directory.glob("worker-0/blobs/*.blob"))
        with cluster.connect_to_etcd("meta-0") as call_etcd:
            call_etcd("maintenance/defragment")  # Writes all records to the database file.
        cluster.close()
        assert cluster.hide_record("meta-0", rb"catalog/[a-z_]+/m/0+1") > 0
        cluster.start()
        wait_until(
            lambda: (
                "never deleted" in cluster.read_log("worker-0")
                or not all(path.exists() for path in blobs)
            )
        )
        assert blobs and all(path.exists() for path in blobs)
        assert "a record of the catalog is missing" in cluster.read_log("meta-0")


@contextlib.contextmanager
def delay_log_syncs(cluster, name, delay_seconds):
    if not shutil.which("strace"):
        pytest.skip("strace is not installed")
    (etcd,) = cluster.get_process(name).children()
    path = max(cluster.get_etcd_directory(name).glob("member/wal/*.wal"))
    command = ["strace", "-f", "-o", "/dev/null", "-p", str(etcd.pid), "-P", path.resolve()]
    command += [
        "-e",
        "trace=fdatasync",
        "-e",
        f"inject=fdatasync:delay_enter={delay_seconds * 1e6:.0f}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as tracer:
        try:
            if b"attached" not in tracer.stderr.readline():
                pytest.skip("this user may not trace processes")
            yield
        finally:
            tracer.kill()


def sort_by_peer_url(cluster):
    """Returns the meta nodes in the order in which etcd searches --initial-cluster."""
    nodes = cluster.read_config("meta-0")["meta_nodes"]
    return [node["name"] for node in sorted(nodes, key=lambda node: str(node["etcd_peer_port"]))]


def test_a_node_rejoins_while_a_stalled_member_is_behind_the_compaction(cluster):
    raft_leader = wait_until(cluster.find_raft_leader)
    leaders = {raft_leader, cluster.get_leader()}
    # The next test has the other order of the peers.
    restarted, *_, stalled = [name for name in sort_by_peer_url(cluster) if name not in leaders]
    with delay_log_syncs(cluster, stalled, 600):
        with cluster.connect_to_etcd(raft_leader) as call_etcd:

            def read_revision():
                return int(call_etcd("maintenance/status")["header"]["revision"])

            revision = read_revision() + 10
            wait_until(lambda: read_revision() > revision)
            call_etcd("kv/compaction", revision=revision)
        cluster.kill(restarted)
        cluster.start_nodes(restarted)
        cluster.wait_until_live(restarted)


def test_a_node_rejoins_while_its_first_peer_is_stalled(cluster):
    raft_leader = wait_until(cluster.find_raft_leader)
    stalled, restarted = sorted(sort_by_peer_url(cluster)[:2], key=lambda name: name == raft_leader)
    with delay_log_syncs(cluster, stalled, 600):
        with cluster.connect_to_etcd(raft_leader) as call_etcd:
            call_etcd("lease/grant", TTL=60)  # The member stalls at its next write.
        cluster.kill(restarted)
        cluster.start_nodes(restarted)
        cluster.wait_until_live(restarted, timeout=30)


@pytest.mark.xfail(strict=True, reason="etcd's election timeout of 0.5 s is shorter than one sync")
def test_three_meta_nodes_with_slow_syncs_accept_a_write(cluster):
    raft_leader = wait_until(cluster.find_raft_leader)
    with contextlib.ExitStack() as tracers:
        for name in [name for name in META_NODES if name != raft_leader][:3]:
            tracers.enter_context(delay_log_syncs(cluster, name, 1.5))
        # The write must not precede the end of the raft term, if the slow syncs end it.
        with contextlib.suppress(AssertionError), cluster.connect_to_etcd(raft_leader) as call_etcd:
            wait_until(lambda: "leader" not in call_etcd("maintenance/status"), timeout=20)
        cluster.run("cluster", "drain", "worker-0", timeout=30)
