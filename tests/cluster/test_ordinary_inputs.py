"""The checks for ambiguous or incomplete input accept input that has one reading."""

import datetime
import gzip

import pyarrow as pa
import pytest
from support.local_cluster import run_dsgd_json
from test_input_ambiguity import (
    CLEAN_LOG,
    CLEAN_PAIRS,
    CLEAN_PLAYS,
    FIRST,
    PAIR,
    ROWS,
    SECOND,
    TIME_HEADER,
    TRIPLE,
    WINDOW,
    create_command,
    create_log_table,
    format_log,
    format_rows,
    get_error,
    train_digest,
    write_input,
)


def format_clock_rows(times):
    return "".join(f"1,2,3,{time}\n" for time in times)


UNIX_LOG = format_log("{seconds}")
UNSET_CLOCK_ROWS = format_clock_rows(range(10_800, 19_800, 200))
WORD_ROWS = [("ann", "abba"), ("bob", "queen"), ("cid", "abba"), ("ann", "muse")] * 12
SWAPPED_ROWS = format_rows("{item},{user},{plays}")
PAIR_TABLE = pa.Table.from_pylist(ROWS).select(["user", "item"])


def create_word_case(last_row, names="", fields=""):
    rows = [*WORD_ROWS, last_row]
    text = f"user,track{names}\n" + "".join(f"{user},{item}{fields}\n" for user, item in rows)
    return text, pa.table(list(map(list, zip(*rows, strict=True))), ["user", "track"]), []


# The content, the clean content and the options.
EQUIVALENT_INPUTS = {
    "damaged file and equal header before the window": (
        {
            "day=2026-12-01/a.csv": "\0",
            "day=2026-12-01/b.csv": CLEAN_PLAYS,
            "day=2026-12-02/a.csv": format_rows(TRIPLE),
        },
        {"day=2026-12-02/a.csv": CLEAN_PLAYS},
        WINDOW,
    ),
    "run of the year 9999": (
        UNIX_LOG + format_clock_rows([253_402_300_799] * 50),
        CLEAN_LOG,
        WINDOW,
    ),
    "log that starts with the year 9999": (
        UNIX_LOG.replace("\n", "\n" + format_clock_rows([253_402_300_799] * 60), 1),
        CLEAN_LOG,
        WINDOW,
    ),
    "year 9999 after an unset clock": (
        UNIX_LOG + format_clock_rows([77] + [253_402_300_799] * 50),
        CLEAN_LOG,
        WINDOW,
    ),
    "run of an unset clock": (UNIX_LOG + UNSET_CLOCK_ROWS, CLEAN_LOG, WINDOW[:2]),
    "unset clock before the first Unix time, without a window": (
        TIME_HEADER + format_clock_rows(range(10, 70)) + UNIX_LOG.removeprefix(TIME_HEADER),
        CLEAN_LOG + format_clock_rows(["1970-01-01"] * 60),
        WINDOW[:1],
    ),
    "uptimes that pass through the window as day counts": (
        UNIX_LOG + format_clock_rows(range(10_789, 70_000, 200)),
        CLEAN_LOG,
        WINDOW[:2],
    ),
    **{
        f"uptimes from {first}": (
            UNIX_LOG + format_clock_rows(range(first, first + 400, 5)),
            CLEAN_LOG,
            WINDOW[:2],
        )
        for first in (2026_00, 2026_000)
    },
    "part that starts with future clocks": (
        {
            "a.csv": UNIX_LOG,
            "b.csv": UNIX_LOG.replace("\n", "\n" + format_clock_rows([4_102_444_800] * 25), 1),
        },
        {"a.csv": CLEAN_LOG, "b.csv": CLEAN_LOG},
        WINDOW,
    ),
    "run of an unset clock without a window": (
        UNIX_LOG + UNSET_CLOCK_ROWS,
        CLEAN_LOG + format_clock_rows(["1970-01-01"] * 45),
        WINDOW[:1],
    ),
    "part that starts with unset clocks": (
        {
            "a.csv": format_log("{seconds}", FIRST),
            "b.csv": TIME_HEADER
            + format_clock_rows([0] * 38 + [12])
            + format_rows(TRIPLE + ",{seconds}", SECOND),
        },
        CLEAN_LOG,
        WINDOW,
    ),
    **{
        f"sorted log that starts with {times[0]}": (
            TIME_HEADER + format_clock_rows(times) + format_rows(TRIPLE + ",{seconds}"),
            CLEAN_LOG,
            WINDOW,
        )
        for times in ([0] * 50 + [12], range(5, 1000))
    },
    "sorted Parquet log that starts with unset clocks": (
        create_log_table(
            [{**ROWS[0], "time": 12}] * 50 + [{**row, "time": row["seconds"]} for row in ROWS], int
        ),
        CLEAN_LOG,
        WINDOW,
    ),
    "a week of one device's uptime": (
        UNIX_LOG + format_clock_rows(range(20_789 * 24 % 600, 7 * 86_400, 600)),
        CLEAN_LOG,
        WINDOW,
    ),
    "ids that are well-known names": create_word_case(("Listener", "Song"), ",time", ",2026-12-01"),
    "ids that resemble the header": create_word_case(("_User_", "Track"), ",time", ",2026-12-01"),
    "column names beside words": create_word_case(("dan", "abba"), ",actor,kind", ",user,track"),
    "first ISBN ends in X": (
        "100,12345678X\n" + format_rows(PAIR),
        CLEAN_PAIRS + "100,12345678X\n",
        [],
    ),
    "later part starts with a text id": (
        {"a": format_rows(PAIR, FIRST), "b": "guest,1000\n" + format_rows(PAIR, SECOND)},
        CLEAN_PAIRS + "guest,1000\n",
        [],
    ),
    **{
        f"spaces around {separator}": (
            format_rows(TRIPLE.replace(",", f" {separator} ")),
            CLEAN_PLAYS,
            [],
        )
        for separator in ("|", "::")
    },
    "decimal commas between bars": (
        format_rows("{user}|{item}|{plays},5"),
        format_rows(TRIPLE + ".5"),
        [],
    ),
    **{
        f"{name} as a string": (PAIR_TABLE.append_column(name, [[text] * 160]), CLEAN_PAIRS, [])
        for name, text in {"app_version": "8.9", "zip": "10115", "hour": "07"}.items()
    },
    "product as a partition key beside the item": (
        {"product=music/a.parquet": PAIR_TABLE},
        CLEAN_PAIRS,
        [],
    ),
    **{
        f"id {text} beside {other}": (
            f"user_id,item_id\n{other},1\n{text},2\n",
            pa.table({"user_id": [other, text.strip('"')], "item_id": [1, 2]}),
            [],
        )
        for text, other in [("1e10", "7"), ('"1e+05"', "7"), ("1e+05", "ann")]
    },
    "padded Unix times": (format_log("{seconds:013}"), CLEAN_LOG, WINDOW),
}


@pytest.mark.parametrize(
    ("content", "clean_content", "options"), EQUIVALENT_INPUTS.values(), ids=EQUIVALENT_INPUTS
)
def test_gives_the_clean_model(tmp_path, content, clean_content, options):
    expected = train_digest(write_input(tmp_path / "clean", clean_content), *options)
    assert train_digest(write_input(tmp_path / "input", content), *options) == expected


def format_two_digit_years(year, step_minutes):
    start, step = datetime.datetime(year, 12, 1), datetime.timedelta(minutes=step_minutes)
    rows = [{**row, "time": start + index * step} for index, row in enumerate(ROWS)]
    return format_log("{time:%y%m%d%H%M}", rows)


# Times on 2026-12-02.
LARGE_TIMES = {
    "dates that start with the month": range(12_02_2026_18_00_00, 12_02_2026_18_00_50),
    "one date that starts with the month": [12_02_2026_00_00_00] * 50,
    "one date without seconds": [12_02_2026_00_00] * 50,
    "microseconds since 1601": range(13_440_650_000 * 10**6, 13_440_650_050 * 10**6, 10**6),
}
OTHER_FORMAT_TIMES = {
    **LARGE_TIMES,
    "hours": [20_789 * 24] * 50,
    "minutes": [20_789 * 1440] * 50,
    "ordinal dates": [2026_336] * 50,
    "weeks": [2026_49] * 50,
    "consecutive day counts": range(20_789, 20_879),
    ".NET ticks": [(20_789 * 86_400 + 62_135_596_800) * 10**7] * 50,
    "two-digit years with seconds": [26_12_02_18_00_00] * 50,
    "spreadsheet dates with a placeholder": [46_358] * 10 + [1] + [46_358] * 39,
}

# The content and the cause.
REFUSED_INPUTS = {
    **{
        f"id {text} after {count} whole numbers": (
            TIME_HEADER + "1,2,3,2026-12-02\n" * count + f"{text},2,3,2026-12-02\n",
            f"the user id {text} is a float",
        )
        for text, count in [("3.9694818546794086e+18", 50), ("1e+05", 5), ("1.2345E7", 0)]
    },
    **{
        f"id {text}": (TIME_HEADER + f"{text},2,3,2026-12-02\n", f"{text} is a float")
        for text in ("9007199254740994.0", "1152921504606847232.0", "-9007199254740994.000000")
    },
    **{
        f"{name} before Unix times": (
            {
                "a.csv": UNIX_LOG,
                "b.csv": UNIX_LOG.replace("\n", "\n" + format_clock_rows(times), 1),
            },
            "set --time-format",
        )
        for name, times in LARGE_TIMES.items()
    },
    **{
        f"part of {name}": (
            {"a.csv": UNIX_LOG, "b.csv": TIME_HEADER + format_clock_rows(times)},
            "set --time-format",
        )
        for name, times in {
            **OTHER_FORMAT_TIMES,
            "unset clocks": range(30_000),
            "Windows file times": [134_406_000 * 10**9] * 50,
        }.items()
    },
    **{
        f"run of {name}": (UNIX_LOG + format_clock_rows(times), "set --time-format")
        for name, times in OTHER_FORMAT_TIMES.items()
    },
    **{
        f"header {second} among word ids": (
            f"{first}\n" + f"ann,abba{fields}\n" * 50 + f"{second}\nbob,muse{fields}\n",
            "set --no-header",
        )
        for first, second, fields in [
            ("user,item,day", "user_id,item_id,day", ",2026-12-02"),
            ("user,item,day,2026_tag", "item,user,day,2027_tag", ",2026-12-02,z"),
            ("user,item,day,2026_tag", "user_id,item_id,day,2027_tag", ",2026-12-02,z"),
        ]
    },
    "other column order before the window": (
        {
            "day=2026-12-01/a.csv": "item,user,plays\n" + SWAPPED_ROWS,
            "day=2026-12-02/a.csv": SWAPPED_ROWS,
        },
        "have different column layouts",
    ),
    "day counts before Unix times": (
        format_log("{days}", ROWS[:25]) + UNIX_LOG,
        "set --time-format",
    ),
    "two-digit years of 2025": (format_two_digit_years(2025, 1), "set --time-format"),
    "two-digit years of 2015": (format_two_digit_years(2015, 47), "set --time-format"),
    **{
        f"{pattern} beside Unix times": (
            {"a.csv": UNIX_LOG, "b.csv": format_log(f"{{time:{pattern}}}", ROWS[:3])},
            "set --time-format",
        )
        for pattern in ("%y%m%d", "%m%d%Y", "%y%m%d%H", "%m%d%y", "%Y%j")
    },
}


@pytest.mark.parametrize(("content", "cause"), REFUSED_INPUTS.values(), ids=REFUSED_INPUTS)
def test_names_the_cause(tmp_path, content, cause):
    assert cause in get_error(write_input(tmp_path / "input", content), *WINDOW)


@pytest.mark.parametrize("empty_part_count", [1, 30])
def test_empty_parts_do_not_hide_another_column_order(tmp_path, empty_part_count):
    content = {"a.csv": CLEAN_PLAYS, "b.csv": "item_id,user_id,plays\n" + SWAPPED_ROWS}
    path = write_input(tmp_path / "input", {**content, "d.csv": SWAPPED_ROWS})
    for index in range(empty_part_count):
        (path / f"c{index}.csv.gz").write_bytes(gzip.compress(b""))
    assert "d.csv: the file has no header" in get_error(path)


def test_an_early_bound_gives_no_warning_about_timestamps(tmp_path):
    path = write_input(tmp_path / "input", create_log_table(ROWS, lambda time: time))
    status = run_dsgd_json(*create_command(path, "--time-column=day", "--since=1971-01-01"))
    assert "before 1974" not in str(status["warnings"])
