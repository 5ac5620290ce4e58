"""Evaluates the alerts of docs/operations.md with promtool, on the samples of a real cluster."""

import json
import re
import shutil
import subprocess

import pytest
from support.local_cluster import REPOSITORY

pytestmark = pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")

RULES = [
    {
        "alert": re.search(r"dsgd_(\w+)", expression)[1],
        "expr": expression,
        "for": f"{minutes or 0}m",
    }
    for expression, minutes in re.findall(
        r"^\| `(.*?dsgd_.*?)`(?: for (\d+) minutes?)? \|",
        (REPOSITORY / "docs/operations.md").read_text(),
        re.MULTILINE,
    )
]
MISSED_NIGHT = "model_commit_timestamp_seconds"
LIVE_WORKERS = 'dsgd_nodes{role="worker",state="live"}'


@pytest.fixture(scope="module")
def metrics_text(shared_cluster):
    job = ["synthetic:ratings=5000", "--model=music", "--rank=4", "--epochs=1", "--wait"]
    shared_cluster.run("submit", *job)
    return shared_cluster.request(shared_cluster.get_leader(), "/metrics")[1].decode()


@pytest.fixture
def samples(metrics_text):
    """Those of a healthy leader that has committed at time 0, where promtool's clock starts."""
    values = dict(re.findall(r"^(dsgd_\S+) (\S+)$", metrics_text, re.MULTILINE))
    return change_samples(
        values, {f'dsgd_{MISSED_NIGHT}{{model="music"}}': 0, "dsgd_under_replicated": 0}
    )


def change_samples(samples, changes):
    assert changes.keys() <= samples.keys()
    return samples | changes


def assert_alerts(directory, samples, expected_alerts):
    """The leader exports `samples` for 15 minutes. Another node takes over after 8."""
    series = []
    for instance, pattern in (("meta-0", "{}x8 stale"), ("meta-1", "_x9 {}x6")):
        for name, value in samples.items():
            metric, _, labels = name.removesuffix("}").partition("{")
            values = pattern.format(f"{float(value):.0f}")
            series.append(
                {"series": f'{metric}{{instance="{instance}",{labels}}}', "values": values}
            )
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": "15m",
        "exp_samples": [
            {"labels": f'{{alertname="{name}"}}', "value": 1} for name in expected_alerts
        ],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [query]}
    (directory / "rules.yml").write_text(json.dumps({"groups": [{"name": "dsgd", "rules": RULES}]}))
    (directory / "test.yml").write_text(json.dumps({"rule_files": ["rules.yml"], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", "test.yml"], cwd=directory, check=True)


def test_the_metrics_pass_the_linter(metrics_text):
    subprocess.run(["promtool", "check", "metrics"], input=metrics_text, text=True, check=True)


def test_a_healthy_cluster_fires_no_alert(samples, tmp_path):
    assert len(RULES) == 7
    assert_alerts(tmp_path, samples, [])


@pytest.mark.parametrize(
    "name, value",
    [
        (f'dsgd_{MISSED_NIGHT}{{model="music"}}', -26 * 3600),
        ('dsgd_model_last_job_failed{model="music"}', 1),
        ('dsgd_model_publication_failed{model="music"}', 1),
        ("dsgd_unreadable_versions", 1),
        ("dsgd_under_replicated", 1),
        ("dsgd_is_leader", 0),
        ('dsgd_node_certificate_expiry_timestamp_seconds{node="worker-0"}', 29 * 86400),
    ],
)
def test_each_fault_fires_its_alert_across_a_change_of_leader(samples, tmp_path, name, value):
    alert = re.match(r"dsgd_(\w+)", name)[1]
    assert_alerts(tmp_path, change_samples(samples, {name: value}), [alert])


def test_alerts_fire_without_any_sample(tmp_path):
    assert_alerts(tmp_path, {}, ["is_leader", MISSED_NIGHT])


def test_a_model_without_a_version_has_missed_its_night(samples, tmp_path):
    other_samples = {name: value for name, value in samples.items() if "music" not in name}
    assert_alerts(tmp_path, other_samples, [MISSED_NIGHT])


def test_a_day_without_workers_fires_no_alert(samples, tmp_path):
    changes = {LIVE_WORKERS: 0, "dsgd_unreadable_versions": 1, "dsgd_under_replicated": 9}
    assert_alerts(tmp_path, change_samples(samples, changes), [])
