"""Items of plays are scaled by a power of their trend."""

import json

import dsgd
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
from support.gate_jobs import GatedModel, create_genre_log, get_check, list_nightly_options
from support.local_cluster import run_dsgd, run_dsgd_json
from support.markets import create_groups, format_day, list_night_options

LAST_DAY = 11
PLAYS = ["--objective=plays", "--rank=16", "--epochs=6"]
NIGHT = [*PLAYS, *list_night_options(LAST_DAY, LAST_DAY + 1)]
SAMPLE = ["--refit", "--validation-user-fraction=0.25"]


def create_release_log():
    """Returns 15 days of plays, of which 40% are of the 20 items released on each of 3 days."""
    rows = create_genre_log(3000, 1000, 150_000, 15)
    generator = np.random.default_rng(1)
    releases = rows.time.dt.day - generator.integers(3, size=len(rows))
    is_release = generator.random(len(rows)) < 0.4
    return rows.assign(
        item_id=rows.item_id.mask(is_release, 2000 + 20 * releases + rows.item_id % 20)
    )


@pytest.fixture(scope="module")
def log(tmp_path_factory):
    path = tmp_path_factory.mktemp("trends") / "log"
    create_release_log().to_parquet(path, index=False)
    return path


def train_model(log, output, *options):
    status = run_dsgd_json("train", log, *options, "--output", output)
    return status, pd.read_parquet(output / "items.parquet").set_index("id").sort_index()


def compute_scales(rows, has_later_rows, exponent):
    """Follows docs/model.md."""
    ages = LAST_DAY + 1 - rows.groupby(["item_id", "user_id"]).time.min().dt.day
    ages = ages[ages >= (0 if has_later_rows else 1)]
    weights = ages.map({0: 16, 1: 8} | dict.fromkeys(range(2, 8), 1)).fillna(0)
    items = weights.groupby("item_id").agg(["sum", "size"])
    ratios = (items["sum"] + weights.max()) / (items["size"] * weights.mean() + weights.max())
    trends = (ratios**2 + 9) / 10
    # The typical count is that of the earlier pairs, each rounded down to 5 significant bits.
    fractions, octaves = np.frexp(ages[ages >= 1].groupby("item_id").size().to_numpy())
    counts = np.ldexp(np.floor(fractions * 32) / 32, octaves)
    typical_count = (counts**2).sum() / counts.sum()
    limits = 3.25 * np.minimum(1 + typical_count / items["size"], 2 ** (31 / 8))
    return np.minimum(trends**exponent, limits)


@pytest.mark.parametrize("options", [[], ["--refit"], ["--half-life=3d", "--grid-size=7"]], ids=str)
def test_vectors_are_the_trained_ones_times_a_power_of_the_trend(log, tmp_path, options):
    plain = train_model(log, tmp_path / "plain", *NIGHT, *options, "--trend-exponent=0")[1]
    items = train_model(log, tmp_path / "scaled", *NIGHT, *options, "--trend-exponent=0.7")[1]
    scales = compute_scales(pd.read_parquet(log), "--refit" in options, 0.7)
    assert scales.max() > 2 * scales.min()
    assert np.abs(np.log2(items.trend_scale / scales)).max(skipna=False) < 0.7 / 32 + 1e-6
    expected = np.stack(plain.features) * items.trend_scale.to_numpy()[:, None]
    np.testing.assert_allclose(np.stack(items.features), expected, rtol=1e-6)
    assert "trend_scale" not in plain
    for name, exponent in {"plain": 0, "scaled": 0.7}.items():
        assert (
            json.loads((tmp_path / name / "model.json").read_text())["trend_exponent"] == exponent
        )


@pytest.mark.parametrize("options", [[], ["--refit"], SAMPLE, ["--early-stopping=2"]], ids=str)
def test_the_chosen_exponent_ranks_the_next_day_better(log, tmp_path, options):
    status = train_model(log, tmp_path / "chosen", *NIGHT, *options)[0]
    plain = train_model(log, tmp_path / "plain", *NIGHT, *options, "--trend-exponent=0")[0]
    validations = {entry["exponent"]: entry["validation"] for entry in status["trend_validations"]}
    assert list(validations) == [0, 0.125, 0.25, 0.375, 0.4375, 0.5, 0.75, 1]
    assert status["validation"] == validations[status["trend_exponent"]]
    assert "--early-stopping=2" in options or validations[0] == plain["validation"]
    next_day = ["--test", log, *list_night_options(LAST_DAY + ("--refit" in options), LAST_DAY + 1)]
    ndcg, plain_ndcg = (
        run_dsgd_json("evaluate", tmp_path / name, *next_day)["ndcg_at_10"]
        for name in ("chosen", "plain")
    )
    assert ndcg > 1.2 * plain_ndcg


def test_new_releases_are_recommended_without_an_overall_gain(tmp_path):
    log = "synthetic:users=30000,items=100000,markets=4,days=28,first_day=2027-01-01,seed=1"
    window = ["--time-column=day", "--validation-after=2027-01-28", "--half-life=14d"]
    check_new_releases(tmp_path, log, *window, "--user-groups", f"{log},split=groups")


def mark_known_issue(journal_name):
    reason = f"journal/bugs/model/{journal_name}.md"
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize(
    "release_share", [0.5, pytest.param(0.1, marks=mark_known_issue("no-new-releases"))]
)
def test_the_popular_releases_of_a_large_catalog_are_recommended(tmp_path, release_share):
    """Each of 20 genres has 250,000 old items and 5,000 releases per day, with Zipf's law."""
    generator = np.random.default_rng(3)
    row_count = 3_000_000
    users = generator.integers(40_000, size=row_count)
    days = generator.integers(LAST_DAY + 1, size=row_count)
    is_release = generator.random(row_count) < release_share
    ranks = (np.where(is_release, 5000, 250_000) ** generator.random(row_count)).astype(int)
    release_codes = np.where(is_release, 10 + days - generator.integers(3, size=row_count), 0)
    rows = {"user_id": users, "item_id": (ranks * 32 + release_codes) * 20 + users % 20}
    times = pd.Timestamp(format_day(0)) + pd.to_timedelta(days, "D")
    pd.DataFrame(rows).assign(time=times).to_parquet(tmp_path / "log")
    create_groups({"large": 36_000, "small": 4000}).to_parquet(tmp_path / "groups")
    options = [*list_night_options(LAST_DAY, LAST_DAY + 1), "--user-groups", tmp_path / "groups"]
    status = check_new_releases(tmp_path / "model", tmp_path / "log", *options, "--rank=32")
    assert status["dataset"]["item_count"] > 750_000


def check_new_releases(output, *arguments):
    status = run_dsgd_json("train", *arguments, "--objective=plays", "--output", output)
    ndcg = status["validation"]["ndcg_at_10"]
    assert status["new_items"]["validation"]["ndcg_at_10"] > ndcg / 4
    assert ndcg > 0.98 * status["trend_validations"][0]["validation"]["ndcg_at_10"]
    assert min(compute_group_ratios(status).values()) > 0.9
    return status


def compute_group_ratios(status):
    """Returns each group's NDCG@10 over that at the exponent 0."""
    plain_groups = status.get("without_trends", status)["groups"]
    return {
        group["name"]: group["validation"]["ndcg_at_10"] / plain["validation"]["ndcg_at_10"]
        for group, plain in zip(status["groups"], plain_groups, strict=True)
    }


def create_regional_hit_log(directory):
    """Returns a log in which only the group "local" plays a new album, and --user-groups."""
    rows = create_genre_log(6000, 1000, 300_000, LAST_DAY + 1)
    generator = np.random.default_rng(2)
    is_local = rows.user_id // 20 % 3 > 0
    hit_shares = rows.time.dt.day.map({LAST_DAY: 0.2, LAST_DAY + 1: 0.8})
    is_hit = is_local & (generator.random(len(rows)) < hit_shares)
    rows.item_id = rows.item_id.mask(is_hit, 2000 + generator.integers(12, size=len(rows)))
    users = pd.DataFrame({"user_id": range(6000)})
    users["group"] = np.where(users.user_id // 20 % 3 > 0, "local", "other")
    users.to_parquet(directory / "groups.parquet", index=False)
    return rows, f"--user-groups={directory / 'groups.parquet'}"


def test_a_hit_in_one_market_does_not_degrade_the_other(tmp_path):
    rows, groups = create_regional_hit_log(tmp_path)
    rows.to_parquet(tmp_path / "log", index=False)
    ratios = compute_group_ratios(
        train_model(tmp_path / "log", tmp_path / "model", *NIGHT, groups)[0]
    )
    assert ratios["local"] > 1.1 and ratios["other"] > 0.9


def test_the_gate_refuses_an_exponent_that_harms_a_group(shared_cluster, tmp_path):
    rows, groups = create_regional_hit_log(tmp_path)
    options = [*list_nightly_options(LAST_DAY + 1, 10), groups, "--trend-exponent=2"]
    GatedModel(shared_cluster, tmp_path / "log").expect_refusal("trend:other", rows, *options)


@pytest.mark.parametrize("options", [["--refit"], SAMPLE], ids=str)
def test_only_the_committed_trend_has_the_held_out_day(tmp_path, options):
    rows = create_genre_log(3000, 1000, 120_000, LAST_DAY + 1)
    is_hit = (rows.time == format_day(LAST_DAY)) & (rows.index % 2 == 0)
    rows.assign(item_id=rows.item_id.mask(is_hit, 980 + rows.user_id % 20)).to_parquet(
        tmp_path / "log"
    )
    job = [*NIGHT, *options, "--trend-exponent=1"]
    status, items = train_model(tmp_path / "log", tmp_path / "model", *job)
    ndcgs = [entry["validation"]["ndcg_at_10"] for entry in status["trend_validations"]]
    assert items.trend_scale.loc[980:].min() > 2 * items.trend_scale.loc[:979].median()
    assert ndcgs[1] == pytest.approx(ndcgs[0], rel=0.1)


@pytest.mark.parametrize("options", [["--refit"], SAMPLE], ids=str)
@pytest.mark.parametrize("age", [0, 1])
def test_dislikes_raise_no_trend(tmp_path, options, age):
    rows = create_genre_log(3000, 1000, 120_000, LAST_DAY + 1).assign(plays=1)
    disliked = pd.MultiIndex.from_product([range(0, 3000, 5), range(980, 1000)])
    disliked = disliked.difference(pd.MultiIndex.from_frame(rows[["user_id", "item_id"]]))
    dislikes = disliked.to_frame(False, ["user_id", "item_id"]).assign(
        time=pd.Timestamp(format_day(LAST_DAY - age)), plays=-1
    )
    scales = []
    for name, table in {"plain": rows, "disliked": pd.concat([rows, dislikes])}.items():
        table.to_parquet(tmp_path / f"{name}.parquet", index=False)
        job = [*NIGHT, *options, "--value-column=plays", "--trend-exponent=1"]
        items = train_model(tmp_path / f"{name}.parquet", tmp_path / name, *job)[1]
        scales.append(items.trend_scale.loc[980:] / items.trend_scale.loc[:979].median())
    assert (scales[1] / scales[0]).max() < 1.05


def test_fold_ins_refreshes_and_warm_starts_use_the_trained_vectors(log, tmp_path):
    results = []
    for exponent in (0, 1):
        model, warm = tmp_path / f"model{exponent}", tmp_path / f"warm{exponent}"
        train_model(log, model, *NIGHT, f"--trend-exponent={exponent}")
        user = run_dsgd_json("recommend", model, "--fold-in", "3", "2223=2", "2043")["user"]
        later = ["--time-column=time", f"--since={format_day(LAST_DAY)}"]
        run_dsgd("refresh", model, log, *later, "--output", tmp_path / f"refresh{exponent}")
        refreshed = pd.read_parquet(tmp_path / f"refresh{exponent}/users.parquet").sort_values("id")
        next_night = [*PLAYS[:2], *list_night_options(LAST_DAY + 1, LAST_DAY + 1)]
        status = train_model(log, warm, *next_night, "--warm-start", model, "--epochs=3")[0]
        results.append((user["features"], np.stack(refreshed.features), status["digest"]))
    np.testing.assert_allclose(results[0][0], results[1][0], atol=1e-4)
    np.testing.assert_allclose(results[0][1], results[1][1], atol=1e-2 * results[0][1].std())
    assert results[0][2] == results[1][2]


def test_the_new_items_of_a_refresh_have_the_largest_trend(log, tmp_path):
    new_items = []
    for exponent in (0, 1):
        model, refresh = tmp_path / f"model{exponent}", tmp_path / f"refresh{exponent}"
        items = train_model(log, model, *NIGHT, f"--trend-exponent={exponent}")[1]
        later = ["--time-column=time", f"--since={format_day(LAST_DAY)}"]
        run_dsgd("refresh", model, log, *later, "--output", refresh)
        new_items.append(dsgd.load_factors(refresh).items.features)
    scale = items.trend_scale.max()
    assert scale > 2 and set(pd.read_parquet(refresh / "items.parquet").trend_scale) == {scale}
    np.testing.assert_allclose(new_items[0], new_items[1] / scale, atol=5e-2 * new_items[0].std())
    result = run_dsgd_json("recommend", model, "--refresh", refresh, "--user=3")
    assert not {item["id"] for item in result["items"]} <= set(items.index)


def test_a_cluster_trains_publishes_and_imports_the_same_model(shared_cluster, log, tmp_path):
    local, items = train_model(log, tmp_path / "local", *NIGHT, *SAMPLE)
    published = tmp_path / "published"
    job = ["submit", log, "--model=trends", *NIGHT, *SAMPLE, "--wait"]
    for options in (
        ["--publish", published, "--publish-top-k=5"],
        ["--regularization=0.9", "--max-regression=0.5"],
    ):
        status = shared_cluster.run_json(*job, *options)  # The second has cached partitions.
        assert status["trend_exponent"] > 0
    keys = ("digest", "trend_validations", "catalog_coverage", "without_trends")
    expected = train_model(log, tmp_path / "second", *NIGHT, *SAMPLE, options[0])[0]
    assert [status[key] for key in keys] == [expected[key] for key in keys]

    shared_cluster.run("model", "import", "imported-trends", published)
    shared_cluster.run("model", "export", "imported-trends", "--output", tmp_path / "exported")
    for directory in (published, tmp_path / "exported"):
        assert dsgd.load_factors(directory).metadata["digest"] == local["digest"]
        actual = pd.read_parquet(directory / "items.parquet").set_index("id").sort_index()
        pd.testing.assert_frame_equal(actual, items, check_exact=True)
    users = pd.read_parquet(published / "users.parquet").set_index("id")
    for row in pd.read_parquet(published / "recommendations.parquet")[:20].itertuples():
        scores = np.stack(items.features[row.items]) @ users.features[row.id]
        np.testing.assert_allclose(row.scores, scores, rtol=1e-4)
    fold_in = ["--fold-in", "3", "2223"]
    user = shared_cluster.run_json("recommend", "imported-trends", *fold_in)["user"]
    assert user == run_dsgd_json("recommend", published, *fold_in)["user"]


def test_a_damaged_trend_scale_is_detected(log, tmp_path):
    train_model(log, tmp_path, *NIGHT, "--trend-exponent=1")
    part = min((tmp_path / "items.parquet").iterdir())
    column = pq.read_metadata(part).row_group(0).column(3)
    content = bytearray(part.read_bytes())
    content[column.data_page_offset + column.total_compressed_size - 3] ^= 1
    part.write_bytes(content)
    assert "checksum" in run_dsgd("recommend", tmp_path, "--user=1", expected_exit_code=1).stderr


@pytest.mark.parametrize("method", [[], SAMPLE[1:]], ids=str)
def test_the_gate_compares_models_without_their_trends(shared_cluster, tmp_path, method):
    rows = create_release_log()
    checks, drops = [], []
    for exponents in ([0, 0, 0], [1, 0, 0.5]):
        model = GatedModel(shared_cluster, tmp_path / "log")
        for day, exponent in enumerate(exponents, 12):
            options = [*list_nightly_options(day, 10), *method, f"--trend-exponent={exponent}"]
            status = model.commit(rows, *options, "--epochs=4")
        served_names = ("trend", "refit", "metric_drop")
        checks.append([c for c in status["checks"] if c["name"] not in served_names])
        drops.append(get_check(status, "metric_drop")["value"])
    assert checks[0] == checks[1]
    assert drops[1] <= drops[0]  # The job counts with its trends where they help.
    assert get_check(status, "regression")["outcome"] == "passed"
    assert get_check(status, "trend")["value"] < -0.2


def test_the_gate_refuses_a_harmful_exponent(shared_cluster, tmp_path):
    model = GatedModel(shared_cluster, tmp_path / "log")
    rows = create_genre_log(3000, 1000, 150_000, 15)
    rows.item_id += 1000 * ((rows.time == "2026-03-13") & (rows.index % 2 == 0))  # For one day.
    model.expect_refusal("trend", rows, *list_nightly_options(14, 10), "--trend-exponent=2")


def test_python_sets_the_exponent(log, tmp_path):
    options = {"objective": "plays", "rank": 4, "time_column": "time", "until": "2026-03-10"}
    dsgd.train(log, output=tmp_path, trend_exponent=0.5, **options)
    assert dsgd.load_factors(tmp_path).metadata["trend_exponent"] == 0.5


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([*NIGHT, "--trend-exponent=-1"], "must be from 0 to 2, got -1"),
        ([*NIGHT, "--trend-exponent=nan"], "nan"),
        ([*NIGHT[1:], "--trend-exponent=1"], "needs the objective plays"),
        ([*PLAYS, "--time-column=time", "--trend-exponent=1"], "--until or --validation-after"),
    ],
)
def test_an_unusable_exponent_is_refused(log, tmp_path, options, message):
    result = run_dsgd("train", log, *options, "--output", tmp_path, expected_exit_code=2)
    assert message in result.stderr


def test_many_small_groups_cost_no_quality(tmp_path):
    log = "synthetic:users=50000,items=20000,days=28,first_day=2027-01-01,seed=1"
    options = [log, *PLAYS, "--time-column=day", "--validation-after=2027-01-28"]
    plain = run_dsgd_json("train", *options, "--output", tmp_path / "plain")
    ids = pd.read_parquet(tmp_path / "plain/users.parquet").id
    groups = pd.DataFrame({"user_id": ids, "group": [f"g{index % 100}" for index in ids.index]})
    groups.to_parquet(tmp_path / "groups.parquet")
    options += ["--user-groups", tmp_path / "groups.parquet"]
    grouped = run_dsgd_json("train", *options, "--output", tmp_path / "grouped")
    assert grouped["validation"]["ndcg_at_10"] > 0.97 * plain["validation"]["ndcg_at_10"]


def test_a_hit_of_the_held_out_day_is_scaled_like_other_releases(tmp_path):
    rows = create_release_log()
    is_hit = (rows.time == format_day(LAST_DAY)) & (rows.index % 4 == 0)
    rows.assign(item_id=rows.item_id.mask(is_hit, 9000)).to_parquet(tmp_path / "log")
    job = [*NIGHT, "--refit", "--trend-exponent=0.375"]
    scales = train_model(tmp_path / "log", tmp_path / "model", *job)[1].trend_scale
    assert scales[9000] >= scales.drop(9000).max() > 1.3


@mark_known_issue("trend-regressions")
def test_a_spike_on_the_held_out_day_costs_the_next_day_little(tmp_path):
    rows = create_genre_log(3000, 1000, 150_000, LAST_DAY + 2)
    is_spike = (rows.time == format_day(LAST_DAY)) & (rows.index % 2 == 0)
    rows.item_id = rows.item_id.mask(is_spike, 900 + rows.index // 2 % 5 * 20 + rows.user_id % 20)
    rows.to_parquet(tmp_path / "log")
    next_day = ["--test", tmp_path / "log", *list_night_options(LAST_DAY + 1, LAST_DAY + 2)]
    ndcgs = []
    for exponent in (0, 0.75):
        model = tmp_path / f"model{exponent}"
        train_model(tmp_path / "log", model, *NIGHT, "--refit", f"--trend-exponent={exponent}")
        ndcgs.append(run_dsgd_json("evaluate", model, *next_day)["ndcg_at_10"])
    assert ndcgs[1] > 0.9 * ndcgs[0]


@mark_known_issue("trend-regressions")
def test_a_trend_costs_little_in_a_market_with_few_held_out_users(tmp_path):
    """The market "small" plays the other's releases only by accident."""
    rows = create_release_log()
    generator = np.random.default_rng(2)
    small = create_genre_log(600, 1000, 30_000, 15)
    is_accident = generator.random(len(small)) < 0.1
    releases = 2000 + 20 * small.time.dt.day + generator.integers(20, size=len(small))
    small = small.assign(
        user_id=small.user_id + 3000, item_id=small.item_id.mask(is_accident, releases)
    )
    small = small[(small.time != format_day(LAST_DAY)) | (small.user_id < 3003)]
    pd.concat([rows, small]).to_parquet(tmp_path / "log", index=False)
    create_groups({"large": 3000, "small": 600}).to_parquet(tmp_path / "groups")
    groups = ["--user-groups", tmp_path / "groups"]
    next_day = ["--test", tmp_path / "log", *list_night_options(LAST_DAY + 1, LAST_DAY + 2)]
    ndcgs = []
    for name, options in {"plain": ["--trend-exponent=0"], "chosen": []}.items():
        train_model(tmp_path / "log", tmp_path / name, *NIGHT, "--refit", *groups, *options)
        report = run_dsgd_json("evaluate", tmp_path / name, *next_day, *groups)
        ndcgs.append(report["groups"][1]["validation"]["ndcg_at_10"])
    assert ndcgs[1] > 0.9 * ndcgs[0]
