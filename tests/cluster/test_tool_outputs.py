"""Files of Hadoop, Hive, Polars, pandas and shell tools give the clean model or name the cause."""

import pyarrow as pa
import pytest
from support.local_cluster import run_dsgd
from test_input_ambiguity import (
    CLEAN_LOG,
    CLEAN_PLAYS,
    ROWS,
    WINDOW,
    format_log,
    format_rows,
    get_error,
    train_digest,
    write_input,
)

SWAPPED_TABLE = pa.Table.from_pylist(ROWS).select(["item", "user", "plays"])

# The content and the cause.
REFUSED_INPUTS = {
    "key and value": (format_rows("{user},{item}\t{plays}"), "set --separator"),
    "Ctrl-A in a column between tabs": (
        format_rows("{user}\t{item}\t1\x012\x013\x014"),
        "set --separator",
    ),
    "Ctrl-A in a column between spaces": (
        format_rows("{user} {item} 1\x012\x013"),
        "set --separator",
    ),
    **{
        f"{name} below the header": (
            f"user,item\n{line}\n" + format_rows("{user},{item}"),
            "row 2: the row looks like a second header line",
        )
        for name, line in {"dashes": "----,----", "types": '"UInt64","UInt64"'}.items()
    },
    "counts of a time column": (
        "user,item,timestamp\n" + format_rows("{user},{item},{plays}"),
        "--value-column",
    ),
    "counts of a time column in Parquet": (
        SWAPPED_TABLE.rename_columns(["item", "user", "timestamp"]),
        "--value-column",
    ),
    "Spark's tuples": (format_rows("({user},{item})"), "enclosed in brackets"),
    "Spark's rows": (format_rows("[{user},{item}]"), "enclosed in brackets"),
    "uniq -c": (format_rows("{plays:7} {user},{item}"), "set --separator"),
    "Hive with times": (format_rows("{user}\x01{item}\x012026-12-02 10:00:00"), "is not a number"),
    "block of zeros in an unused column": (
        "user,item,device\n" + "1,2,phone\n" * 200_000 + "1,3,ph" + "\0" * 4096 + "ne\n",
        "NUL bytes",
    ),
    "numbered Parquet part": (
        {"a.parquet": SWAPPED_TABLE, "b.parquet": SWAPPED_TABLE.rename_columns(list("012"))},
        "different column layouts",
    ),
    "thousands separators": (
        "user,item,listens\n" + format_rows('{user},{item},"{plays},000"'),
        "--value-column",
    ),
    "thousands separators in Parquet": (
        SWAPPED_TABLE.set_column(2, "listens", [["1,470"] * len(ROWS)]),
        "--value-column",
    ),
}


@pytest.mark.parametrize(("content", "cause"), REFUSED_INPUTS.values(), ids=REFUSED_INPUTS)
def test_names_the_cause(tmp_path, content, cause):
    assert cause in get_error(write_input(tmp_path / "input", content))


@pytest.mark.parametrize(
    "content",
    [
        "user,item\n" * 2 + format_rows("{user},{item}"),
        "user,item,timestamp\n" + format_rows("{user},{item},179614800{plays}"),
        "user,item,timestamp\n" + format_rows("{user},{item},0"),
    ],
    ids=["repeated header", "Unix times", "missing times"],
)
def test_a_log_without_counts_needs_no_option(tmp_path, content):
    expected = train_digest(write_input(tmp_path / "clean", format_rows("{user},{item}")))
    assert train_digest(write_input(tmp_path / "input", content)) == expected


def test_hive_separates_fields_with_a_control_character(tmp_path):
    path = write_input(tmp_path / "input", format_rows("{user}\x01{item}\x01{plays}"))
    assert train_digest(path) == train_digest(write_input(tmp_path / "clean", CLEAN_PLAYS))


def test_a_parquet_file_without_a_footer_matters_only_before_until(tmp_path):
    table = SWAPPED_TABLE.append_column("day", [["2026-12-02"] * len(ROWS)])
    content = {"day=2026-12-02/a.parquet": table, "day=2026-12-03/a.parquet": "PAR1" + "\0" * 9999}
    path = write_input(tmp_path / "input", content)
    expected = train_digest(write_input(tmp_path / "clean", CLEAN_PLAYS))
    assert train_digest(path, "--time-column=day", "--until=2026-12-03") == expected
    assert "day=2026-12-03/a.parquet" in get_error(path, "--time-column=day", "--until=2026-12-04")


@pytest.mark.parametrize("suffix", ["", "12"])
def test_an_uptime_that_starts_with_a_date_matters_only_at_the_window(tmp_path, suffix):
    def write_log(date):
        return write_input(
            tmp_path / "input", format_log("{seconds}000") + f"1,2,3,{date}{suffix}\n"
        )

    expected = train_digest(write_input(tmp_path / "clean", CLEAN_LOG), *WINDOW)
    assert train_digest(write_log(2011_05_17), *WINDOW) == expected
    assert "--time-format" in get_error(write_log(2026_12_02), *WINDOW)


def test_a_missing_input_is_not_reported_as_an_outage(start_cluster, tmp_path):
    cluster = start_cluster(3, "--meta-nodes", 1)
    result = cluster.run(
        "submit", tmp_path / "missing", "--model=m", "--wait", expected_exit_code=1
    )
    assert "not found" in result.stderr and "no worker" not in result.stderr.splitlines()[-1]


def test_a_list_of_ids_in_utf_16_is_refused(tmp_path):
    run_dsgd("train", "synthetic:ratings=5000", "--rank=4", "--output", tmp_path / "model")
    (tmp_path / "ids.txt").write_text("1\n2\n", encoding="utf-16")
    query = ("recommend", tmp_path / "model", "--user=1", "--exclude-file", tmp_path / "ids.txt")
    assert "save it as UTF-8" in run_dsgd(*query, expected_exit_code=2).stderr
