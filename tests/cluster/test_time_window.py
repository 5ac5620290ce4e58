"""--time-column, --since, --until and --validation-after equal a split made beforehand."""

import datetime
import json

import dsgd
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, run_dsgd, run_dsgd_json
from support.ratings import create_ratings

SINCE, VALIDATION_AFTER, UNTIL = "2026-03-03", "2026-03-08", "2026-03-10"
WINDOW = ["--time-column=played", "--since", SINCE, "--until", UNTIL]
SPLIT = [*WINDOW, "--validation-after", VALIDATION_AFTER]
TRAINING = ["--rank=4", "--epochs=2"]
DECAY = ["--objective=plays", "--time-column=played", "--half-life=7d"]


@pytest.fixture(scope="module")
def events():
    """Ratings at midnight of twelve days, so that some are exactly on each bound."""
    rows = create_ratings()[0]
    days = np.random.default_rng(0).integers(12, size=len(rows))
    return rows.assign(played=pd.Timestamp("2026-03-01") + pd.to_timedelta(days, "D"))


@pytest.fixture(scope="module")
def reference(events, tmp_path_factory):
    """The directory of a split made with pandas, and the status of training on it."""
    directory = tmp_path_factory.mktemp("reference")
    bounds = {"train": (SINCE, VALIDATION_AFTER), "test": (VALIDATION_AFTER, UNTIL)}
    for name, (start, end) in bounds.items():
        events[events.played.between(start, end, "left")].to_parquet(directory / name)
    return directory, train(directory / "train", "--validation", directory / "test")


def train(path, *options):
    return run_dsgd_json(
        "train", path, "--output", path.parent / "model", "--overwrite", *TRAINING, *options
    )


def assert_same_job(status, expected):
    for key in ("digest", "rating_count", "validation"):
        assert status[key] == expected[key]


def to_seconds(times):
    return (times - pd.Timestamp(0)) // pd.Timedelta("1s")


def to_zone(times):
    return times.dt.tz_localize("UTC").dt.tz_convert("America/Los_Angeles")


ENCODINGS = {
    "timestamp": lambda times: times.dt.as_unit("ns"),
    "timestamp with a zone": lambda times: to_zone(times.dt.as_unit("ms")),
    "date": lambda times: times.dt.date,
    "text": lambda times: times.dt.strftime("%Y-%m-%dT%H:%M:%S.000000000Z"),
    "seconds": to_seconds,
    "float seconds": lambda times: to_seconds(times) + 0.5,
    "milliseconds": lambda times: to_seconds(times) * 10**3,
    "microseconds": lambda times: to_seconds(times) * 10**6,
    "last nanosecond of the day": lambda times: (to_seconds(times) + 86_400) * 10**9 - 1,
    "epoch days": lambda times: to_seconds(times) // 86_400,
    "spreadsheet dates": lambda times: to_seconds(times) / 86_400 + 25_569.75,
    "YYYYMMDD": lambda times: times.dt.strftime("%Y%m%d").astype(int),
    "YYYYMMDDHH": lambda times: times.dt.strftime("%Y%m%d23").astype(int),
    "YYYYMMDDHHMMSS": lambda times: times.dt.strftime("%Y%m%d235959").astype(int),
}


@pytest.mark.parametrize("encode", ENCODINGS.values(), ids=ENCODINGS)
@pytest.mark.parametrize("layout", ["csv", "parquet", "sorted row groups"])
def test_time_column(events, reference, tmp_path, encode, layout):
    rows = events.sort_values("played") if layout == "sorted row groups" else events
    rows = rows.assign(played=encode(rows.played))
    if layout == "csv":
        rows.to_csv(tmp_path / "events", index=False)
    else:
        rows.to_parquet(tmp_path / "events", index=False, row_group_size=200)
    status = train(tmp_path / "events", *SPLIT)
    assert_same_job(status, reference[1])
    assert status["dataset"]["columns"]["time"] == "played"
    assert status["warnings"] == []


@pytest.mark.parametrize(
    "pattern",
    [
        "%Y-%m-%d %H:%M:%S %z %Z",
        "%Y-%m-%d %H:%M:%S.%f %z",
        "%Y/%m/%d %H:%M:%S",
        "%Y/%-m/%-d",
        "%Y-%m-%d %I:%M:%S %p",
        "%Y-%m-%d %H:%M:%S UTC",
        "%d %b %Y, %H:%M",
        "%B %d, %Y",
        "%a, %d %b %Y %H:%M:%S GMT",
        "%d/%b/%Y:%H:%M:%S %z",
    ],
)
def test_unambiguous_text(events, reference, tmp_path, pattern):
    times = to_zone(events.played) if "%z" in pattern else events.played
    events.assign(played=times.dt.strftime(pattern)).to_csv(tmp_path / "events", index=False)
    assert_same_job(train(tmp_path / "events", *SPLIT), reference[1])


@pytest.mark.parametrize("pattern", ["%d/%m/%Y", "%m/%d/%y %I:%M:%S.%f %p", "%Y-%d-%m", "%Y%d%m"])
def test_time_format_pattern(events, reference, tmp_path, pattern):
    rows = events.assign(played=events.played.dt.strftime(pattern))
    rows.to_csv(tmp_path / "events", index=False)
    rows.to_parquet(tmp_path / "partitions", index=False, partition_cols=["played"])
    for name in ("events", "partitions"):
        assert_same_job(train(tmp_path / name, *SPLIT, "--time-format", pattern), reference[1])


@pytest.mark.parametrize(
    ("times", "options"),
    [
        ([11_01_2026, 12_04_2026, 13_01_2026], ["--time-format=%d%m%Y"]),
        ([1_700_000_000, 1_772_582_400, 0], ["--max-skipped-rows=1"]),
    ],
    ids=["day first", "reset clock"],
)
def test_extreme_numbers_do_not_decide_for_a_row_group(tmp_path, times, options):
    rows = pd.DataFrame({"user_id": range(len(times)), "item_id": 1, "value": 1, "t": times})
    rows.to_parquet(tmp_path / "events")
    status = train(tmp_path / "events", "--time-column=t", "--since", SINCE, *options)
    assert status["rating_count"] == 1


def test_time_format_in_python_and_http(shared_cluster, events, reference, tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    path = tmp_path / "events"
    events.assign(played=events.played.dt.strftime("%d.%m.%Y")).to_parquet(path)
    options = {"time_column": "played", "time_format": "%d.%m.%Y", "since": SINCE, "until": UNTIL}
    options["validation_after"] = VALIDATION_AFTER
    status = dsgd.train(
        path, tmp_path / "model", overwrite=True, rank=4, epochs=2, progress=False, **options
    )
    assert_same_job(status, reference[1])
    request = {
        "model": "formatted",
        "input": {"inputs": [str(path)], **options},
        "options": {"rank": 4, "epochs": 2},
    }
    reply = shared_cluster.request(shared_cluster.get_leader(), "/v1/jobs", request)
    job_id = json.loads(reply[1])["job_id"]
    assert_same_job(shared_cluster.run_json("job", "wait", job_id), reference[1])


def test_spark_int96_timestamps(events, reference, tmp_path):
    pq.write_table(pa.table(events), tmp_path / "events", use_deprecated_int96_timestamps=True)
    assert_same_job(train(tmp_path / "events", *SPLIT), reference[1])


@pytest.mark.parametrize(
    "pattern", ["%Y-%m-%d", "%Y%m%d", "%Y%m%d09", "seconds", "%Y-%m-%d %H:%M:%S"]
)
def test_partition_key(events, reference, tmp_path, pattern):
    keys = to_seconds(events.played) if pattern == "seconds" else events.played.dt.strftime(pattern)
    rows = events.assign(played=keys)
    rows.to_parquet(tmp_path / "events", index=False, partition_cols=["played"])
    oldest_partition = min((tmp_path / "events").iterdir())
    (oldest_partition / "unread.parquet").write_text("a partition outside the window is not opened")
    assert_same_job(train(tmp_path / "events", *SPLIT), reference[1])


def test_partition_key_that_is_a_part_of_a_date(events, tmp_path):
    events.assign(day=events.played.dt.day).to_parquet(tmp_path / "events", partition_cols=["day"])
    arguments = ["train", tmp_path / "events", "--output", tmp_path / "model", "--time-column=day"]
    assert "of its partition is no" in run_dsgd(*arguments, expected_exit_code=1).stderr


def test_a_parquet_file_without_a_footer_matters_only_before_until(events, reference, tmp_path):
    for day in (SINCE, UNTIL):
        (tmp_path / f"events/played={day}").mkdir(parents=True)
    events.to_parquet(tmp_path / f"events/played={SINCE}/a.parquet")
    (tmp_path / f"events/played={UNTIL}/a.parquet").write_text("PAR1" + "\0" * 9999)
    assert_same_job(train(tmp_path / "events", *SPLIT), reference[1])
    arguments = ["train", tmp_path / "events", "--output", tmp_path / "other", WINDOW[0]]
    assert f"played={UNTIL}/a.parquet" in run_dsgd(*arguments, expected_exit_code=1).stderr


def test_submit_and_evaluate(shared_cluster, events, reference, tmp_path):
    directory, expected = reference
    path = tmp_path / "events.parquet"
    events.to_parquet(path)
    gate = "--quality-threshold=10"
    status = shared_cluster.run_json("submit", path, *SPLIT, *TRAINING, gate, "--model=m", "--wait")
    assert_same_job(status, expected)

    def evaluate(*options):
        return shared_cluster.run_json("evaluate", "m", *options)

    metrics = evaluate("--train", directory / "train", "--test", directory / "test")
    assert evaluate("--test", path, *SPLIT) == metrics
    assert evaluate("--train", path, "--test", path, *SPLIT) == metrics

    options = {"since": SINCE, "until": UNTIL, "validation_after": VALIDATION_AFTER}
    request = {
        "model": "http",
        "input": {"inputs": [str(path)], "time_column": "played", **options},
        "options": {"rank": 4, "epochs": 2},
    }
    reply = shared_cluster.request(shared_cluster.get_leader(), "/v1/jobs", request)
    job_id = json.loads(reply[1])["job_id"]
    assert_same_job(shared_cluster.run_json("job", "wait", job_id), expected)


@pytest.mark.parametrize("hours", [3, 48])
def test_half_life_weighs_training_rows_by_age(
    events, shared_cluster, tmp_path, monkeypatch, hours
):
    """Days are 8 half-lives of 3 hours, so those weights are exact and span several eras."""
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    pairs = events.iloc[:, :2].set_axis(["user_id", "item_id"], axis=1)
    times = [events.played, events.played[::-1].to_numpy()]
    log = pd.concat([pairs.assign(value=3.0, played=time) for time in times], ignore_index=True)
    log.to_parquet(tmp_path / "log")
    is_training = log.played < VALIDATION_AFTER
    log[~is_training].to_parquet(tmp_path / "test")
    log = log[is_training]
    ages = (log.played.max() - log.played) / pd.Timedelta(hours=hours)
    weighed = (log.value * 0.5**ages).groupby([log.user_id, log.item_id]).sum()
    weighed *= (2**-5 / weighed.groupby("user_id").transform("max")).clip(lower=1)
    weighed.reset_index(name="value").to_parquet(tmp_path / "weighed")
    expected = train(tmp_path / "weighed", "--objective=plays", "--validation", tmp_path / "test")

    options = {"objective": "plays", "time_column": "played", "half_life": f"{hours}h"}
    options |= {"validation_after": VALIDATION_AFTER, "trend_exponent": 0}
    status = dsgd.train(
        tmp_path / "log", tmp_path / "m", rank=4, epochs=2, progress=False, **options
    )
    for key in ("value_mean", "value_stddev", "validation_count"):
        assert status["dataset"][key] == pytest.approx(expected["dataset"][key], rel=1e-6)
    if hours == 3:
        assert_same_job(status, expected)
    flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
    arguments = ["submit", tmp_path / "log", f"--model=decayed-{hours}", "--wait", *TRAINING]
    assert_same_job(shared_cluster.run_json(*arguments, *flags), status)


def create_genre_log():
    """21 months of plays. A user plays one of four genres, user_id % 4, for at most 30 days."""
    random = np.random.default_rng(0)
    users = np.repeat(np.arange(640), 20)
    days = (users + random.integers(30, size=len(users))).clip(max=639)
    return pd.DataFrame(
        {
            "user_id": users,
            "item_id": random.integers(40, size=len(users)) * 4 + users % 4,
            "played": pd.Timestamp("2025-03-01") + pd.to_timedelta(days, "D"),
        }
    )


def get_stored_sum(status):
    return status["dataset"]["value_mean"] * status["dataset"]["training_count"]


@pytest.mark.parametrize(
    "days_after_end", [[4000], [30], [4000] * 400, list(range(30, 3000, 7))], ids=len
)
def test_outlying_times_leave_other_weights_unchanged(shared_cluster, tmp_path, days_after_end):
    """The outliers have the value 0, so they could change the model only by their times."""
    log = create_genre_log().assign(value=1)
    log.to_parquet(tmp_path / "clean")
    expected = train(tmp_path / "clean", *DECAY)
    assert expected["warnings"] == []
    times = log.played.max() + pd.to_timedelta(days_after_end, "D")
    outliers = log.sample(len(times), random_state=0).assign(played=times, value=0)
    pd.concat([outliers, log]).to_parquet(tmp_path / "log", index=False)
    status = train(tmp_path / "log", *DECAY)
    assert status["digest"] == expected["digest"]
    [warning] = status["warnings"]
    assert f"from {log.played.max():%Y-%m-%d}" in warning and f"; {len(times)} of" in warning
    arguments = ["submit", tmp_path / "log", "--model=outliers", "--wait", *TRAINING, *DECAY]
    job = shared_cluster.run_json(*arguments)
    assert (job["digest"], job["warnings"]) == (status["digest"], status["warnings"])


def test_distant_outlier_counts_as_a_new_play(tmp_path):
    log = create_genre_log()
    log.to_parquet(tmp_path / "clean")
    log.loc[len(log)] = (0, 1, pd.Timestamp("2038-01-19"))
    log.to_parquet(tmp_path / "log")
    sums = [get_stored_sum(train(tmp_path / name, *DECAY)) for name in ("clean", "log")]
    assert sums[1] - sums[0] == pytest.approx(np.sqrt(np.log(2)))


@pytest.mark.parametrize("half_life", ["7d", "1h"])
def test_inactive_users_get_personal_rankings(tmp_path, half_life):
    create_genre_log().to_parquet(tmp_path / "log")
    options = ["--objective=plays", "--time-column=played", f"--half-life={half_life}", "--rank=8"]
    run_dsgd("train", tmp_path / "log", "--output", tmp_path / "model", *options)
    run_dsgd("recommend", tmp_path / "model", "--all-users", "--output", tmp_path / "table")
    rows = pd.read_parquet(tmp_path / "table").query("id < 200").explode("items")
    assert len(rows) == 2000
    assert (rows["items"] % 4 == rows["id"] % 4).mean() > 0.8  # Any shared ranking gives 0.25.


def test_min_user_pairs_equals_a_filter_made_beforehand(events, shared_cluster, tmp_path):
    counts = events.groupby(events.columns[0])[events.columns[1]].transform("nunique")
    minimum = int(counts.median())
    assert counts.min() < minimum
    events[counts >= minimum].to_parquet(tmp_path / "filtered")
    pd.concat([events, events]).to_parquet(tmp_path / "log")
    expected = train(tmp_path / "filtered", "--grid-size=4")
    options = ["--grid-size=4", f"--min-user-pairs={minimum}"]
    assert train(tmp_path / "log", *options)["digest"] == expected["digest"]
    arguments = ["submit", tmp_path / "log", "--model=active-users", "--wait", *TRAINING]
    assert shared_cluster.run_json(*arguments, *options)["digest"] == expected["digest"]


def test_python(events, reference, tmp_path, monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    options = {
        "time_column": "played",
        "since": datetime.date.fromisoformat(SINCE),
        "until": pd.Timestamp(UNTIL, tz="UTC").tz_convert("Asia/Kolkata"),
        "validation_after": VALIDATION_AFTER,
    }
    status = dsgd.train(
        events, tmp_path / "model", overwrite=True, rank=4, epochs=2, progress=False, **options
    )
    assert_same_job(status, reference[1])
    metrics = dsgd.Model(tmp_path / "model").evaluate(None, events, **options)
    assert metrics["test_row_count"] == status["dataset"]["validation_count"]


def test_memory_check_counts_only_the_rows_in_the_window(tmp_path):
    rows = np.arange(4_000_000)
    columns = {"user_id": rows % 97, "item_id": rows % 89, "value": rows % 5, "t": rows // 1000}
    pq.write_table(pa.table(columns), tmp_path / "events")
    options = ["--memory-limit=64MiB", "--time-column=t", "--until=1970-01-01T00:00:02"]
    options.append("--time-format=s")
    assert train(tmp_path / "events", *options)["dataset"]["input_row_count"] == 2000


@pytest.mark.parametrize(
    ("time", "options", "exit_code", "cause"),
    [
        ("2026-03-04", ["--since", SINCE], 2, "--since needs --time-column"),
        ("2026-03-04", ["--time-column=t", "--until=3/4/2026"], 2, "expected an ISO 8601"),
        ("2026-03-04", ["--time-column=t", "--since", UNTIL, "--until", SINCE], 2, "not before"),
        ("2026-03-04", ["--half-life=30d"], 2, "--half-life needs --time-column"),
        ("2026-03-04", ["--time-column=t", "--half-life=30"], 2, "with the unit s, h, d or w"),
        ("2026-03-04", ["--min-user-pairs=2"], 1, "no user has that many"),
        ("2026-03-04", ["--time-column=day"], 1, 'no column matches "day"'),
        ("2026-03-04", ["--time-column=t", "--since", UNTIL], 1, "--since"),
        ("2026-03-04", ["--time-column=t", "--validation-after", SINCE], 1, "--validation-after"),
        ("2026-03-04", ["--time-column=t", "--validation-after", UNTIL], 1, "--validation-after"),
        ("3/4/2026", ["--time-column=t"], 1, 'row 2: the time "3/4/2026" is not'),
        ("3/4/2026", ["--time-column=t"], 1, "set --time-format"),
        ("2026-03-04 10:00:00 PST", ["--time-column=t"], 1, "set --time-format"),
        ("infinite-future", ["--time-column=t"], 1, "set --time-format"),
        ("2026/02/30", ["--time-column=t"], 1, "set --time-format"),
        ("1772582400000", ["--time-column=t", "--time-format=s"], 1, "not match --time-format"),
        ("2026-03-04", ["--time-format=ms"], 2, "--time-format needs --time-column"),
        ("2026-03-04", ["--time-column=t", "--time-format=millis"], 2, "expected s, ms"),
        ("2026-03-04", ["--time-column=t", "--time-format=%Y %Z"], 2, "expected s, ms"),
        *(
            ("2026-03-04", ["--time-column=t", f"--time-format={pattern}"], 2, "every field from")
            for pattern in ("%Y-W%V-%u", "%Y-%M-%d", "%Y-%d", "%Y-%m-%d %I:%M")
        ),
    ],
)
def test_names_the_cause(tmp_path, time, options, exit_code, cause):
    path = tmp_path / "events.csv"
    path.write_text(f"user_id,item_id,value,t\n1,2,3,{time}\n4,5,1,{time}\n")
    arguments = ["train", path, "--output", tmp_path / "model", *options]
    assert cause in run_dsgd(*arguments, expected_exit_code=exit_code).stderr
