"""An input gives the clean file's model, or an error that names the cause and what settles it."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json

START = datetime.datetime(2026, 12, 1, 18, tzinfo=datetime.UTC)
ROWS = [
    {
        "user": 100 + index * 7 % 31,
        "item": 1000 + index % 13,
        "plays": index % 4 + 1,
        "time": (time := START + datetime.timedelta(days=index % 3)),
        "seconds": int(time.timestamp()),
        "days": int(time.timestamp()) // 86_400,
    }
    for index in range(160)
]
FIRST, SECOND = ROWS[:100], ROWS[100:]
PAIR, TRIPLE = "{user},{item}", "{user},{item},{plays}"
TIME_HEADER = "user_id,item_id,plays,day\n"
WINDOW = ["--time-column=day", "--since=2026-12-02", "--until=2026-12-03"]


def format_rows(pattern, rows=ROWS):
    return "".join(pattern.format(**row) + "\n" for row in rows)


def format_log(time_pattern, rows=ROWS):
    return TIME_HEADER + format_rows(f"{TRIPLE},{time_pattern}", rows)


CLEAN_PAIRS = "user_id,item_id\n" + format_rows(PAIR)
CLEAN_PLAYS = "user_id,item_id,plays\n" + format_rows(TRIPLE)
CLEAN_LOG = format_log("{time:%Y-%m-%d}")


def write_input(path, content):
    """Write one file, or a directory of them if `content` maps relative paths to contents."""
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, dict):
        for name, part in content.items():
            write_input(path / name, part)
    elif isinstance(content, pa.Table):
        pq.write_table(content, path)
    else:
        path.write_text(content)
    return path


def create_command(path, *options):
    output = path.parent / "model"
    return [
        "train",
        path,
        "--output",
        output,
        "--objective=plays",
        "--rank=4",
        "--epochs=1",
        *options,
    ]


def train_digest(path, *options):
    return run_dsgd_json(*create_command(path, *options))["digest"]


def get_error(path, *options, exit_code=1):
    return run_dsgd(*create_command(path, *options), expected_exit_code=exit_code).stderr


def create_log_table(rows, convert_time):
    table = pa.Table.from_pylist(rows).select(["user", "item", "plays"])
    return table.append_column("day", [[convert_time(row["time"]) for row in rows]])


# The content, the clean content and the options.
EQUIVALENT_INPUTS = {
    "title with a date": (
        "Exported Jan 9, 2027\nitem_id,user_id\n" + format_rows("{item},{user}"),
        CLEAN_PAIRS,
        [],
    ),
    "padded title with a number": (
        "Rows,160,\nitem_id,user_id,plays\n" + format_rows("{item},{user},{plays}"),
        CLEAN_PLAYS,
        [],
    ),
    "header with a year as a name": (
        "item_id,user_id,plays,2026\n" + format_rows("{item},{user},{plays},9"),
        CLEAN_PLAYS,
        [],
    ),
    "repeated header in another case": (
        f"user_id,item_id\n{format_rows(PAIR, FIRST)}User ID,Item ID\n{format_rows(PAIR, SECOND)}",
        CLEAN_PAIRS,
        [],
    ),
    "column names as values of other columns": (
        "user,track,actor,target\n" + format_rows(PAIR + ",user,track"),
        CLEAN_PAIRS,
        [],
    ),
    "ids with a separator between tabs": (
        format_rows("auth0|{user}\t{item}"),
        "user,item\n" + format_rows("auth0|" + PAIR),
        [],
    ),
    "first part with only a header": (
        {"part-0.csv": TIME_HEADER, "part-1.csv": format_log("{time:%Y%m%d}")},
        CLEAN_LOG,
        WINDOW,
    ),
    "header in a file of its own": (
        {"header.csv": TIME_HEADER, "part-1.csv": format_rows(TRIPLE + ",{days}")},
        CLEAN_LOG,
        WINDOW,
    ),
    "calendar digits beside a part with text": (
        {"a.csv": format_log("{time:%F}", FIRST), "b.csv": format_log("{time:%Y%m%d%H}", SECOND)},
        CLEAN_LOG,
        WINDOW,
    ),
    "calendar digits beside a part with dates": (
        {
            "a.parquet": create_log_table(ROWS[:-2], datetime.datetime.date),
            "b.parquet": create_log_table(ROWS[-3:], lambda time: f"{time:%Y%m%d}"),
        },
        format_log("{time:%F}", ROWS[:-2] + ROWS[-3:]),
        WINDOW,
    ),
    "calendar digits with milliseconds": (format_log("{time:%Y%m%d}235959999"), CLEAN_LOG, WINDOW),
    "Unix times after zeros": (format_log("0", FIRST) + format_log("{seconds}"), CLEAN_LOG, WINDOW),
}


@pytest.mark.parametrize(
    ("content", "clean_content", "options"), EQUIVALENT_INPUTS.values(), ids=EQUIVALENT_INPUTS
)
def test_gives_the_clean_model(tmp_path, content, clean_content, options):
    expected = train_digest(write_input(tmp_path / "clean", clean_content), *options)
    assert train_digest(write_input(tmp_path / "input", content), *options) == expected


TEXT_PAIRS = format_rows("u{user},i{item}")
NAME_PAIRS = "ann,abba\nbob,queen\ncid,abba\n"
# The content, the clean content, the cause and the option that settles it.
AMBIGUOUS_INPUTS = {
    "unnamed count column of pandas": (
        "item_id,user_id,0\n" + format_rows("{item},{user},{plays}"),
        CLEAN_PLAYS,
        'whether "0" holds play counts',
        "--value-column=2",
    ),
    "column numbers as the header": (
        "0,1,2\n" + format_rows(TRIPLE),
        CLEAN_PLAYS,
        "is a header",
        "--header",
    ),
    "title that fits the columns": (
        "Exported Jan 9, 2027\nuser_id,item_id\n" + TEXT_PAIRS,
        TEXT_PAIRS,
        "row 1: it is ambiguous whether the row is data or a title",
        "--header",
    ),
    **{
        f"ids that start with {prefix}": (
            format_rows(prefix + PAIR),
            "user_id,item_id\n" + format_rows(prefix + PAIR),
            "ambiguous whether the separator is",
            "--separator=,",
        )
        for prefix in ("auth0|", "oauth2|site|", "tenant::", "eu;")
    },
    **{
        f"{pattern} in place of the count": (
            format_rows(f"{PAIR},{pattern}"),
            CLEAN_PAIRS,
            "looks like dates",
            "--value-column=none",
        )
        for pattern in ("{time:%Y%m%d}", "{time:%Y%m}", "{days}")
    },
    "dates in place of the count of a later part": (
        {"a": format_rows(TRIPLE, ROWS[:-5]), "b": format_rows(PAIR + ",{time:%Y%m%d}", ROWS[-5:])},
        CLEAN_PAIRS,
        "b: column 2 looks like dates",
        "--value-column=none",
    ),
}


@pytest.mark.parametrize(
    ("content", "clean_content", "cause", "option"), AMBIGUOUS_INPUTS.values(), ids=AMBIGUOUS_INPUTS
)
def test_names_the_option_that_settles_it(tmp_path, content, clean_content, cause, option):
    path = write_input(tmp_path / "input", content)
    error = get_error(path)
    assert cause in error and option.partition("=")[0] in error
    assert train_digest(path, option) == train_digest(
        write_input(tmp_path / "clean", clean_content)
    )


BY_INDEX = ["--user-column=0", "--item-column=1"]
# The content, the options and the cause.
REFUSED_INPUTS = {
    "unknown names beside a number": ("who,what,0\n" + format_rows(TRIPLE), [], "is a header"),
    "unknown names in a later part": (
        {"a": CLEAN_PLAYS, "b": "what,who,0\n" + format_rows("{item},{user},{plays}")},
        [],
        "b, row 1: ",
    ),
    "unnamed count column": (
        ",,plays\n,,sum\nuser,item,\n" + format_rows(TRIPLE),
        [],
        "holds play counts",
    ),
    "counts as strings": (
        pa.table({"user": [1, 2], "item": [3, 4], "listens": ["5", "1"]}),
        [],
        'whether "listens" holds play counts',
    ),
    "part without a header after another column order": (
        {"a": CLEAN_PAIRS, "b": "item_id,user_id\n1000,100\n", "c": format_rows("{item},{user}")},
        [],
        "c: the file has no header",
    ),
    "title without a header": ("Exported Jan 9, 2027\n" + format_rows(PAIR), [], "is a title"),
    "default names of Spark": ("_c0,_c1\n" + TEXT_PAIRS, [], "is a header"),
    "unknown names with column indexes": ("who,what\n" + NAME_PAIRS, BY_INDEX, "is a header"),
    "header sorted to the end": (
        format_rows("{item},{user}") + "item_id,user_id\n",
        [],
        "follows rows without one",
    ),
    "second header that moves the value": (
        "user_id,item_id,plays,seconds\n"
        + format_rows(TRIPLE + ",200", FIRST)
        + "user_id,item_id,seconds,plays\n"
        + format_rows(PAIR + ",200,{plays}", SECOND),
        ["--max-skipped-rows=9"],
        "row 102: the header",
    ),
    "second header that moves the ids": (
        "user_id,item_id,device\n"
        + format_rows(PAIR + ",tv", FIRST)
        + "device,user_id,item_id\n"
        + format_rows("tv," + PAIR, SECOND),
        [],
        "row 102: the header",
    ),
    "second header with another item": (
        CLEAN_PAIRS + "user_id,artist_id\n" + format_rows(PAIR),
        [],
        "row 162: the header",
    ),
    "item as a partition key": (
        {"track=7/a.csv": "user_id,artist_id\n" + format_rows(PAIR)},
        [],
        "is a partition key",
    ),
    "value as a partition key": (
        {"rating=3/a.csv": "user,item,weight\n" + format_rows(TRIPLE)},
        [],
        "is a partition key",
    ),
    **{
        f"{second} after {first}": (
            format_log(first, FIRST) + format_log(second, SECOND),
            WINDOW,
            "set --time-format",
        )
        for first in ("0", "{seconds}", "{time:%F}")
        for second in ("{days}", "{time:%Y%m%d}", "{time:%Y%m%d%H}")
    },
    "day counts beside a part with Unix times": (
        {"a.csv": format_log("{seconds}"), "b.csv": format_log("{days}", ROWS[:3])},
        WINDOW,
        'b.csv: the first times seem to have the format "days"',
    ),
    **{
        f"times as {pattern}": (
            format_log(f"{{time:{pattern}}}"),
            ["--time-column=day", "--half-life=7d"],
            "set --time-format",
        )
        for pattern in ("%y%m%d", "%y%m%d%H%M", "%y%m%d%H%M%S", "%Y%m%d%H%M%S00", "%d%m%Y%H%M%S")
    },
}


@pytest.mark.parametrize(
    ("content", "options", "cause"), REFUSED_INPUTS.values(), ids=REFUSED_INPUTS
)
def test_names_the_cause(tmp_path, content, options, cause):
    assert cause in get_error(write_input(tmp_path / "input", content), *options)


@pytest.mark.parametrize("pattern", ["%Y-W%V-%u", "%Y-%M-%d", "%Y-%d", "%Y-%m-%d %I:%M"])
def test_refuses_a_time_format_that_loses_a_field(tmp_path, pattern):
    path = write_input(tmp_path / "input", format_log(f"{{time:{pattern}}}"))
    error = get_error(path, "--time-column=day", "--time-format", pattern, exit_code=2)
    assert "every field from the year down" in error


@pytest.mark.parametrize("option", ["--validation", "--with-ratings"])
def test_the_files_of_a_glob_after_an_option_are_not_trained(tmp_path, option):
    first, second, third = (write_input(tmp_path / name, CLEAN_PLAYS) for name in "abc")
    assert f"belongs to {option}" in get_error(first, option, second, third, exit_code=2)


def test_the_only_input_may_follow_an_option(tmp_path):
    plays, stars = (write_input(tmp_path / name, CLEAN_PLAYS) for name in "ab")
    status = run_dsgd_json("train", "--with-ratings", stars, *create_command(plays)[1:])
    assert status["digest"] == train_digest(plays, "--with-ratings", stars)


def test_a_number_that_is_both_a_name_and_an_index_is_ambiguous(tmp_path):
    path = write_input(tmp_path / "input", "user_id,item_id,0\n" + format_rows(TRIPLE))
    assert 'more than one column matches "0"' in get_error(path, "--user-column=0")


def test_a_directory_above_the_input_does_not_compete_with_a_column(tmp_path):
    content = {"a.csv": "user,item\n" + format_rows(PAIR)}
    expected = train_digest(write_input(tmp_path / "clean", content))
    assert train_digest(write_input(tmp_path / "customer=acme/input", content)) == expected
