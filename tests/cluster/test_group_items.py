"""--group-items and --exclude-file, against a ranking of every item in NumPy."""

import json
import threading

import dsgd
import numpy as np
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd
from support.ratings import create_ratings, read_files
from support.s3_server import run_proxy, s3_server  # noqa: F401

TOP_K = 12
JOB = ["--objective=plays", "--rank=8", "--epochs=4", "--grid-size=7"]
PLAYS = create_ratings("plays", user_count=1200, item_count=3000)[0]
# "NA" and "7" are names, "unknown" has only items that the model lacks, and "free" has no rows.
SHARES = {"NA": 0.4, "7": 0.9, "rare": 0.02, "tiny": 0.002, "unknown": 0}
SHARES |= {f"market-{index}": 0.5 for index in range(5)}
NAMES = [*SHARES, "free"]
GROUPS = pd.DataFrame({"user_id": range(1100), "group": np.resize(NAMES, 1100)})
EXCLUDED = list(PLAYS.item_id.value_counts().index[:200:2])


def create_group_items():
    random = np.random.default_rng(1)
    rows = [
        (name, item)
        for name, share in SHARES.items()
        for item in [*np.flatnonzero(random.random(3000) < share), 9999]
    ]
    return pd.DataFrame(rows, columns=["group", "item_id"])


GROUP_ITEMS = create_group_items()


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("group-items")
    for name, table in {"plays": PLAYS, "groups": GROUPS, "licensed": GROUP_ITEMS}.items():
        table.to_parquet(path / name, index=False)
    (path / "withdrawn").write_text("".join(f"{item}\n" for item in EXCLUDED))
    run_dsgd("train", path / "plays", *JOB, "--output", path / "model")
    options = ["--user-groups", path / "groups", *list_restrictions(path)]
    write_table(path / "model", path, path / "table", *options)
    return path


def list_restrictions(directory):
    return ["--group-items", directory / "licensed", "--exclude-file", directory / "withdrawn"]


def write_table(model, directory, output, *options, **run_options):
    query = ["--all-users", "--top-k", TOP_K, "--exclude-rated", directory / "plays"]
    return run_dsgd("recommend", model, *query, "--output", output, *options, **run_options)


def read_rankings(table):
    return {row.id: list(row.items) for row in pd.read_parquet(table).itertuples()}


def test_each_list_is_the_top_k_of_its_groups_items(directory):
    factors, rankings = dsgd.load_factors(directory / "model"), read_rankings(directory / "table")
    items = factors.items.ids
    licensed = GROUP_ITEMS.groupby("group").item_id.apply(list)
    groups = GROUPS.set_index("user_id").group
    assert len(rankings) == 1200
    for user, played in PLAYS.groupby("user_id").item_id:
        is_eligible = ~np.isin(items, [*played, *EXCLUDED])
        is_eligible &= np.isin(items, licensed.get(groups.get(user, "free"), items))
        scores = factors.items.features @ factors.users.features[factors.users.get_index(user)]
        rows = np.searchsorted(items, rankings[user])
        assert is_eligible[rows].all() and len(set(rows)) == len(rows)
        expected_scores = np.sort(scores[is_eligible])[::-1][:TOP_K]
        assert scores[rows] == pytest.approx(expected_scores, abs=1e-6)
    assert rankings[NAMES.index("unknown")] == []
    assert 0 < len(rankings[NAMES.index("tiny")]) < TOP_K


@pytest.mark.filterwarnings("ignore:a user gets no recommendation")
def test_single_queries_and_python_agree_with_the_table(directory, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    rankings, model = read_rankings(directory / "table"), dsgd.Model(directory / "model")
    query = {"top_k": TOP_K, "exclude": EXCLUDED, "group_items": GROUP_ITEMS}
    for user in [*range(5), NAMES.index("free"), 1150]:
        result = model.recommend(user, exclude_rated=PLAYS, user_groups=GROUPS, **query)
        assert [item["id"] for item in result["items"]] == rankings[user]
    result = model.recommend(0, exclude_rated=PLAYS, group="NA", **query)
    assert [item["id"] for item in result["items"]] == rankings[0]
    table = model.recommend_for_users([13, 2], exclude_rated=PLAYS, user_groups=GROUPS, **query)
    assert table["items"].to_pylist() == [rankings[13], rankings[2]]

    result = model.recommend_for_new_user({EXCLUDED[0]: 3}, group="rare", **query)
    rare_items = set(GROUP_ITEMS.item_id[GROUP_ITEMS.group == "rare"])
    assert len(rare_items & {item["id"] for item in result["items"]}) == TOP_K


@pytest.mark.parametrize(
    "options",
    [{}, {"sep": ";", "encoding": "utf-8-sig", "lineterminator": "\r\n"}, {"float_format": "%.1f"}],
)
def test_csv_gives_the_same_table(directory, tmp_path, options):
    rows = pd.concat([GROUP_ITEMS, GROUP_ITEMS[:50]]).sample(frac=1, random_state=0)
    rows = rows.astype({"item_id": float if "float_format" in options else int})
    rows[["item_id", "group"]].to_csv(tmp_path / "licensed.csv", index=False, **options)
    inputs = ["--user-groups", directory / "groups", "--group-items", tmp_path / "licensed.csv"]
    inputs += ["--exclude-file", directory / "withdrawn", "--threads=1"]
    write_table(directory / "model", directory, tmp_path / "table", *inputs)
    assert read_files(tmp_path / "table") == read_files(directory / "table")


@pytest.mark.parametrize(
    ("text", "exit_code", "message"),
    [
        ("group,item_id\nna,1\n", 1, 'none of its groups, such as "na", is one of the users\''),
        ("group,item_id\nUS,1\nrare,1\n", 0, 'the group "US", which is none of the users\''),
        ("group,item_id\nna,1\nrare,1\n", 1, 'the group "na", but no row for the users\' group'),
        ("item_id,group\n1,rare\n1,NA\x04", 1, "but no row for the users' group"),
        ("group,item_id\n7.0,1\nrare,1\n", 1, 'the group "7.0", but no row for the users\' group'),
        ("group,item_id\nrare,1\nrare,track-1\n", 1, "row 3: the id is not an integer"),
        ("group,item_id\nrare,1\n,2\n", 1, "row 3: the group is empty"),
        ("country,item_id\nNA,1\n", 1, "a table with the columns group and item_id"),
        ("group,item_id\n", 1, "--group-items"),
    ],
)
def test_a_table_that_restricts_nobody_is_reported(directory, tmp_path, text, exit_code, message):
    (tmp_path / "licensed.csv").write_text(text)
    options = ["--user-groups", directory / "groups", "--group-items", tmp_path / "licensed.csv"]
    output = tmp_path / "table"
    result = write_table(
        directory / "model", directory, output, *options, expected_exit_code=exit_code
    )
    assert message in result.stderr and output.exists() == (exit_code == 0)


@pytest.mark.parametrize(("items", "warning_count"), [([10**6], 1), (range(3000), 0)])
def test_a_group_without_an_item_of_the_model_gets_a_warning(
    directory, shared_cluster, tmp_path, items, warning_count
):
    rows = "".join(f"rare,{item}\n" for item in items)
    (tmp_path / "licensed.csv").write_text(f"group,item_id\n{rows}")
    table = ["--group-items", tmp_path / "licensed.csv"]
    options = ["--user-groups", directory / "groups", *table]
    job = ["submit", directory / "plays", *JOB, "--model=unknown-items", "--wait", *options]
    for result in [
        run_dsgd("recommend", directory / "model", "--user=1", "--group=rare", *table),
        write_table(directory / "model", directory, tmp_path / "table", *options),
        shared_cluster.run(*job, "--publish", tmp_path / "published", "--publish-top-k", TOP_K),
    ]:
        assert result.stderr.count("warning: a user gets no recommendation") == warning_count


def test_group_items_need_groups(directory, shared_cluster, tmp_path):
    items = ["--group-items", directory / "licensed"]
    result = run_dsgd("recommend", directory / "model", "--user=1", *items, expected_exit_code=2)
    assert "needs --user-groups" in result.stderr
    job = ["submit", directory / "plays", *JOB, "--model=ungrouped", "--wait"]
    job += ["--publish", tmp_path / "model"]
    assert "need publish_top_k" in shared_cluster.run(*job, *items, expected_exit_code=2).stderr
    job.append(f"--publish-top-k={TOP_K}")
    assert "needs user_groups" in shared_cluster.run(*job, *items, expected_exit_code=2).stderr
    result = shared_cluster.run(*job, "--exclude-file", tmp_path / "absent", expected_exit_code=1)
    assert "cannot read" in result.stderr and "ungrouped" not in str(
        shared_cluster.run("job", "list")
    )

    shared_cluster.run(*job, "--exclude-file", directory / "withdrawn")
    write_table(
        directory / "model", directory, tmp_path / "table", *list_restrictions(directory)[2:]
    )
    rankings = read_rankings(tmp_path / "model/recommendations.parquet")
    assert rankings == read_rankings(tmp_path / "table")
    publish = ["model", "publish", "ungrouped", tmp_path / "other", "--top-k=3"]
    result = shared_cluster.run(*publish, *items, expected_exit_code=1)
    assert "had no --user-groups" in result.stderr

    (tmp_path / "all").write_text("\r\n".join(f" {item}.0" for item in range(3000)))
    shared_cluster.run(*publish, "--exclude-file", tmp_path / "all")
    rankings = read_rankings(tmp_path / "other/recommendations.parquet")
    assert rankings == {user: [] for user in range(1200)}


def read_parts(table):
    return [content for _, content in sorted(read_files(table).items())]


@pytest.mark.filterwarnings("ignore:a user gets no recommendation")
def test_a_publication_equals_the_table(directory, shared_cluster, tmp_path, monkeypatch):
    cluster, root = shared_cluster, tmp_path / "root/{version}"
    job = ["submit", directory / "plays", *JOB, "--user-groups", directory / "groups", "--wait"]
    job += ["--model=m", "--publish", root, "--publish-top-k", TOP_K]
    status = cluster.run_json(*job, *list_restrictions(directory))
    assert status["publication"]["group_items"] == [str(directory / "licensed")]
    table = tmp_path / "root/1/recommendations.parquet"
    assert read_parts(table) == read_parts(directory / "table")

    # The content identifies the table, not the files.
    files = read_files(table)
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    client = dsgd.Cluster(cluster.cluster_file, staging_directory=tmp_path)
    restrictions = {"group_items": GROUP_ITEMS[::-1], "exclude_file": directory / "withdrawn"}
    client.publish("m", root, top_k=TOP_K, **restrictions)
    for others in [{}, {**restrictions, "group_items": GROUP_ITEMS[1:]}]:
        with pytest.raises(dsgd.DsgdError, match="other eligible items"):
            client.publish("m", root, top_k=TOP_K, **others)
    assert read_files(table) == files

    target = tmp_path / "fixed"
    client.publish("m", target, top_k=TOP_K)
    body = {"location": str(target), "top_k": TOP_K, "overwrite": True}
    body |= {"group_items": [str(directory / "licensed")]}
    body |= {"exclude_file": str(directory / "withdrawn")}
    path = "/v1/models/m/versions/1/publish"
    for change in [{"top_k": None}, {"group_items": "x"}, {"exclude_file": 1}]:
        code, _ = cluster.request(cluster.get_leader(), path, json.dumps(body | change).encode())
        assert code == 400
    assert cluster.request(cluster.get_leader(), path, json.dumps(body).encode())[0] == 200
    client.publish("m", tmp_path / "next")  # Transfers run in order.
    assert read_files(target / "recommendations.parquet") == files


def test_a_promotion_keeps_the_restrictions_after_a_restart(directory, start_cluster, tmp_path):
    cluster = start_cluster(2, "--meta-nodes", 1)
    PLAYS.assign(item_id=PLAYS.item_id.to_numpy()[::-1]).to_parquet(tmp_path / "test")
    job = ["submit", directory / "plays", *JOB, "--user-groups", directory / "groups", "--wait"]
    job += ["--validation", tmp_path / "test", "--quality-threshold=0.99", "--model=m", "--json"]
    job += ["--publish", tmp_path / "model", "--publish-top-k=3", *list_restrictions(directory)]
    job_id = json.loads(cluster.run(*job, expected_exit_code=1).stdout)["job_id"]
    cluster.kill(*cluster.list_nodes())
    cluster.start()
    cluster.run("model", "promote", "m", "--job", job_id)
    rankings = read_rankings(tmp_path / "model/recommendations.parquet")
    assert rankings[NAMES.index("unknown")] == [] and len(rankings[0]) == 3
    assert not set(EXCLUDED) & {item for items in rankings.values() for item in items}


@pytest.mark.filterwarnings("ignore::dsgd.DsgdWarning")
def test_python_keeps_the_staged_table_of_a_candidate(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    client = dsgd.Cluster(shared_cluster.cluster_file, staging_directory=tmp_path)
    options = {"objective": "plays", "rank": 4, "epochs": 1, "validation_fraction": 0.1}
    options |= {"quality_threshold": 0.99, "publish": tmp_path / "model", "publish_top_k": 3}
    job = client.submit(PLAYS, "staged", user_groups=GROUPS, group_items=GROUP_ITEMS, **options)
    with pytest.raises(dsgd.JobFailedError):
        job.wait(progress=False)
    assert len(list(tmp_path.glob("dsgd-*"))) == 1
    client.promote("staged", job.job_id)
    assert read_rankings(tmp_path / "model/recommendations.parquet")[NAMES.index("unknown")] == []
    job.get_status()
    assert not list(tmp_path.glob("dsgd-*"))


@pytest.mark.parametrize("blocked_path", ["/withdrawn", "/ranking-"])
def test_restrictions_on_s3_survive_crashes(
    s3_server,  # noqa: F811
    directory,
    start_cluster,
    tmp_path,
    monkeypatch,
    blocked_path,
):
    prefix = f"{s3_server.bucket}/restricted-{blocked_path[1]}"
    for name in ["licensed", "withdrawn"]:
        with s3_server.file_system.open_output_stream(f"{prefix}/{name}") as file:
            file.write((directory / name).read_bytes())
    is_armed, is_reached, is_released = threading.Event(), threading.Event(), threading.Event()

    def block_request(method, path):
        if is_armed.is_set() and blocked_path in path:
            is_reached.set()
            is_released.wait()

    with run_proxy(s3_server, block_request) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        try:
            cluster = start_cluster(3, "--threads", 1)
            options = ["--group-items", f"s3://{prefix}/licensed", "--publish-top-k", TOP_K]
            options += ["--exclude-file", f"s3://{prefix}/withdrawn", "--model=m"]
            options += ["--user-groups", directory / "groups", "--publish", tmp_path / "model"]
            if blocked_path == "/ranking-":
                options[-1] = f"s3://{prefix}/model"
            cluster.kill(*cluster.list_workers())  # No worker checks the files at submission.
            job = cluster.run_json("submit", directory / "plays", *JOB, *options)
            is_armed.set()
            cluster.start()
            assert is_reached.wait(120)
            cluster.kill("worker-0", "worker-1")
        finally:
            is_released.set()
        cluster.run("job", "wait", job["job_id"])
    if blocked_path == "/ranking-":
        path = f"{prefix}/model/recommendations.parquet"
        table = pd.read_parquet(path, filesystem=s3_server.file_system)
    else:
        table = pd.read_parquet(tmp_path / "model/recommendations.parquet")
    assert table.equals(pd.read_parquet(directory / "table"))
