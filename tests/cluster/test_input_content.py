"""Each input gives the model of a clean file, or an error with the cause and the option to set."""

import datetime
import decimal
import functools
import gzip
import hashlib
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.local_cluster import run_dsgd, run_dsgd_json


class Case(NamedTuple):
    """With a `cause`, the input is refused, and gives the model of `expected` only with `remedy`.

    A content is text, bytes, a table for Parquet, or a dictionary of contents by relative path.
    """

    content: object
    expected: object = None
    options: str = ""
    cause: str = ""
    remedy: str = ""


START = datetime.datetime(2026, 12, 1, 18, tzinfo=datetime.UTC)
ROWS = [
    {
        "index": index,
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
PAIR, TRIPLE, SWAPPED = "{user},{item}", "{user},{item},{plays}", "{item},{user},{plays}"
WINDOW = "--time-column=day --since=2026-12-02 --until=2026-12-03"
BY_INDEX = "--user-column=0 --item-column=1"
AFTER_INDEX = "--user-column=1 --item-column=2"
NO_VALUE = "--value-column=none"


def format_csv(pattern, header="", rows=ROWS):
    return (header and header + "\n") + "".join(pattern.format(**row) + "\n" for row in rows)


def format_log(time_pattern, rows=ROWS):
    return format_csv(f"{TRIPLE},{time_pattern}", "user_id,item_id,plays,day", rows)


def create_table(**patterns):
    """Return a table with the field of ROWS that each pattern names, or else the formatted text."""
    return pa.table(
        {
            name: [row[pattern] if pattern in row else pattern.format(**row) for row in ROWS]
            for name, pattern in patterns.items()
        }
    )


def create_id_case(rows, header="user,track", fields="", **case):
    """Return a case whose ids must be the strings in `rows`, as a Parquet file has them."""
    text = (header and header + "\n") + "".join(f"{user},{item}{fields}\n" for user, item in rows)
    columns = [[id_text.strip('"') for id_text in ids] for ids in zip(*rows, strict=True)]
    return Case(text, pa.table(columns, ["user", "item"]), **case)


PAIRS = format_csv(PAIR, "user_id,item_id")
PLAYS = format_csv(TRIPLE, "user_id,item_id,plays")
TEXT_PAIRS = format_csv("u{user},i{item}", "user_id,item_id")
LOG, UNIX_LOG = format_log("{time:%F}"), format_log("{seconds}")
TABLE = create_table(user="user", item="item", plays="plays")
WORDS = [("ann", "abba"), ("bob", "queen"), ("cid", "abba"), ("ann", "muse")] * 12
NUMBERS = [(str(row["user"]), str(row["item"])) for row in ROWS]

SEPARATOR_CASES = {
    **{
        f"separator {separator!r}": Case(format_csv(TRIPLE.replace(",", separator)), PLAYS)
        for separator in (",", "\t", ";", "|", "::", " ", "\x01", ", ", " | ", " :: ")
    },
    "custom separator": Case(
        format_csv(TRIPLE.replace(",", "~")), PLAYS, "", "no separator", "--separator=~"
    ),
    "escaped tab": Case(format_csv(TRIPLE.replace(",", "\t")), PLAYS, r"--separator=\t"),
    "aligned with spaces": Case(format_csv("{user:6}{item:6}{plays:4}"), PLAYS),
    "padded": Case(format_csv("{user:<5}\t{item:<6}\t{plays}", "user \titem\trating"), PLAYS),
    **{
        f"decimal commas between {separator!r}": Case(
            format_csv(TRIPLE.replace(",", separator) + ",5"), format_csv(TRIPLE + ".5")
        )
        for separator in ";|\t"
    },
    "bars in ids between tabs": Case(
        format_csv("auth0|{user}\t{item}"), format_csv("auth0|" + PAIR, "user,item")
    ),
    **{
        f"ids that start with {prefix}": Case(
            format_csv(prefix + PAIR),
            format_csv(prefix + PAIR, "user,item"),
            cause="ambiguous whether the separator is",
            remedy="--separator=,",
        )
        for prefix in ("auth0|", "oauth2|site|", "tenant::", "eu;")
    },
    **{
        name: Case(format_csv(pattern), cause="set --separator")
        for name, pattern in {
            "key and value of Hadoop": "{user},{item}\t{plays}",
            "Ctrl-A in a column between tabs": "{user}\t{item}\t1\x012\x013\x014",
            "Ctrl-A in a column between spaces": "{user} {item} 1\x012\x013",
            "uniq -c before a comma": "{plays:7} {user},{item}",
            "tuples": "({user},{item})",
            "lists": "[{user},{item}]",
        }.items()
    },
    "Hive with times": Case(
        format_csv("{user}\x01{item}\x012026-12-02 10:00:00"), cause="is not a number"
    ),
    "stray quotes": Case(
        'a\t1\tDawn\na\t2\t"Intro\nb\t1\tDawn\nb\t3\tDub 7"\n',
        "user,item\na,1\na,2\nb,1\nb,3\n",
        f"{BY_INDEX} {NO_VALUE} --max-skipped-rows=9",
        "row 2: a quote opened in this row spans 3 lines",
        "--quoting=none",
    ),
    "leading quote": Case(
        'u1\t"lucky" lane\t4\nu1\tharbour\t2\n',
        'u1,"""lucky"" lane",4\nu1,harbour,2\n',
        cause="row 1: text follows a closing quote",
        remedy="--quoting=none",
    ),
    "backslash escapes": Case(
        'user,item\n1,"Take \\"5\\", live"\n2,AC\\DC\n2,"C:\\\\"\n',
        'user,item\n1,"Take ""5"", live"\n2,AC\\DC\n2,C:\\\n',
        cause="escaped with a backslash",
        remedy="--quoting=backslash",
    ),
    "Matrix Market": Case("%%MatrixMarket matrix\n1 2 3\n", cause="is Matrix Market"),
    "JSON Lines": Case(format_csv('{{"user": {user}, "item": {item}}}'), cause="is JSON"),
    "NUL bytes in an unused column": Case(
        "user,item,device\n" + "1,2,phone\n" * 20_000 + "1,3,ph\0\0ne\n", cause="NUL bytes"
    ),
}

HEADER_CASES = {
    "title and semicolons": Case(
        "Plays of December\n\n" + format_csv("{user};{item};{plays}", "User_ID;Item_ID;Plays"),
        PLAYS,
    ),
    "title with a date": Case(
        "Exported Jan 9, 2027\n" + format_csv("{item},{user}", "item_id,user_id"),
        PAIRS,
        cause="data or a title",
        remedy="--header",
    ),
    "padded title with a number": Case(
        "Rows,160,\n" + format_csv(SWAPPED, "item,user,plays"), PLAYS
    ),
    "title above a declared header": Case("Plays\n" + PLAYS, PLAYS, "--header=True"),
    "title that fits the columns": Case(
        "Exported Jan 9, 2027\n" + TEXT_PAIRS, TEXT_PAIRS, "", "is data or a title", "--header"
    ),
    "title without a header": Case("Exported Jan 9, 2027\n" + format_csv(PAIR), cause="is a title"),
    "year as a name": Case(format_csv(SWAPPED + ",9", "item_id,user_id,plays,2026"), PLAYS),
    "unknown names above values": Case(
        format_csv(TRIPLE, "who,what,n"), PLAYS, BY_INDEX + " --value-column=2"
    ),
    **{
        f"header {header}": Case(
            format_csv(pattern, header), format_csv(pattern), options, "is a header", "--header"
        )
        for header, pattern, options in [
            ("0,1,2", TRIPLE, ""),
            ("_c0,_c1", "u{user},i{item}", BY_INDEX),
            ("who,what", PAIR, BY_INDEX),
        ]
    },
    "unknown names beside a number": Case(format_csv(TRIPLE, "who,what,0"), cause="is a header"),
    "first row of unique words": create_id_case(
        [("eve", "yes"), *WORDS], "", cause="is a header", remedy="--no-header"
    ),
    "first row of recurring words": create_id_case(WORDS, ""),
    "known names as data": create_id_case(
        [("listener", "song"), *WORDS], "", options="--no-header"
    ),
    "declared header of another width": Case(
        "a,b\n" + format_csv(TRIPLE), options="--header", cause="row 1: --header is set"
    ),
    **{
        f"{line} below the header": Case(
            format_csv(PAIR, f"user,item\n{line}"),
            cause="row 2: the row looks like a second header",
        )
        for line in ("----,----", '"UInt64","UInt64"')
    },
    "doubled header": Case("user_id,item_id\n" + PAIRS, PAIRS),
    "repeated header in another case": Case(
        format_csv(PAIR, "user_id,item_id", FIRST) + format_csv(PAIR, "User ID,Item ID", SECOND),
        PAIRS,
    ),
    "names as values of other columns": Case(
        format_csv(PAIR + ",user,track", "user,track,actor,target"), PAIRS
    ),
    **{
        f"ids {row} beside {fields}": create_id_case([*WORDS, row], "user,track" + names, fields)
        for row, names, fields in [
            (("Listener", "Song"), ",time", ",2026-12-01"),
            (("_User_", "Track"), ",time", ",2026-12-01"),
            (("dan", "abba"), ",actor,kind", ",user,track"),
        ]
    },
    "header sorted to the end": Case(
        format_csv("{item},{user}") + "item_id,user_id\n", cause="follows rows without one"
    ),
    **{
        f"header {second} after {first}": Case(
            format_csv(pattern, first) + format_csv(pattern, second),
            options="--max-skipped-rows=999",
            cause="row 162: the header",
        )
        for first, second, pattern in [
            ("user,item,plays,seconds", "user,item,seconds,plays", TRIPLE + ",200"),
            ("user,item,device", "device,user,item", PAIR + ",tv"),
            ("user_id,item_id", "user_id,artist_id", PAIR),
            ("user,item,2026_tag", "item,user,2027_tag", "ann,abba,z"),
        ]
    },
}

PART_CASES = {
    "first part with only a header": Case(
        {"part-0.csv": format_log("", []), "part-1.csv": format_log("{time:%Y%m%d}")}, LOG, WINDOW
    ),
    "header in a file of its own": Case(
        {"header.csv": format_log("", []), "part-1.csv": format_csv(TRIPLE + ",{days}")},
        LOG,
        WINDOW,
    ),
    **{
        f"header only in {first}": Case(
            {
                first: format_csv(SWAPPED, "movieId,userId,rating", SECOND),
                second: format_csv(SWAPPED, rows=FIRST),
            },
            PLAYS,
        )
        for first, second in [("xaa", "xab"), ("xab", "xaa")]
    },
    "parts with another column order": Case(
        {
            "a": format_csv(TRIPLE, "user_id,item_id,value", FIRST),
            "b": format_csv("{plays};{item};{user}", "Value;Item ID;User ID", SECOND),
        },
        PLAYS,
    ),
    "later part starts with a text id": Case(
        {"a": format_csv(PAIR, rows=FIRST), "b": format_csv(PAIR, "guest,1000", SECOND)},
        format_csv(PAIR, "user,item\nguest,1000"),
    ),
    "unknown names in a later part": Case(
        {"a": PLAYS, "b": format_csv(SWAPPED, "what,who,0")}, cause="b, row 1: "
    ),
    "parts with other columns": Case(
        {"a": format_csv(PAIR, "user,song"), "b": format_csv(PAIR, "user,artist")},
        cause="different column layouts",
    ),
    "numbered Parquet part": Case(
        {"a.parquet": TABLE.select([1, 0, 2]), "b.parquet": TABLE.rename_columns(list("012"))},
        cause="different column layouts",
    ),
    **{
        f"no header after another order and {count} empty parts": Case(
            {
                "a": PLAYS,
                "b": format_csv(SWAPPED, "item_id,user_id,plays"),
                "d": format_csv(SWAPPED),
            }
            | {f"c{index}.csv.gz": gzip.compress(b"") for index in range(count)},
            cause="d: the file has no header",
        )
        for count in (0, 30)
    },
    "other column order before the window": Case(
        {
            "day=2026-12-01/a": format_csv(SWAPPED, "item,user,plays"),
            "day=2026-12-02/a": format_csv(SWAPPED),
        },
        options=WINDOW,
        cause="different column layouts",
    ),
    "damaged file and equal header before the window": Case(
        {
            "day=2026-12-01/a": "\0",
            "day=2026-12-01/b": PLAYS,
            "day=2026-12-02/a": format_csv(TRIPLE),
        },
        {"day=2026-12-02/a": PLAYS},
        WINDOW,
    ),
}

ROLE_CASES = {
    **{
        f"columns {header}": Case(format_csv(pattern, header), expected)
        for header, pattern, expected in [
            ("user_id,item_id,rating,helpful_votes", TRIPLE + ",{index}", PLAYS),
            ("user_id,item_id,weight,timestamp,country", TRIPLE + ",{seconds},BR", PLAYS),
            ("user_id,item_id,artist,username", PAIR + ",Band,ann", PAIRS),
            ("listener,track,played_at,country", PAIR + ",{time:%F %T},BR", PAIRS),
            ("listener,track,played_at", PAIR + ",{seconds}", PAIRS),
            ("user,item,timestamp,hour", PAIR + ",0,1", PAIRS),
            (",user,item", "{index}," + PAIR, PAIRS),
            ("user_id:token,item_id:token,rating:float,timestamp:float", TRIPLE + ",9", PLAYS),
        ]
    },
    **{
        f"columns {header}": Case(format_csv(pattern, header), PLAYS, "", cause, remedy)
        for header, pattern, cause, remedy in [
            ("user,item,rating,value", TRIPLE + ",7", "both", "--value-column=rating"),
            ("user,item,overall,weight", TRIPLE + ",7", "both", "--value-column=overall"),
            ("user,sku,plays,product", TRIPLE + ",7", "both", "--item-column=sku"),
            ("account,item,plays,uid", TRIPLE + ",7", "both", "--user-column=account"),
            ("user,track_id,plays,item_id", TRIPLE + ",7", "both", "--item-column=track_id"),
            ("user,track_name,plays,artist", TRIPLE + ",Band", "both", "--item-column=track_name"),
            ("user,clip,plays,event", TRIPLE + ",view", "for the item", "--item-column=clip"),
            ("user_id,item_id,artist", TRIPLE, "both", "--item-column=1 --value-column=2"),
            ("user_id,item_id,username", TRIPLE, "both", "--user-column=0 --value-column=2"),
            ("user,item,listens", TRIPLE, '"listens" holds play counts', "--value-column=listens"),
            ("user,item,timestamp", TRIPLE, "holds play counts", "--value-column=timestamp"),
            ("item_id,user_id,0", SWAPPED, '"0" holds play counts', "--value-column=2"),
        ]
    },
    "unnamed count column": Case(
        format_csv(TRIPLE, ",,plays\n,,sum\nuser,item,"), cause="holds play counts"
    ),
    "thousands separators": Case(
        format_csv(PAIR + ',"{plays},000"', "user,item,listens"), cause="holds play counts"
    ),
    "number that is a name and an index": Case(
        format_csv(TRIPLE, "user_id,item_id,0"), options="--user-column=0", cause="more than one"
    ),
    **{
        f"Parquet column {name} of {pattern}": Case(
            create_table(user="user", item="item", **{name: pattern}),
            PAIRS,
            cause="holds play counts" if may_be_count else "",
            remedy=NO_VALUE if may_be_count else "",
        )
        for name, pattern, may_be_count in [
            ("timestamp", "plays", True),
            ("listens", "{plays}", True),
            ("listens", "1,470", True),
            ("played_at", "time", False),
            ("played_at", "seconds", False),
            ("app_version", "8.9", False),
            ("zip", "10115", False),
            ("hour", "07", False),
        ]
    },
    **{
        f"partition {key}": Case({f"{key}/a": PAIRS}, PAIRS)
        for key in (
            "product=music",
            "customer=acme",
            "country=BR",
            "dt=20261201",
            "year=2026/day=1",
        )
    },
    "count as a partition key": Case(
        {"listens=3/a": PAIRS}, PAIRS, "", 'the partition key "listens" holds play counts', NO_VALUE
    ),
    **{
        f"partition {key} beside {header}": Case(
            {f"{key}/a": format_csv(pattern, header)}, cause="partition key"
        )
        for key, header, pattern in [
            ("track=7", "user_id,artist_id", PAIR),
            ("item_id=a", "user_id,artist_id", PAIR),
            ("rating=3", "user,item,weight", TRIPLE),
            ("plays=3", "user,item", PAIR),
        ]
    },
    **{
        f"{pattern} in the position of the count": Case(
            format_csv(f"{PAIR},{pattern}"), PAIRS, "", "column 2 looks like times", NO_VALUE
        )
        for pattern in ("{seconds}", "{time:%Y%m%d}", "{time:%Y%m}", "{days}")
    },
    "times in the position of the count in a later part": Case(
        {"a": format_csv(TRIPLE, rows=FIRST), "b": format_csv(PAIR + ",{seconds}", rows=SECOND)},
        PAIRS,
        cause="b: column 2 looks like times",
        remedy=NO_VALUE,
    ),
    **{
        name: Case(content, PAIRS, "", "may be a row index", f"{AFTER_INDEX} {NO_VALUE}")
        for name, content in {
            "row index": format_csv("{index}," + PAIR),
            "row index of sorted rows": format_csv("{index}," + PAIR, rows=ROWS[::-1]),
            "row index in each part": {
                name: format_csv(
                    "{index}," + PAIR,
                    rows=[row | {"index": index} for index, row in enumerate(rows)],
                )
                for name, rows in {"a": FIRST, "b": SECOND}.items()
            },
        }.items()
    },
    "one row for each user": Case(
        format_csv("{index},{item}", rows=ROWS[::-1]),
        format_csv("{index},{item}", "user,item"),
        cause="no user repeats in its 160 rows",
        remedy="--user-column=0",
    ),
    "uniq -c": Case(format_csv("{plays:7} {user} {item}"), PLAYS, "", "uniq -c", AFTER_INDEX),
}

ID_CASES = {
    "float ids in one part": Case(
        {
            "a": format_csv(PAIR, "user,item", FIRST),
            "b": format_csv("{user}.0,{item}.0", "user,item", SECOND),
        },
        PAIRS,
    ),
    **{
        f"ids of type {ids.type}": Case(TABLE.set_column(0, "user", ids), PLAYS)
        for ids in (
            pa.array([decimal.Decimal(row["user"]) for row in ROWS], pa.decimal128(9, 2)),
            pa.array([row["user"] for row in ROWS], pa.float32()),
        )
    },
    "rounded float32 ids": Case(
        TABLE.set_column(0, "user", pa.array([2.0**24] * len(ROWS), pa.float32())),
        cause="a float32 column rounds different ids from 2^24 on",
    ),
    "control characters after binary ids that are text": Case(
        pa.table({"user": [b"ann"] * 300 + [b"\0\1"] * 900, "item": [7] * 1200}),
        cause="row 301: the user id is binary",
    ),
    "ISBNs without a header": create_id_case([("100", "12345678X"), *NUMBERS], ""),
    "ISBNs at the end": create_id_case([*NUMBERS, ("100", "1234X"), ("100", "1235X")]),
    **{
        f"id {text} beside {rows[0][0]}": create_id_case([*rows, (text, "1"), *rows])
        for text, rows in [
            ("1e10", NUMBERS),
            ('"1e+05"', NUMBERS),
            ('"NA"', NUMBERS),
            ("1e+05", WORDS),
            ("2.0", WORDS),
        ]
    },
    **{
        f"id {text} beside {rows[0][0]}": create_id_case(
            [*rows, (text, "1"), *rows], cause=f"user id {text} is {kind}", remedy="--literal-ids"
        )
        for text, rows, kind in [
            ("1e+05", NUMBERS, "a float"),
            ("3.9694818546794086e+18", NUMBERS, "a float"),
            ("-9007199254740994.000000", NUMBERS, "a float"),
            ("NA", NUMBERS, "a null marker"),
            ("\\N", WORDS, "a null marker"),
            ("NULL", WORDS, "a null marker"),
        ]
    },
    "skipped null markers": Case(
        format_csv("nan,{item}", "user,item") + format_csv("{user}.0,{item}"),
        PAIRS,
        cause="is a null marker",
        remedy="--max-skipped-rows=160",
    ),
    "float ids before text ids": create_id_case(
        [("1.0", "2"), *NUMBERS, *WORDS], cause="such as 13.0 and text", remedy="--literal-ids"
    ),
    "only text id in the last row": create_id_case(
        [*NUMBERS, ("100", "1234X")], cause="the only item id that is text", remedy="--literal-ids"
    ),
    **{
        name: Case(content, cause="the last row has the only user id that is text")
        for name, content in {
            "total": PLAYS + "Total,all,480\n\n",
            "total in each part": dict.fromkeys("ab", PLAYS + '"Total","all",480\n'),
            "row count between spaces": format_csv("{user} {item}") + "(160 rows)\n",
        }.items()
    },
}


def format_times(times):
    return "".join(f"1,2,3,{time}\n" for time in times)


TIME_CASES = {
    **{
        f"times as {pattern}": Case(format_log(pattern), LOG, WINDOW)
        for pattern in ("{seconds:013}", "{time:%Y%m%d%H%M}", "{time:%Y%m%d}235959999")
    },
    **{
        f"times as {pattern}": Case(
            format_log(f"{{time:{pattern}}}"),
            LOG,
            WINDOW,
            "--time-format",
            f"--time-format={pattern}",
        )
        for pattern in (
            "%y%m%d",
            "%y%m%d%H%M",
            "%y%m%d%H%M%S",
            "%d%m%Y",
            "%d%m%Y%H%M%S",
            "%d.%m.%Y",
        )
    },
    "Unix times that all fit two-digit years": Case(
        format_log("15123018{plays:02}"), options=WINDOW, cause="s or --time-format %y%m%d%H%M"
    ),
    "partition keys that all fit two-digit years": Case(
        {"day=1512301800/a": PLAYS}, options=WINDOW, cause="s or --time-format %y%m%d%H%M"
    ),
    "Unix times after those that fit two-digit years": Case(
        format_log("1512301800") + UNIX_LOG, LOG, WINDOW
    ),
    "Unix times after a part that fits two-digit years": Case(
        {"a": format_log("1512301800", ROWS * 2), "b": UNIX_LOG}, LOG, WINDOW
    ),
    "calendar digits beside Parquet timestamps": Case(
        {
            "a.parquet": create_table(user="user", item="item", day="time"),
            "b.parquet": create_table(user="user", item="item", day="{time:%Y%m%d}"),
        },
        format_csv(PAIR + ",{time:%F}", "user,item,day", ROWS * 2),
        WINDOW,
    ),
    **{
        f"{name} beside text": Case(
            {"a": format_log("{time:%F}", FIRST), "b": format_log(pattern, SECOND)},
            LOG,
            WINDOW,
            "but others are text",
            f"--time-format={name}",
        )
        for name, pattern in {"s": "{seconds}", "%Y%m%d": "{time:%Y%m%d}"}.items()
    },
    **{
        f"{name} {position} Unix times": Case(content, options=WINDOW, cause="--time-format")
        for name, times in {
            "one day count": [20_789],
            "calendar digits": [2026_12_02],
            "milliseconds": [1_796_234_400_000],
            "an unpadded date": [2_12_2026_00_00_00],
            "an unpadded date that fits milliseconds": [1_12_2026_00_00_00],
            "hours": [20_789 * 24],
            ".NET ticks": [(20_789 * 86_400 + 62_135_596_800) * 10**7],
        }.items()
        for position, content in {
            "among": UNIX_LOG + format_times(times) + UNIX_LOG,
            "in a part beside": {"a": UNIX_LOG, "b": format_log("", []) + format_times(times)},
        }.items()
    },
    "day counts in a Parquet part": Case(
        {
            "a.parquet": create_table(user="user", item="item", day="seconds"),
            "b.parquet": create_table(user="user", item="item", day="days"),
        },
        options=WINDOW,
        cause="have several formats",
    ),
    "Unix times of 2034 and 2049": Case(
        UNIX_LOG + format_times([2027_99_00_00, 2_500_000_000]), LOG, WINDOW
    ),
    "Unix time of 2034 that is also an hour": Case(
        UNIX_LOG + format_times([2027_01_31_18]), LOG, WINDOW, "several formats", "--time-format=s"
    ),
    "wrong clocks": Case(
        UNIX_LOG + format_times([0, 77, 20_789, 253_402_300_799]),
        LOG,
        WINDOW,
        'the time "0" is no Unix time from 1991 to 2049',
        "--time-format=s",
    ),
    "skipped wrong clocks": Case(
        UNIX_LOG + format_times([0, 77]), LOG, WINDOW + " --max-skipped-rows=2"
    ),
    "empty time": Case(LOG + "1,2,3,\n", options=WINDOW, cause="row 162: the time is empty"),
}


def create_id_table(convert_id, id_type, rows=ROWS):
    users = pa.array([convert_id(row["user"]) for row in rows], id_type)
    return pa.table({"user": users, "item": [row["item"] for row in rows]})


def compute_hash(number):
    return hashlib.md5(bytes([number])).digest()


def create_hash_table(id_type):
    is_signed = id_type == pa.int64()
    return create_id_table(
        lambda user: int.from_bytes(compute_hash(user)[:8], signed=is_signed), id_type, ROWS * 5
    ).sort_by("user")


BINARY_IDS = create_id_table(compute_hash, pa.binary(16))
LATE_COUNTS = [None] * 100 + [row["plays"] for row in SECOND]
EMPTY_COLUMN = format_csv(PAIR + ",", "user_id,item_id,listens", FIRST)

# The verdict must not depend on which file or rows are sampled.
SAMPLE_CASES = {
    **{
        f"binary ids beside {name}": Case({"a": BINARY_IDS, "b": table}, cause="with one type")
        for name, table in [
            ("UUIDs", create_id_table(compute_hash, pa.uuid(), ROWS[:9])),
            ("text", create_id_table(lambda user: b"id-%d" % user, pa.binary(), ROWS[:9])),
        ]
    },
    "binary ids beside their digits": Case(
        {"a": BINARY_IDS, "b": create_id_table(lambda user: compute_hash(user).hex(), pa.string())},
        {"a": BINARY_IDS, "b": BINARY_IDS},
    ),
    "signed and unsigned hashes": Case(
        {"a": create_hash_table(pa.int64()), "b": create_hash_table(pa.uint64())},
        cause="one hash would be two ids",
    ),
    "signed and unsigned hashes beside text": Case(
        {
            "a": f"user_id,item_id\n{-(2**63)},1\n",
            "b": "user_id,item_id\n" + "guest,1\n" * 20 + f"{2**63},1\n",
        },
        cause="one hash would be two ids",
    ),
    **{
        f"numbers after {text}": Case(
            {
                "a": format_csv(f"{PAIR},{text}", "user_id,item_id,listens", FIRST),
                "b": format_csv(TRIPLE, rows=SECOND),
            },
            PAIRS,
            **refusal,
        )
        for text, refusal in [("web", {}), ("n/a", {"cause": "listens", "remedy": NO_VALUE})]
    },
    "counts that start late": Case(
        EMPTY_COLUMN + format_csv(TRIPLE, rows=SECOND), PAIRS, cause="listens", remedy=NO_VALUE
    ),
    "counts that start late in Parquet": Case(
        create_table(user="user", item="item").append_column("listens", [LATE_COUNTS]),
        PAIRS,
        cause="listens",
        remedy=NO_VALUE,
    ),
    "counts in a later part without a header": Case(
        {"a": EMPTY_COLUMN, "b": format_csv(TRIPLE, rows=SECOND)},
        PAIRS,
        cause="listens",
        remedy=NO_VALUE,
    ),
    "one number among text that starts late": Case(
        {
            "a": EMPTY_COLUMN + format_csv(PAIR + ",100", rows=SECOND[:1]),
            "b": format_csv(PAIR + ",web", "user_id,item_id,listens", SECOND[1:]),
        },
        PAIRS,
    ),
    "binary ids after a printable one": Case(
        pa.table({"user": [b"ab"] * 300 + [b"\0\1", b"\0\2"], "item": range(302)}),
        pa.table({"user": ["6162"] * 300 + ["0001", "0002"], "item": range(302)}),
    ),
    "text that starts late": Case(EMPTY_COLUMN + format_csv(PAIR + ",web", rows=SECOND), PAIRS),
    "text ids above a header": Case(
        "guest-1,1000,2\n" + PLAYS, PLAYS, cause="data or a title", remedy="--header"
    ),
    **{
        f"Ctrl-Z {position}": Case(content, TEXT_PAIRS)
        for position, content in {
            "after the last id": TEXT_PAIRS.rstrip() + "\x1a",
            "after the last line": TEXT_PAIRS + "\x1a",
            "after a quote": format_csv('u{user},"i{item}"', "user_id,item_id").rstrip() + "\x1a",
        }.items()
    },
    "no-break space after an id": Case(
        TEXT_PAIRS + "u100\u00a0,i1000\n",
        TEXT_PAIRS + '"u100\u00a0",i1000\n',
        cause="no-break space",
        remedy="--literal-ids",
    ),
}

CASES = SEPARATOR_CASES | HEADER_CASES | PART_CASES | ROLE_CASES | ID_CASES | TIME_CASES
CASES |= SAMPLE_CASES


def write_input(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    if isinstance(content, dict):
        for name, part in content.items():
            write_input(path / name, part)
    elif isinstance(content, pa.Table):
        pq.write_table(content, path)
    else:
        path.write_bytes(content.encode() if isinstance(content, str) else content)
    return path


def create_command(path, options):
    output = f"--output={path.parent / 'model'}"
    return ["train", path, output, "--objective=plays", "--rank=4", "--epochs=1", *options.split()]


@pytest.fixture(scope="module")
def train_clean_input(tmp_path_factory):
    def train(content, options):
        path = write_input(tmp_path_factory.mktemp("clean") / "input", content)
        return run_dsgd_json(*create_command(path, options))["digest"]

    train_text = functools.cache(train)
    return lambda content, options: (train_text if isinstance(content, str) else train)(
        content, options
    )


@pytest.mark.parametrize("case", CASES.values(), ids=CASES)
def test_input_has_one_reading(tmp_path, train_clean_input, case):
    path = write_input(tmp_path / "input", case.content)
    if case.cause:
        error = run_dsgd(*create_command(path, case.options), expected_exit_code=1).stderr
        assert case.cause in error and case.remedy.partition("=")[0] in error
        if not case.remedy:
            return
    status = run_dsgd_json(*create_command(path, f"{case.options} {case.remedy}"))
    window = WINDOW if WINDOW in case.options else ""
    assert status["digest"] == train_clean_input(case.expected, window)
