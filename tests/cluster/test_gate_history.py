"""No calendar, retention or damage takes away the evidence of the gate's checks."""

import pandas as pd
import pytest
from support.gate_jobs import GatedModel, get_check, permute_ids, rename_ids
from support.local_cluster import run_dsgd
from support.markets import create_groups, create_market_log, format_day, list_night_options

GROUPS = create_groups({"BR": 5000, "DE": 4000, "JP": 1000})
ROWS = create_market_log(GROUPS, 18)
DAYS = (ROWS.time - ROWS.time.min()).dt.days
IS_JP = ROWS.user_id.map(GROUPS.group) == "JP"
HOLDOUTS = {"complete": "--validation-user-fraction=1", "sampled": "--validation-user-fraction=0.5"}


class NightlyModel(GatedModel):
    objective = "plays"

    def list_options(self, last_day, held_out_day_count=1, epoch_count=4):
        GROUPS.to_parquet(self.path.with_name("groups"), index=False)
        days = {"since": -9, "validation-after": 1 - held_out_day_count, "until": 1}
        return [
            *(f"--{name}={format_day(last_day + offset)}" for name, offset in days.items()),
            *(f"--objective={self.objective}", f"--epochs={epoch_count}"),
            *("--time-column=time", "--refit"),
            *("--user-groups", self.path.with_name("groups")),
            *("--max-regression=0.05", "--keep-versions=1"),
        ]

    def commit_nights(self, rows, last_days, *options):
        for last_day in last_days:
            status = self.commit(rows, *self.list_options(last_day), *options)
        return status

    def promote(self, status):
        self.cluster.run("model", "promote", self.name, "--job", status["job_id"])


@pytest.fixture
def model(shared_cluster, tmp_path):
    return NightlyModel(shared_cluster, tmp_path / "rows")


@pytest.fixture(params=list(HOLDOUTS))
def holdout(request):
    return HOLDOUTS[request.param]


def replace_items(is_damaged, transform, share=1):
    return ROWS.assign(item_id=ROWS.item_id.mask(is_damaged, transform(ROWS.item_id, share)))


@pytest.mark.parametrize(
    ("is_damaged", "check_name"),
    [(ROWS.user_id % 10 < 4, "unknown_rows"), (IS_JP, "unknown_rows:JP")],
    ids=["all", "market"],
)
def test_renamed_items_are_refused_until_their_repair(model, holdout, is_damaged, check_name):
    model.commit_nights(ROWS, [10], holdout)
    rows = replace_items(is_damaged & (DAYS > 10), rename_ids)
    for day in (11, 12, 14):
        model.expect_refusal(check_name, rows, *model.list_options(day), holdout)
    assert model.commit_nights(ROWS, [15], holdout)["version"] == 2


def test_a_market_without_validation_rows_is_no_small_group(model):
    model.commit_nights(ROWS, [10])
    rows = replace_items(IS_JP & (DAYS == 11), rename_ids)
    model.expect_refusal("metric_drop:JP", rows, *model.list_options(11))


def test_a_release_on_a_quiet_weekday_is_not_mistaken_for_wrong_ids(model, holdout):
    rows = ROWS[(DAYS % 7 != 4) | (ROWS.user_id % 10 < 7)]
    model.commit_nights(rows, [10], holdout)
    album = rows[rows.time == format_day(11)].assign(item_id=lambda day: 10**6 + day.item_id % 10)
    status = model.commit_nights(pd.concat([rows, album]), [11], holdout)
    counts = status["dataset"]["held_out"]
    assert counts["unknown_pair_count"] > 0.5 * counts["known_pair_count"]


def test_the_second_day_of_a_hit_commits(model, tmp_path):
    options = ["--days=20", "--users=4000", "--markets=1", f"--first-day={format_day(0)}"]
    run_dsgd("generate", *options, "--output", tmp_path / "log")
    rows = pd.read_parquet(tmp_path / "log/train")
    rows = rows.assign(time=pd.to_datetime(rows.pop("day").astype(str)))
    plays = rows[rows.time >= format_day(18)].sample(frac=0.15, random_state=0)
    rows = pd.concat([rows, plays.assign(item_id=(plays.index % 12).astype(str))])
    for day in (17, 18, 19):
        options = [*list_night_options(day, 18), "--refit", "--max-regression=0.05"]
        status = model.commit(rows, "--objective=plays", *options)
    assert get_check(status, "newest_rows")["outcome"] == "passed"


def test_rows_that_are_also_logged_with_wrong_ids_are_refused(model):
    model.commit_nights(ROWS, [10])
    newest = ROWS[DAYS == 11]
    rows = pd.concat([ROWS, *(newest.assign(item_id=newest.item_id + 10**n) for n in (6, 7))])
    model.expect_refusal("unknown_rows", rows, *model.list_options(11))


def test_a_faulty_backfill_is_no_repair(model):
    model.commit_nights(ROWS, [10])
    is_damaged = DAYS.between(7, 10) & (ROWS.user_id % 4 == 0)
    rows = replace_items(is_damaged, permute_ids)
    model.expect_refusal("lost_pairs", rows, *model.list_options(11))


def test_the_launch_of_the_largest_markets_commits(model):
    rows = ROWS[IS_JP | (DAYS > 10)]
    model.commit_nights(rows, [10, 11, 12, 13])


def add_long_hit(rows):
    plays = rows[DAYS < 12].sample(frac=0.8, random_state=0)
    return pd.concat([rows, plays.assign(item_id=10**6 + plays.index % 15)])


def test_the_end_of_a_long_hit_commits(model, holdout):
    model.commit_nights(add_long_hit(ROWS), [11, 12, 13], holdout)


def test_the_end_of_a_long_hit_excuses_no_exchanged_users(model):
    model.commit_nights(add_long_hit(ROWS), [11])
    rows = ROWS.assign(user_id=ROWS.user_id.mask(DAYS > 11, permute_ids(ROWS.user_id, 1)))
    model.expect_refusal("metric_drop", add_long_hit(rows), *model.list_options(12))


def test_a_few_renamed_items_are_refused(model, holdout):
    model.commit_nights(ROWS, [10], holdout)
    rows = replace_items(DAYS > 10, rename_ids, 0.12)
    for day in (11, 12, 13):
        model.expect_refusal("unknown_rows", rows, *model.list_options(day), holdout)
    model.commit_nights(ROWS, [14], holdout)


def test_a_few_renamed_items_of_one_market_are_refused(model):
    model.commit_nights(ROWS, [10])
    rows = replace_items((ROWS.user_id < 5000) & (DAYS == 11), rename_ids, 0.16)
    model.expect_refusal("unknown_rows:BR", rows, *model.list_options(11))


def test_fewer_than_20_renamed_items_of_a_sampled_market_are_refused(model):
    rows = ROWS.assign(item_id=ROWS.item_id.mask(IS_JP, 20_000 + ROWS.item_id % 80))
    model.commit_nights(rows, [10], HOLDOUTS["sampled"])
    is_renamed = IS_JP & (DAYS == 11) & (rows.item_id % 80 < 16)
    rows = rows.assign(item_id=rows.item_id + 10**6 * is_renamed)
    model.expect_refusal("unknown_rows:JP", rows, *model.list_options(11), HOLDOUTS["sampled"])


@pytest.mark.parametrize("objective", ["ratings", "plays"])
def test_a_few_renamed_items_of_ratings_or_a_small_sample_are_refused(model, objective):
    if objective == "plays":
        options, is_damaged = ["--validation-user-fraction=0.05"], IS_JP & (DAYS > 10)
    else:
        options, is_damaged = [], DAYS > 10
    model.objective = objective
    model.commit_nights(ROWS, [10], *options)
    rows = replace_items(is_damaged, rename_ids, 0.12)
    for day in (11, 12):
        model.expect_refusal("unknown_rows:JP", rows, *model.list_options(day), *options)
    model.commit_nights(ROWS, [13], *options)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/gate/few-renamed-items.md"
)
def test_a_few_renamed_items_of_a_small_market_are_still_refused_on_the_fifth_night(model):
    model.commit_nights(ROWS, [10])
    rows = replace_items(IS_JP & (DAYS > 10), rename_ids, 0.12)
    model.commit(rows, *model.list_options(15), expected_exit_code=1)


def test_a_few_renamed_items_of_a_market_with_100_daily_users_are_refused(model):
    rows = ROWS[~IS_JP | (ROWS.user_id % 7 == 0)]
    model.commit_nights(rows, [10])
    is_renamed = IS_JP & (DAYS == 11) & (ROWS.item_id % 5 == 0)
    rows = rows.assign(item_id=ROWS.item_id + 10**6 * is_renamed)
    model.expect_refusal("unknown_rows:JP", rows, *model.list_options(11))


def test_a_few_renamed_items_among_short_lived_ones_are_refused(model):
    rows = ROWS.assign(item_id=ROWS.item_id + 10**7 * ((DAYS + ROWS.item_id // 4) // 5))
    model.commit_nights(rows, [11])
    damaged = rows.assign(item_id=rows.item_id.mask(DAYS > 11, rename_ids(rows.item_id, 0.16)))
    model.expect_refusal("unknown_rows", damaged, *model.list_options(12))
    model.commit_nights(rows, [12])


def test_items_that_are_renamed_on_the_second_held_out_day_are_refused(model):
    model.commit_nights(ROWS, [10])
    options = model.list_options(12, held_out_day_count=2)
    model.expect_refusal("unknown_rows", replace_items(DAYS == 12, rename_ids, 0.2), *options)


def test_a_few_exchanged_items_of_ratings_are_refused(model):
    model.objective = "ratings"
    model.commit_nights(ROWS, [10])
    rows = replace_items(DAYS > 10, permute_ids, 0.12)
    for day in (11, 12):
        model.expect_refusal("unknown_rows:BR", rows, *model.list_options(day))


def test_exchanged_users_are_refused_where_a_recall_shows_nothing(model):
    """Users repeat 4 items of their own, and play others at random."""
    favorites = ROWS.assign(item_id=(ROWS.user_id * 4 + ROWS.index % 4) % 19_997)
    rows = pd.concat([ROWS.assign(item_id=ROWS.index % 19_997), favorites], ignore_index=True)
    model.commit_nights(rows, [10], HOLDOUTS["sampled"])
    is_damaged = (rows.time == format_day(11)) & (rows.user_id >= 9000) & (rows.user_id % 2 == 0)
    damaged = rows.assign(user_id=rows.user_id.mask(is_damaged, 9000 + (rows.user_id + 2) % 1000))
    model.expect_refusal("newest_rows:JP", damaged, *model.list_options(11), HOLDOUTS["sampled"])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/gate/hits-refuse-nights.md"
)
def test_an_album_that_displaces_other_plays_commits(model, holdout):
    is_album = (DAYS > 10) & (ROWS.index % 10 < 4)
    rows = replace_items(is_album, lambda ids, _: 10**6 + ROWS.index // 10 % 12)
    model.commit_nights(rows, [10, 11, 12], holdout)


def test_an_album_in_a_market_with_100_daily_users_commits(model):
    rows = ROWS[~IS_JP | (ROWS.user_id % 7 == 0)]
    album = rows[rows.time > format_day(10)].sample(frac=0.6, random_state=0)
    rows = pd.concat([rows, album.assign(item_id=10**6 + album.index % 15)])
    model.commit_nights(rows, [10, 11])


def test_a_placeholder_id_is_no_album(model):
    model.commit_nights(ROWS, [10])
    rows = replace_items((DAYS == 11) & (ROWS.index % 10 < 4), lambda ids, _: 10**6)
    model.expect_refusal("unknown_rows", rows, *model.list_options(11))


@pytest.mark.parametrize("tenths", [4, 8])
def test_a_few_wrong_ids_are_no_album(model, tenths):
    model.commit_nights(ROWS, [10])
    is_wrong = (DAYS == 11) & (ROWS.index % 10 < tenths)
    rows = replace_items(is_wrong, lambda ids, _: 10**6 + ROWS.index // 10 % 20)
    model.expect_refusal("unknown_rows", rows, *model.list_options(11))


def test_renamed_hits_are_no_album(model):
    rows = replace_items(ROWS.index % 10 < 5, lambda ids, _: 10**7 + ROWS.index // 10 % 30)
    model.commit_nights(rows, [10])
    is_renamed = (DAYS == 11) & (rows.item_id >= 10**7)
    rows = rows.assign(item_id=rows.item_id + 10**6 * is_renamed)
    model.expect_refusal("unknown_rows", rows, *model.list_options(11))


@pytest.mark.parametrize("release_day", [11, 12])
def test_removed_items_and_a_release_commit(model, release_day):
    rows = ROWS[(DAYS < 11) | (ROWS.item_id % 10 > 0)]
    album = rows[rows.time == format_day(release_day)].sample(frac=0.2, random_state=0)
    rows = pd.concat([rows, album.assign(item_id=10**6 + album.index % 10)])
    status = model.commit_nights(rows, [10, 11, 12])
    popular_count, vanished_count = status["dataset"]["held_out"]["item_turnover"][3:5]
    assert vanished_count > 0.07 * popular_count


def test_exchanged_items_are_still_refused_after_the_job_has_learned_them(model, holdout):
    model.commit_nights(ROWS, [9, 10], holdout)
    rows = replace_items(DAYS > 10, permute_ids, 0.4)
    model.expect_refusal("newest_rows", rows, *model.list_options(16), holdout)


def test_the_night_after_a_skipped_one_is_checked(model, holdout):
    model.commit_nights(ROWS, [10], holdout)
    options = [*model.list_options(12, held_out_day_count=2), holdout]
    model.expect_refusal("metric_drop", replace_items(DAYS > 10, permute_ids), *options)
    model.commit(ROWS, *options)


def test_the_night_after_a_promotion_is_checked(model):
    model.commit_nights(ROWS, [10])
    options = [*model.list_options(12, held_out_day_count=2), "--quality-threshold=1"]
    model.promote(model.expect_refusal("quality_threshold", ROWS, *options))
    model.expect_refusal(
        "metric_drop", replace_items(DAYS > 12, permute_ids), *model.list_options(13)
    )


def test_the_history_outlasts_retention_and_a_restart(start_cluster, tmp_path):
    model = NightlyModel(start_cluster(1, "--meta-nodes=1"), tmp_path / "rows")
    option = "--trend-exponent=0"
    first = model.commit(ROWS, *model.list_options(9, epoch_count=3), option)
    model.commit_nights(ROWS, [10], option)
    model.cluster.kill("meta-0")
    model.cluster.restart_node("meta-0")
    status = model.commit_nights(ROWS, [11], option)
    expected = 1 - status["validation"]["recall_at_20"] / first["validation"]["recall_at_20"]
    assert get_check(status, "metric_drop")["value"] == pytest.approx(expected, rel=1e-4)


def test_an_older_window_must_be_promoted(model, holdout):
    model.commit_nights(ROWS, [14], holdout)
    status = model.expect_refusal("window_end", ROWS, *model.list_options(11), holdout)
    assert get_check(status, "window_end")["value"] == 3
    model.promote(status)
    model.commit_nights(ROWS, [12], holdout)


def test_a_busy_day_refuses_no_later_night(model):
    rows = ROWS[~IS_JP | (DAYS == 11) | ((ROWS.user_id + DAYS) % 3 == 0)]
    status = model.commit_nights(rows, [10, 11, 12])
    assert get_check(status, "newest_users:JP")["outcome"] == "passed"


def test_a_market_is_checked_soon_after_its_launch(model):
    rows = ROWS[~IS_JP | (DAYS > 11)]
    model.commit_nights(rows, [9, 10, 11, 12, 13])
    model.expect_refusal(
        "newest_users:JP", ROWS[~IS_JP | DAYS.between(12, 13)], *model.list_options(14)
    )


def test_a_day_that_never_arrives_is_missing(model):
    model.commit_nights(ROWS, [10])
    status = model.expect_refusal("empty_days", ROWS[DAYS != 11], *model.list_options(12))
    assert format_day(11) in status["error"]
    model.promote(status)
    model.commit_nights(ROWS[DAYS != 11], [13])


def test_the_repair_of_a_promoted_day_commits(model):
    model.commit_nights(ROWS, [10])
    rows = replace_items((DAYS == 11) & (ROWS.user_id % 10 < 8), rename_ids)
    model.promote(model.commit(rows, *model.list_options(11), expected_exit_code=1))
    model.commit_nights(ROWS[ROWS.user_id % 200 > 0], [12])
