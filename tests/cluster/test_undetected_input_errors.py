"""Inputs that are misread because a valid input could have the same content."""

import pytest
from support.local_cluster import run_dsgd

PAIRS = [f"{100 + index * 7 % 31},{1000 + index % 13}" for index in range(160)]
TIMES = [20788 if 100 <= index < 120 else 1796148000 + index for index in range(160)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="listed in the README's known issues")
@pytest.mark.parametrize(
    ("name", "lines", "options"),
    [
        ("part.csv", [f"{index},{pair}" for index, pair in enumerate(PAIRS)], []),
        ("part.csv", ["user_id,item_id,artist", *(f"{pair},2" for pair in PAIRS)], []),
        ("part.csv", [*(pair.replace(",", " ") for pair in PAIRS), "(160 rows)"], []),
        ("listens=3/part.csv", ["user_id,item_id", *PAIRS], []),
        (
            "part.csv",
            ["user_id,item_id,day", *map("{},{}".format, PAIRS, TIMES)],
            ["--time-column=day", "--since=2026-12-01"],
        ),
        (
            "part.csv",
            [
                "user_id,item_id,time",
                *(f"{pair},15123018{index // 4:02}" for index, pair in enumerate(PAIRS)),
            ],
            ["--time-column=time", "--since=2016-01-01"],
        ),
        (
            "part.csv",
            [
                "user_id,item_id,time",
                *(
                    f"{pair},{2122026000000 if index < 50 else 1796169600}"
                    for index, pair in enumerate(PAIRS)
                ),
            ],
            ["--time-column=time", "--since=2026-12-01", "--until=2026-12-09"],
        ),
    ],
    ids=[
        "pandas_index_without_header",
        "count_with_the_name_of_an_id",
        "trailer_with_two_words",
        "count_as_partition_key",
        "day_counts_among_unix_times",
        "two_digit_year",
        "unpadded_date_as_milliseconds",
    ],
)
def test_an_input_with_a_second_reading_is_refused(tmp_path, name, lines, options):
    path = tmp_path / "input" / name
    path.parent.mkdir(parents=True)
    path.write_text("\n".join(lines) + "\n")
    arguments = (tmp_path / "input", "--objective=plays", *options, "--output", tmp_path / "model")
    run_dsgd("train", *arguments, expected_exit_code=1)
