"""The gate finds damage to one group that the checks of all users miss."""

import pandas as pd
import pytest
from support.gate_jobs import GatedModel, get_check, permute_ids
from support.markets import create_groups, create_market_log, format_day, list_night_options

GROUPS = create_groups({"BR": 5000, "DE": 4000, "JP": 1000, "IS": 10})
LAST_DAY = 11
ROWS = create_market_log(GROUPS, LAST_DAY + 1)
IS_JP = ROWS.user_id.map(GROUPS.group) == "JP"
IS_NEWEST = ROWS.time >= format_day(LAST_DAY)


@pytest.fixture
def model(shared_cluster, tmp_path):
    return GatedModel(shared_cluster, tmp_path / "rows")


def list_options(model, last_day, groups=GROUPS, objective="plays"):
    path = model.path.with_name("groups")
    groups.to_parquet(path, index=False)
    options = [f"--objective={objective}", "--epochs=4", "--user-groups", path]
    return [*list_night_options(last_day, 10), *options]


def list_failed_checks(status):
    return {check["name"] for check in status["checks"] if check["outcome"] == "failed"}


def test_a_clean_night_passes_and_a_small_group_is_skipped(model):
    first = model.commit(ROWS, *list_options(model, LAST_DAY - 1), "--max-regression=0.05")
    assert get_check(first, "groups")["outcome"] == "skipped"
    status = model.commit(ROWS, *list_options(model, LAST_DAY), "--max-regression=0.05")
    for name in ("user_shrinkage", "newest_users", "metric_drop"):
        assert get_check(status, f"{name}:JP")["outcome"] == "passed"
        assert get_check(status, f"{name}:IS")["outcome"] == "skipped"
        assert any(f"{name}:IS" in warning for warning in status["warnings"])
    thresholds = [get_check(status, f"metric_drop:{name}")["threshold"] for name in ("BR", "JP")]
    assert thresholds[0] < thresholds[1]


@pytest.mark.parametrize(
    "groups", [GROUPS, GROUPS[GROUPS.group != "JP"]], ids=["listed", "unlisted"]
)
def test_a_lost_country(model, groups):
    model.commit(ROWS, *list_options(model, LAST_DAY - 1))
    options = list_options(model, LAST_DAY, groups)
    status = model.expect_refusal("user_shrinkage:JP", ROWS[~IS_JP], *options)
    assert list_failed_checks(status) == {"user_shrinkage:JP", "newest_users:JP"}
    (warning,) = model.commit(ROWS[~IS_JP], *options, "--max-shrinkage=1")["warnings"]
    assert "user_shrinkage:IS" in warning


def test_a_country_that_lacks_the_newest_day(model):
    model.commit(ROWS, *list_options(model, LAST_DAY - 1))
    options = [*list_options(model, LAST_DAY), "--max-regression=0.05"]
    rows = ROWS[~(IS_JP & IS_NEWEST)]
    status = model.expect_refusal("newest_users:JP", rows, *options)
    assert list_failed_checks(status) == {"newest_users:JP", "metric_drop:JP"}
    model.commit(rows, *options, "--allow-empty-days")


def test_a_day_on_which_all_countries_are_less_active_passes(model):
    model.commit(ROWS, *list_options(model, LAST_DAY - 1))
    model.commit(
        pd.concat([ROWS[~IS_NEWEST], ROWS[IS_NEWEST][::5]]), *list_options(model, LAST_DAY)
    )


@pytest.mark.parametrize("objective", ["plays", "ratings"])
def test_wrong_rows_of_one_country_on_the_newest_day(model, objective):
    gate = "--max-regression=0.05"
    model.commit(ROWS, *list_options(model, LAST_DAY - 1, objective=objective), gate)
    if objective == "plays":
        damage = {"item_id": ROWS.item_id.mask(IS_JP & IS_NEWEST, permute_ids(ROWS.item_id, 1))}
    else:
        damage = {"value": ROWS.value.mask(IS_JP & IS_NEWEST, 6 - ROWS.value)}
    options = list_options(model, LAST_DAY, objective=objective)
    status = model.expect_refusal("metric_drop:JP", ROWS.assign(**damage), *options, gate)
    id_checks = {"unknown_rows:JP"} if objective == "plays" else set()
    assert list_failed_checks(status) <= {"metric_drop:JP", "newest_rows:JP", *id_checks}
