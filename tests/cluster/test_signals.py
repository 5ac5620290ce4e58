"""Dislikes, --with-ratings, --min-item-pairs, the half-life of ratings, and empty days."""

import dsgd
import numpy as np
import pandas as pd
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.ratings import create_ratings

PAIR = ["user_id", "item_id"]
PLAYS = ["--objective=plays"]
START = pd.Timestamp("2026-03-01")


def write_rows(rows, path):
    rows.to_parquet(path, index=False, row_group_size=1000)
    return path


def train(path, *options):
    return run_dsgd_json(
        "train", path, "--output", path.parent / "model", "--overwrite", "--rank=8", *options
    )


def submit(cluster, path, model, *options, **run_options):
    job = ["submit", path, "--model", model, "--rank=8", "--wait"]
    return cluster.run_json(*job, *options, **run_options)


def add_times(rows, day_count):
    days = np.random.default_rng(1).integers(day_count, size=len(rows))
    return rows.assign(time=START + pd.to_timedelta(days, "D"))


def read_factors(path):
    return np.stack(pd.read_parquet(path).sort_values("id").features)


def write_shuffled_parts(rows, directory):
    directory.mkdir()
    shuffled = rows.sample(frac=1, random_state=0)
    for part in range(5):
        write_rows(shuffled[part::5], directory / f"{part}.parquet")
    return directory


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_users_and_items_are_counted_before_either_is_dropped(shared_cluster, tmp_path, objective):
    rows = create_ratings(objective)[0]
    rows = rows.assign(item_id="item-" + rows.item_id.astype(str))
    is_kept = rows.groupby("user_id").value.transform("size") >= 20
    is_kept &= rows.groupby("item_id").value.transform("size") >= 30
    assert rows[is_kept].groupby("user_id").size().min() < 20
    assert rows[is_kept].groupby("item_id").size().min() < 30
    options = [f"--objective={objective}"]
    expected = train(write_rows(pd.concat([rows[is_kept]] * 2), tmp_path / "kept"), *options)
    source = write_shuffled_parts(pd.concat([rows] * 2), tmp_path / "all")
    options += ["--min-user-pairs=20", "--min-item-pairs=30"]
    assert train(source, *options)["digest"] == expected["digest"]
    assert submit(shared_cluster, source, objective, *options)["digest"] == expected["digest"]


def test_validation_pairs_of_dropped_items_are_unknown(tmp_path):
    rows, test = create_ratings()
    validation = ["--validation", write_rows(test, tmp_path / "test")]
    status = train(write_rows(rows, tmp_path / "rows"), "--min-item-pairs=30", *validation)
    is_dropped = test.item_id.map(rows.groupby("item_id").size()) < 30
    assert status["dataset"]["unknown_validation_count"] == is_dropped.sum() > 0


@pytest.mark.parametrize("initialization", ["random", "core"])
def test_a_dislike_lowers_similar_items(tmp_path, initialization):
    rows = create_ratings("plays")[0]
    # Users 0 to 49 also have the pairs of the next user, half as plays and half with `value`.
    extra = rows[rows.user_id.between(1, 50)].assign(user_id=lambda rows: rows.user_id - 1)
    is_similar = np.arange(200) % 5 == (np.arange(50)[:, None] + 1) % 5
    is_similar[extra.user_id, extra.item_id] = False
    scores = {}
    for value in (20, 0, -20):
        source = pd.concat([rows, extra[::2], extra[1::2].assign(value=value)])
        source = source.drop_duplicates(PAIR)
        path = write_rows(source, tmp_path / "rows")
        dataset = train(path, *PLAYS, "--initialization", initialization)["dataset"]
        assert dataset["dislike_count"] == (source.value < 0).sum()
        assert dataset["value_mean"] == pytest.approx(np.sqrt(np.log1p(source.value.abs())).mean())
        users = read_factors(tmp_path / "model/users.parquet")
        items = read_factors(tmp_path / "model/items.parquet")
        scores[value] = (users[:50] @ items.T)[is_similar].mean()
    assert scores[-20] < scores[0] < scores[20]

    pairs = [f"{row.item_id}={row.value}" for row in source[source.user_id == 0].itertuples()]
    result = run_dsgd_json("recommend", tmp_path / "model", "--fold-in", *pairs)
    assert np.linalg.norm(result["user"]["features"] - users[0]) < 0.15 * np.linalg.norm(users[0])


@pytest.fixture(scope="module")
def signals():
    """Plays, and stars for some of their pairs and for other ones."""
    plays, others = create_ratings("plays")
    stars = pd.concat([plays[::4], others])
    stars = stars.assign(value=np.random.default_rng(2).integers(1, 6, len(stars)))
    return add_times(plays, 8), add_times(stars, 8)


def combine_signals(plays, stars):
    likes = stars[stars.value != 3].assign(like=lambda rows: rows.value - 3)
    rows = plays.merge(likes[[*PAIR, "like"]], "outer", PAIR).fillna({"value": 0, "like": 0})
    return rows[PAIR].assign(value=np.where(rows.like < 0, rows.like, rows.value + rows.like))


def test_likes_add_to_plays_and_dislikes_replace_them(shared_cluster, tmp_path, signals):
    plays, stars = signals
    plays = plays.assign(value=np.where(np.arange(len(plays)) % 7, plays.value, -5))
    options = [*PLAYS, "--validation-fraction=0.2"]
    expected = train(write_rows(combine_signals(plays, stars), tmp_path / "combined"), *options)
    ratings = tmp_path / "stars.csv"
    stars.set_axis(["a", "b", "c", "d"], axis=1).to_csv(ratings, sep="~", index=False)
    options += ["--with-ratings", ratings, "--ratings-separator=~", "--ratings-user-column=a"]
    options += ["--ratings-item-column=1", "--ratings-value-column=c"]
    source = write_shuffled_parts(plays, tmp_path / "plays")

    def run_job(neutral_rating=3):
        return submit(shared_cluster, source, "both", *options, "--neutral-rating", neutral_rating)

    first = run_job()
    for status in (first, train(source, *options, "--neutral-rating=3")):
        assert status["digest"] == expected["digest"]
        assert status["validation"] == expected["validation"]

    assert run_job()["skipped_ingest"]
    assert run_job(neutral_rating=2)["digest"] != first["digest"]
    run_job()
    ratings.write_text(ratings.read_text().replace("~5~", "~1~"))
    assert run_job()["digest"] != first["digest"]


def test_times_divide_both_signals_in_python(shared_cluster, tmp_path, signals, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    plays, stars = signals
    training, test = (
        combine_signals(*(rows[rows.time.between(start, end, "left")] for rows in signals))
        for start, end in [("2026-03-02", "2026-03-07"), ("2026-03-07", "2026-04-01")]
    )
    job = {"objective": "plays", "rank": 8}
    expected = dsgd.train(training, tmp_path / "model", overwrite=True, validation=test, **job)
    new_pairs = test[~test.set_index(PAIR).index.isin(training.set_index(PAIR).index)]
    assert expected["dataset"]["validation_count"] == (new_pairs.value > 0).sum() < len(new_pairs)

    options = {"with_ratings": stars, "neutral_rating": 3, "time_column": "time"}
    options |= {"since": "2026-03-02", "validation_after": "2026-03-07"}
    cluster = dsgd.Cluster(shared_cluster.cluster_file, staging_directory=tmp_path)
    for status in (
        dsgd.train(plays, tmp_path / "model", overwrite=True, **job, **options),
        cluster.submit(plays, "python", **job, **options).wait(),
    ):
        assert status["digest"] == expected["digest"]
        assert status["validation"] == expected["validation"]
    model = dsgd.Model(tmp_path / "model")
    metrics = model.evaluate(None, plays, **options)
    assert metrics["ndcg_at_10"] == model.evaluate(training, test)["ndcg_at_10"]


@pytest.mark.parametrize(
    ("age", "dislike_age", "options"),
    [
        (27, 0, []),
        (140, 0, []),
        (27, 0, ["--ratings-time-column=none"]),
        (140, 140, []),
        (140, 140, ["--validation-after=2026-03-01", "--validation-fraction=0.3", "--refit"]),
    ],
)
def test_a_half_life_ignores_the_plays_that_a_dislike_replaces(tmp_path, age, dislike_age, options):
    def create_rows(item, value, days):
        time = START - pd.Timedelta(days=days)
        rows = {"user_id": range(9000, 9020), "item_id": item, "value": value, "time": time}
        return pd.DataFrame(rows)

    plays = add_times(create_ratings("plays")[0], 4)
    plays = pd.concat(
        [plays.assign(time=plays.time - pd.Timedelta(days=3)), create_rows(1, 1, age)]
    )
    dislikes = write_rows(create_rows(2, -1, dislike_age), tmp_path / "stars")
    options = [*PLAYS, "--time-column=time", "--until=2026-03-02", "--half-life=1d", *options]
    options += ["--with-ratings", dislikes]
    expected = train(write_rows(plays, tmp_path / "without"), *options)
    actual = train(
        write_rows(pd.concat([plays, create_rows(2, 1, 0)]), tmp_path / "with"), *options
    )
    assert actual["dataset"]["dislike_count"] == expected["dataset"]["dislike_count"] > 0
    # With a validation time, the play is also a held-out pair.
    assert "--refit" in options or actual["digest"] == expected["digest"]


def test_ratings_are_not_also_read_as_plays(tmp_path, signals):
    plays, stars = signals
    (tmp_path / "logs/stars").mkdir(parents=True)
    source = write_rows(plays, tmp_path / "logs/plays.parquet")
    ratings = write_rows(stars, tmp_path / "logs/stars/stars.parquet")
    for arguments in (
        [source.parent, "--with-ratings", ratings.parent],
        [source.parent, "--with-ratings", ratings, "--value-column=none"],
        [source, ratings.parent, "--with-ratings", ratings.parent],
        [source, "--with-ratings", source.parent],
    ):
        result = run_dsgd(
            "train", *arguments, *PLAYS, "--output", tmp_path / "model", expected_exit_code=1
        )
        assert "both an input and --with-ratings include this file" in result.stderr
    # One table may have both signals.
    options = [*PLAYS, "--value-column=none", "--neutral-rating=3", "--with-ratings", ratings]
    table = write_rows(stars, tmp_path / "table")
    assert train(table, *options[:-1], table)["digest"] == train(table, *options)["digest"]


def test_a_shared_table_may_have_more_days_of_ratings(tmp_path, signals):
    rows = signals[0].rename(columns={"value": "plays"}).assign(stars=1)
    table = tmp_path / "table"
    for day in range(2):
        (table / f"day={day}").mkdir(parents=True)
        write_rows(rows[day::2], table / f"day={day}/0.parquet")
    options = [*PLAYS, "--value-column=plays", "--ratings-value-column=stars"]
    options += ["--with-ratings", table]
    expected = train(write_rows(rows[::2], tmp_path / "copy.parquet"), *options)
    assert train(table / "day=0", *options)["digest"] == expected["digest"]


def test_ratings_age_with_the_plays_unless_they_have_no_times(tmp_path):
    plays = create_ratings("plays")[0].assign(time=START)
    source = write_rows(plays, tmp_path / "plays")
    old_likes = plays[:100].assign(value=3, time=START - pd.Timedelta(days=21))
    ratings = write_rows(pd.concat([old_likes, plays[:100].assign(value=-1)]), tmp_path / "stars")
    options = [*PLAYS, "--time-column=time", "--half-life=7d", "--with-ratings", ratings]
    assert train(source, *options)["dataset"]["dislike_count"] == 100
    assert train(source, *options, "--ratings-time-column=none")["dataset"]["dislike_count"] == 0


@pytest.mark.parametrize("initialization", ["random", "core"])
def test_a_half_life_follows_changed_ratings(shared_cluster, tmp_path, initialization):
    rows, test = create_ratings(user_count=1000)
    rows = add_times(pd.concat([rows, rows[::5]], ignore_index=True), 100)
    rows = rows.assign(value=rows.value.where(rows.time >= "2026-05-01", 6.5 - rows.value))
    source = write_rows(rows, tmp_path / "rows")
    validation = write_rows(test.assign(time=START), tmp_path / "test")
    options = ["--time-column=time", "--validation", validation]
    options += ["--initialization", initialization]
    plain = train(source, *options)
    options.append("--half-life=20d")
    decayed = train(source, *options)
    assert decayed["validation"]["rmse"] < 0.85 * plain["validation"]["rmse"]
    parts = write_shuffled_parts(rows, tmp_path / "parts")
    assert submit(shared_cluster, parts, "drift", *options)["digest"] == decayed["digest"]


def test_a_new_item_with_only_large_weights_is_fitted(tmp_path):
    old = create_ratings(user_count=1000)[0].assign(time=START)
    old = pd.concat([old.assign(item_id=old.item_id + 200 * copy) for copy in range(8)])
    new = old.drop_duplicates("user_id").assign(item_id=-1, value=5)
    # Other users keep the log dense, so that the new rows are no outliers.
    others = add_times(old[:50_000].assign(user_id=old.user_id[:50_000] + 1000), 10)
    rows = pd.concat([old, others, new.assign(time=START + pd.Timedelta(days=9))])
    train(write_rows(rows, tmp_path / "rows"), "--time-column=time", "--half-life=1d", "--epochs=3")
    test = write_rows(new, tmp_path / "test")
    assert run_dsgd_json("evaluate", tmp_path / "model", "--test", test)["rmse"] < 0.3


@pytest.mark.parametrize("repeats_pairs", [False, True])
def test_a_refit_accepts_ratings_whose_decay_underflows(tmp_path, repeats_pairs):
    rows = add_times(create_ratings()[0].drop_duplicates(PAIR), 10)
    is_old = rows["user_id"] == rows["user_id"].iloc[0]
    new_rows = rows[is_old].head(2).assign(time=START + pd.Timedelta(days=9))
    old_rows = rows[is_old] if repeats_pairs else rows[is_old].iloc[2:]
    options = ["--time-column=time", "--validation-after=2026-03-09", "--half-life=1d", "--refit"]
    digests = set()
    for age_days in (320, 1600):  # 2^-1075 is 0 as a float64.
        aged_rows = old_rows.assign(time=START - pd.Timedelta(days=age_days))
        source = write_rows(pd.concat([aged_rows, new_rows, rows[~is_old]]), tmp_path / "rows")
        digests.add(train(source, *options)["digest"])
    assert len(digests) == 1


def test_ratings_of_equal_age_give_the_model_without_a_half_life(tmp_path):
    source = write_rows(create_ratings()[0].assign(time=START), tmp_path / "rows")
    options = ["--time-column=time", "--validation-fraction=0.1"]
    plain, decayed = train(source, *options), train(source, *options, "--half-life=7d")
    assert (decayed["digest"], decayed["validation"]) == (plain["digest"], plain["validation"])


@pytest.mark.parametrize(("days", "equivalent_days"), [([15, 20, 25, 4000], 9), ([-9000], -20)])
def test_the_weight_of_a_rating_is_bounded(tmp_path, days, equivalent_days):
    rows = add_times(create_ratings()[0], 10)
    digests = set()
    for day in [*days, equivalent_days]:
        rows.loc[rows.index[::200], "time"] = START + pd.Timedelta(days=day)
        source = write_rows(rows, tmp_path / "rows")
        digests.add(train(source, "--time-column=time", "--half-life=1d")["digest"])
    assert len(digests) == 1


def test_a_job_fails_if_its_window_has_empty_days(shared_cluster, tmp_path, signals):
    plays, stars = signals

    def run_job(play_rows, star_rows, *options, **run_options):
        source = write_rows(play_rows, tmp_path / "plays")
        options += ("--with-ratings", write_rows(star_rows, tmp_path / "stars"), *PLAYS)
        return submit(shared_cluster, source, "days", "--time-column=time", *options, **run_options)

    dataset = run_job(plays, stars, "--validation-after=2026-03-08")["dataset"]
    for key, rows in {"rows_per_day": plays, "ratings_per_day": stars}.items():
        assert dataset[key] == rows.time.dt.strftime("%F").value_counts().to_dict()
    partial = plays[~plays.time.dt.day.isin([1, 2, 5])]
    error = run_job(partial, stars, "--since=2026-03-02", expected_exit_code=1)["error"]
    assert "on 2026-03-02, 2026-03-05, where the days of version 1" in error
    assert "--allow-empty-days" in error
    partial_stars = stars[stars.time.dt.day != 8]
    options = ["--ratings-time-column=time", "--allow-empty-days=False"]
    status = run_job(plays, partial_stars, *options, expected_exit_code=1)
    assert "--with-ratings input is empty, or nearly so, on 2026-03-08," in status["error"]
    assert len(status["dataset"]["ratings_per_day"]) == 7
    assert run_job(plays, stars, "--since=2026-03-03")["version"] == 2
    status = run_job(partial, stars, "--allow-empty-days")
    assert "2026-03-04" in shared_cluster.run("job", "status", status["job_id"]).stdout


@pytest.mark.parametrize(
    ("options", "exit_code", "cause"),
    [
        (["--with-ratings=stars.csv"], 2, "--with-ratings needs --objective plays"),
        (["--neutral-rating=3"], 2, "--neutral-rating needs --with-ratings"),
        (["--ratings-user-column=a"], 2, "--ratings-user-column needs --with-ratings"),
        ([*PLAYS, "--with-ratings=stars.csv", "--neutral-rating=nan"], 2, "expected a finite"),
        ([*PLAYS, "--with-ratings=stars.csv"], 1, "Set --ratings-value-column"),
        ([*PLAYS, "--with-ratings=missing.csv"], 1, "missing.csv"),
        ([*PLAYS, "--with-ratings=stars.csv", "--time-column=3", "--half-life=1d"], 2, "an index"),
        (PLAYS, 1, "all 2 training pairs have negative values"),
        (["--min-item-pairs=2"], 1, "leave none of the 2 pairs"),
    ],
)
def test_names_the_cause(tmp_path, options, exit_code, cause):
    (tmp_path / "rows.csv").write_text("user_id,item_id,value\n1,2,-3\n4,5,-1\n")
    (tmp_path / "stars.csv").write_text("user_id,item_id\n1,2\n")
    arguments = ["train", "rows.csv", "--output=model", *options]
    assert cause in run_dsgd(*arguments, expected_exit_code=exit_code, cwd=tmp_path).stderr
