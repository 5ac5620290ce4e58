"""Every release opens the cluster directories and models that earlier releases stored."""

import json
import tarfile
import time

import pyarrow.parquet as pq
import pytest
from fixtures.write_format_fixture import (
    PUBLISHED_TOP_K,
    RUNNING_JOB,
    SOURCE,
    make_job_arguments,
    make_night_arguments,
    read_first_users,
)
from support.local_cluster import (
    REPOSITORY,
    LocalCluster,
    run_dsgd,
    run_dsgd_json,
)
from support.stored_catalog import rewrite_values

ARCHIVES = [
    "format-1",
    "format-1-running",
    "format-2",
    "format-3",
    "format-4",
    "format-4-core-start",
    "format-5",
    "format-6",
]


@pytest.fixture(scope="module", params=ARCHIVES)
def stored_directory(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored") / request.param
    with tarfile.open(REPOSITORY / "tests" / "fixtures" / f"{request.param}.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    return directory


@pytest.fixture(scope="module")
def expected(stored_directory):
    return json.loads((stored_directory / "expected.json").read_text())


def renew_deadlines(etcd_directory):
    """Sets the submission time of the unfinished jobs to now, since their deadlines have passed."""

    def renew_deadline(value):
        record = json.loads(value[value.index(b"{") :])  # Omits the checksum.
        return json.dumps(record | {"submitted_at_ms": int(time.time() * 1000)}).encode()

    rewrite_values(etcd_directory, b"catalog/queue/", renew_deadline)


@pytest.fixture(scope="module")
def cluster(stored_directory, expected):
    renew_deadlines(stored_directory / "meta-0/meta/etcd")
    # The archive holds no credentials or ports, so the nodes get a new configuration.
    cluster = LocalCluster(stored_directory / "cluster", 2, "--meta-nodes", 1)
    cluster.configure()
    for name in cluster.list_nodes():
        cluster.update_config(name, cluster_id=expected["cluster_id"])
        (stored_directory / name).rename(cluster.get_data_directory(name))
    with cluster:
        yield cluster


@pytest.fixture(params=["ratings", "plays"])
def model(request, stored_directory):
    """The export of version 1 of the model that is named after its objective."""
    return stored_directory / "models" / request.param


def get_job_arguments(model):
    rank = json.loads((model / "model.json").read_text())["options"]["rank"]
    return make_job_arguments(model.name, rank)


def test_versions_and_exports_recommend_the_same_items(cluster, model, expected):
    user_id = read_first_users(model.parent)[model.name]
    stored_result = expected["recommendations"][model.name]
    assert (
        run_dsgd_json("recommend", model, "--user", user_id, "--allow-unverified") == stored_result
    )
    version_result = cluster.run_json("recommend", f"{model.name}@1", "--user", user_id)
    assert stored_result.items() <= version_result.items()


def test_versions_export_the_same_tables(cluster, model, tmp_path):
    cluster.run("model", "export", model.name, "--version", 1, "--output", tmp_path / "model")
    for table in ("users.parquet", "items.parquet"):
        assert pq.read_table(tmp_path / "model" / table).equals(pq.read_table(model / table))


def test_a_version_and_its_export_warm_start_the_same_model(cluster, model, tmp_path):
    job = get_job_arguments(model)
    run_dsgd(
        "train", *job, "--warm-start", model, "--allow-unverified", "--output", tmp_path / "model"
    )
    metadata = json.loads((tmp_path / "model/model.json").read_text())
    assert metadata["is_warm_start"]
    options = ("--warm-start", f"{model.name}@1", "--model", "warm", "--wait")
    assert cluster.run_json("submit", *job, *options)["digest"] == metadata["digest"]


def test_a_gated_job_follows_a_stored_version(cluster, stored_directory, expected):
    options = ("--model", "plays", "--warm-start", "plays", "--max-regression", 0.05, "--wait")
    job = get_job_arguments(stored_directory / "models/plays")
    status = cluster.run_json("submit", *job, *options)
    outcomes = {check["name"]: check["outcome"] for check in status["checks"]}
    assert (status["version"], outcomes["user_shrinkage"]) == (2, "passed")
    # Versions keep their trained pairs from format 6 on, as jobs keep candidates.
    assert outcomes["regression"] == ("passed" if "candidate" in expected else "skipped")


def test_a_repeated_request_returns_the_stored_job(cluster, model, expected):
    options = ("--model", model.name, "--request-id", model.name)
    status = cluster.run_json("submit", *get_job_arguments(model), *options)
    assert status["job_id"] in [job["job_id"] for job in expected["jobs"]]


def test_finished_jobs_keep_their_status_and_ledger(cluster, expected):
    for job in expected["jobs"]:
        assert job.items() <= cluster.run_json("job", "status", job["job_id"]).items()
    assert cluster.run_json("job", "ledger", expected["jobs"][0]["job_id"]) == expected["ledger"]


def test_the_status_page_and_metrics_show_finished_jobs(cluster, expected):
    for job in expected["jobs"]:
        status, page = cluster.request("meta-0", f"/?job={job['job_id']}")
        assert status == 200 and f"<h2>{job['job_id']}, model" in page.decode()
    assert b'dsgd_model_last_job_failed{model="plays"}' in cluster.request("meta-0", "/metrics")[1]


def test_unfinished_jobs_give_the_model_of_a_clean_run(cluster, stored_directory, expected):
    """A release that changes the model's bits must raise kRunFormatVersion to pass this."""
    jobs = {expected["unfinished_job_id"]: (SOURCE, "--rank", 4, "--grid-size", 2, "--epochs", 3)}
    if "running_job_id" in expected:
        model = stored_directory / "models/ratings"
        options = expected.get("running_job_options") or ("--warm-start", model)
        jobs = {
            expected["running_job_id"]: (*RUNNING_JOB, *options),
            expected["unfinished_job_id"]: (*get_job_arguments(model), "--warm-start", model),
        }
    for job_id, arguments in jobs.items():
        clean_run = run_dsgd_json(
            "train", *arguments, "--allow-unverified", "--output", stored_directory / job_id
        )
        assert cluster.run_json("job", "wait", job_id)["digest"] == clean_run["digest"]
    assert cluster.run_json("job", "status", expected["unfinished_job_id"])["version"] == 2


@pytest.fixture
def publication_root(stored_directory):
    """The root to which version 1 of the model `published` was published, with its top-k."""
    if not (stored_directory / "root").exists():
        pytest.skip("versioned roots exist from format 4 on")
    return stored_directory / "root"


def test_a_published_root_imports_with_the_digest_of_its_version(cluster, publication_root):
    digest = json.loads((publication_root / "latest.json").read_text())["digest"]
    assert cluster.run_json("model", "import", "imported", publication_root)["digest"] == digest


def test_stored_pairs_give_the_same_published_top_k(cluster, publication_root, tmp_path):
    cluster.run("model", "publish", "published@1", tmp_path / "model", "--top-k", PUBLISHED_TOP_K)
    expected_table = pq.read_table(publication_root / "1/recommendations.parquet")
    assert expected_table["items"].combine_chunks().flatten()
    assert pq.read_table(tmp_path / "model/recommendations.parquet").equals(expected_table)


def test_a_published_root_accepts_the_next_version(cluster, publication_root):
    options = ("--model", "published", "--publish", publication_root / "{version}", "--wait")
    cluster.run("submit", *make_job_arguments("plays", 8), *options)
    assert json.loads((publication_root / "latest.json").read_text())["version"] == 2
    assert sorted(path.parent.name for path in publication_root.glob("*/model.json")) == ["1", "2"]


@pytest.fixture
def candidate(expected):
    """The stored candidate. Its archive also has the model `nightly` and a backup."""
    if "candidate" not in expected:
        pytest.skip("candidates, trained pairs and backups exist from format 6 on")
    return expected["candidate"]


def test_a_stored_candidate_is_promoted(candidate, cluster, tmp_path):
    version = cluster.run_json("model", "promote", "refused", "--job", candidate["job_id"])
    assert (version["version"], version["digest"]) == (1, candidate["digest"])
    cluster.run("model", "export", "refused", "--output", tmp_path / "model")
    assert json.loads((tmp_path / "model/model.json").read_text())["digest"] == version["digest"]


@pytest.mark.usefixtures("candidate")
def test_a_stored_night_keeps_its_trends_and_gates_the_next(cluster, stored_directory, tmp_path):
    cluster.run("model", "export", "nightly", "--output", tmp_path / "model")
    items = pq.read_table(tmp_path / "model/items.parquet")
    assert "trend_scale" in items.column_names
    assert items.equals(pq.read_table(stored_directory / "models/nightly/items.parquet"))
    status = cluster.run_json("submit", *make_night_arguments(10))
    outcomes = {check["name"]: check["outcome"] for check in status["checks"]}
    assert (outcomes["lost_pairs"], outcomes["regression"]) == ("passed", "passed")


@pytest.mark.usefixtures("candidate")
def test_a_stored_backup_restores_the_catalog(stored_directory, expected, tmp_path):
    def get_digests(models):
        return {model["name"]: model["digest"] for model in models}

    with LocalCluster(tmp_path / "cluster", 1, "--meta-nodes", 1) as cluster:
        cluster.run("cluster", "restore", stored_directory / "backup.json")
        models = cluster.run_json("model", "list")
    assert get_digests(models) == get_digests(expected["backed_up_models"])
