"""How every command reads numbers, and what its exit code says about its output."""

import json
import shutil
import subprocess

import pytest
from support.local_cluster import DSGD_BINARY, LocalCluster, run_dsgd

SMALL_INPUT = "synthetic:ratings=5000"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster with versions 1 to 12 of the model `m`."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), 1, "--meta-nodes", 1) as cluster:
        cluster.run("submit", SMALL_INPUT, "--model", "m", "--rank", 4, "--wait")
        for _ in range(11):
            cluster.run("model", "rollback", "m", "--version", 1)
        yield cluster


def test_a_zero_padded_version_is_decimal(cluster):
    assert cluster.run_json("model", "delete", "m", "--version", "010")["deleted_versions"] == [10]


def test_zero_padded_options_of_groups_and_sizes_are_decimal(tmp_path):
    run_dsgd("train", SMALL_INPUT, "--rank", "010", "--output", tmp_path / "model")
    assert json.loads((tmp_path / "model/model.json").read_text())["options"]["rank"] == 10
    cluster = LocalCluster(tmp_path / "cluster", "010", "--memory-limit", "010GB")
    cluster.configure()
    assert cluster.read_config("worker-9")["memory_limit_bytes"] == 10**10


@pytest.mark.parametrize(
    "selection",
    [
        ("m", "--version", ""),
        ("m", "--version", "{}"),
        ("m", "--version", "true"),
        ("m@3", "--version", 4),
        ("m@latest", "--version", 4),
    ],
)
def test_an_ambiguous_version_is_refused(cluster, tmp_path, selection):
    cluster.run("model", "export", *selection, "--output", tmp_path / "a", expected_exit_code=2)
    cluster.run("recommend", *selection, "--user", 1, expected_exit_code=2)


def test_a_version_may_be_given_twice_if_both_agree(cluster, tmp_path):
    result = cluster.run_json("model", "export", "m@3", "--version", 3, "--output", tmp_path / "a")
    assert result["version"] == 3


@pytest.mark.parametrize(
    "arguments",
    [
        ("--version",),
        ("model", "list"),
        ("recommend", "m", "--user", "1", "--top-k", "1000", "--json"),
    ],
)
def test_a_command_fails_if_its_output_is_lost(cluster, arguments):
    with open("/dev/full", "w") as full_device:
        result = subprocess.run(
            [DSGD_BINARY, *arguments],
            env=cluster.get_environment(),
            stdout=full_device,
            stderr=subprocess.PIPE,
            text=True,
        )
    assert (result.returncode, "cannot write to stdout" in result.stderr) == (1, True)


@pytest.mark.parametrize("name", ["--since", "--half-life", "--item-column", "--warm-start"])
def test_an_empty_value_is_not_taken_for_the_default(tmp_path, name):
    for option in ([name, ""], [f"{name}="]):
        arguments = ("train", SMALL_INPUT, *option, "--refit", "--output", tmp_path / "model")
        error = run_dsgd(*arguments, expected_exit_code=2).stderr
        assert f"{name}: the value is empty" in error


@pytest.mark.skipif(not shutil.which("qemu-x86_64"), reason="needs qemu-x86_64")
def test_an_unsupported_processor_is_named(tmp_path):
    command = [DSGD_BINARY, "train", SMALL_INPUT, "--threads", 1, "--output", tmp_path / "model"]
    result = run_dsgd("-cpu", "qemu64", *command, binary="qemu-x86_64", expected_exit_code=1)
    assert "SSE4.2" in result.stderr
    run_dsgd("-cpu", "Nehalem", *command, binary="qemu-x86_64")


def test_a_comma_in_a_number_is_not_dropped(cluster, tmp_path):
    cluster.run("model", "delete", "m", "--version", "1,2", expected_exit_code=2)
    for option in (("--regularization", "0,05"), ("--memory-limit", "1,5GB")):
        run_dsgd("train", SMALL_INPUT, *option, "--output", tmp_path / "m", expected_exit_code=2)
