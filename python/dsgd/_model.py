"""Queries on a model directory or on a committed version."""

import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Literal, Unpack, cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from dsgd._command import UsageError, run_command
from dsgd._ids import format_id, format_ids
from dsgd._inputs import Ratings, StagedInputs, format_location
from dsgd._types import ColumnOptions, Id, InputOptions, Location, RankedItems, SplitOptions

# This many ids of 1,024 bytes fit into the 2 GiB of an Arrow string array.
MAX_CHUNK_ID_COUNT = 2**21 - 1


class QueryOptions(ColumnOptions, total=False):
    """How to read `exclude_rated`, and a file that takes the place of `exclude`."""

    exclude_file: Location


class TableOptions(QueryOptions, total=False):
    """How to read `exclude_rated`, the groups of users and items, and the number of threads."""

    user_groups: Ratings
    group_items: Ratings
    threads: int


def widen_type(data_type: Any) -> Any:
    """Return the equivalent of an Arrow type that has 64-bit offsets."""
    if pa.types.is_list(data_type):
        return pa.large_list(widen_type(data_type.value_type))
    return pa.large_string() if pa.types.is_string(data_type) else data_type


def read_table(directory: Path, ids: list[str] | None) -> pa.Table:
    """Return the rows of a ranking table in the order of `ids`, or else in ascending id order."""
    table = pq.read_table(directory)
    if ids is None:
        rows = pc.sort_indices(table["id"])
    else:
        table_ids = table["id"].cast(pa.large_string()).combine_chunks()
        rows = pc.index_in(pa.array(ids, pa.large_string()), table_ids).drop_null()
    # take() concatenates a column's chunks, so it needs types with 64-bit offsets.
    schema = table.schema
    table = table.cast(pa.schema(field.with_type(widen_type(field.type)) for field in schema))
    table = table.combine_chunks()
    max_item_count = pc.max(pc.list_value_length(table["items"])).as_py() or 1
    chunk_row_count = max(1, MAX_CHUNK_ID_COUNT // max_item_count)
    chunks = [
        table.take(rows[start : start + chunk_row_count]).cast(schema)
        for start in range(0, len(rows), chunk_row_count)
    ]
    return pa.concat_tables(chunks) if chunks else schema.empty_table()


def add_exclusions(
    staged: StagedInputs, exclude: Iterable[Id], options: Mapping[str, object]
) -> dict[str, object]:
    """Return `options` with an `exclude_file` that lists `exclude`, unless they have one."""
    ids = format_ids(exclude)
    if options.get("exclude_file") is None:
        return {**options, **staged.add_list("exclude", ids)}
    if ids:
        raise UsageError("exclude and exclude_file are both set; pass only one of them")
    return dict(options)


class Model:
    """The model in a directory or, with `cluster_options`, NAME or NAME@VERSION on a cluster.

    Each query scans the model once. For many users or items, ask for a table.
    `allow_unverified` accepts a directory without checksums. Queries apply `refresh`, an output of
    write_refresh.
    """

    def __init__(
        self,
        location: Location,
        cluster_options: Mapping[str, object] | None = None,
        *,
        allow_unverified: bool = False,
        refresh: Location | None = None,
    ) -> None:
        self._location = format_location(location) if cluster_options is None else str(location)
        self._options = {**(cluster_options or {}), "allow_unverified": allow_unverified}
        self._refresh = None if refresh is None else format_location(refresh)

    def recommend(
        self,
        user: Id,
        top_k: int = 10,
        exclude: Iterable[Id] = (),
        *,
        exclude_rated: Ratings | None = None,
        user_groups: Ratings | None = None,
        group_items: Ratings | None = None,
        group: str | None = None,
        **options: Unpack[QueryOptions],
    ) -> RankedItems:
        """Return the best items for one `user`, without that user's items in `exclude_rated`.

        `group_items` limits them to the items of `group`, or of the user's group in `user_groups`.
        """
        if not isinstance(user, str | bytes) and np.ndim(user) > 0:
            raise TypeError("recommend takes one id; for several, call recommend_for_users")
        with StagedInputs() as staged:
            return self._rank_items(
                "recommend",
                top_k,
                exclude,
                user=format_id(user),
                exclude_rated=staged.add_optional_input(exclude_rated),
                user_groups=staged.add_optional_input(user_groups),
                group_items=staged.add_optional_input(group_items),
                group=group,
                **options,
            )

    def recommend_for_new_user(
        self,
        values: Mapping[Id, float],
        top_k: int = 10,
        exclude: Iterable[Id] = (),
        *,
        group_items: Ratings | None = None,
        group: str | None = None,
    ) -> RankedItems:
        """Fold in a user from the ratings or plays in `values`, by item, and rank other items."""
        # The exponent keeps a pair from spelling another id, such as "track?id=7".
        pairs = [f"{format_id(item)}={float(value):.17e}" for item, value in values.items()]
        with StagedInputs() as staged:
            options = staged.add_list("fold_in", pairs)
            options |= {"group_items": staged.add_optional_input(group_items), "group": group}
            return self._rank_items("recommend", top_k, exclude, **options)

    def find_similar_items(
        self, item: Id, top_k: int = 10, exclude: Iterable[Id] = ()
    ) -> RankedItems:
        """Return the items whose features have the highest cosine with those of `item`."""
        return self._rank_items("similar", top_k, exclude, item=format_id(item))

    def recommend_for_users(
        self,
        users: Iterable[Id] | None = None,
        top_k: int = 10,
        exclude: Iterable[Id] = (),
        *,
        exclude_rated: Ratings | None = None,
        **options: Unpack[TableOptions],
    ) -> pa.Table:
        """Return `id`, `items`, `scores` and `fallback` for each of `users` that the model has.

        Rows are in the order of `users`. The default is every user, in ascending id order.
        """
        return self._compute_table("user", users, top_k, exclude, exclude_rated, options)

    def find_similar_items_for_items(
        self,
        items: Iterable[Id] | None = None,
        top_k: int = 10,
        exclude: Iterable[Id] = (),
        *,
        threads: int | None = None,
    ) -> pa.Table:
        """Return the nearest other items of each of `items`, as recommend_for_users does."""
        return self._compute_table("item", items, top_k, exclude, None, {"threads": threads})

    def write_recommendations(
        self,
        output: Location,
        top_k: int = 10,
        exclude: Iterable[Id] = (),
        *,
        exclude_rated: Ratings | None = None,
        overwrite: bool = False,
        **options: Unpack[TableOptions],
    ) -> dict[str, Any]:
        """Write the table of every user to a directory or s3://, without holding it in memory."""
        table_options = {**options, "overwrite": overwrite}
        return self._write_table("user", None, output, top_k, exclude, exclude_rated, table_options)

    def write_similar_items(
        self,
        output: Location,
        top_k: int = 10,
        exclude: Iterable[Id] = (),
        *,
        overwrite: bool = False,
        threads: int | None = None,
    ) -> dict[str, Any]:
        """Write the table of every item to a directory or s3://, without holding it in memory."""
        options = {"threads": threads, "overwrite": overwrite}
        return self._write_table("item", None, output, top_k, exclude, None, options)

    def evaluate(
        self,
        train: Ratings | None,
        test: Ratings,
        top_k: Iterable[int] = (10, 20),
        sample_users: int | None = None,
        *,
        with_ratings: Ratings | None = None,
        user_groups: Ratings | None = None,
        **options: Unpack[SplitOptions],
    ) -> dict[str, Any]:
        """Return RMSE, recall@k and NDCG@k on `test`, and the popularity baseline's metrics.

        With `train=None`, a ratings model returns only its RMSE, unless `validation_after`
        divides `test` into training and test rows.
        """
        with StagedInputs() as staged:
            metrics: dict[str, Any] = self._run_query(
                "evaluate",
                train=staged.add_optional_input(train),
                test=staged.add_input(test),
                with_ratings=staged.add_optional_input(with_ratings),
                user_groups=staged.add_optional_input(user_groups),
                top_k=list(top_k),
                sample_users=sample_users,
                **options,
            )
        return metrics

    def write_refresh(
        self,
        events: Ratings,
        output: Location,
        *,
        with_ratings: Ratings | None = None,
        exclude_user_file: Location | None = None,
        event_weight: float | None = None,
        overwrite: bool = False,
        threads: int | None = None,
        **options: Unpack[InputOptions],
    ) -> dict[str, Any]:
        """Write the rows that `events`, all those since the model's training, add or change."""
        with StagedInputs() as staged:
            arguments = ["refresh", self._location, *staged.add_input(events)]
            own_options = {
                "output": output,
                "with_ratings": staged.add_optional_input(with_ratings),
                "exclude_user_file": exclude_user_file,
                "event_weight": event_weight,
                "overwrite": overwrite,
                "threads": threads,
            }
            summary: dict[str, Any] = run_command(
                arguments, {**self._options, **own_options, **options}
            )
        return summary

    def _compute_table(
        self,
        side: Literal["user", "item"],
        selected_ids: Iterable[Id] | None,
        top_k: int,
        exclude: Iterable[Id],
        exclude_rated: Ratings | None,
        options: Mapping[str, object],
    ) -> pa.Table:
        ids = None if selected_ids is None else format_ids(selected_ids)
        with tempfile.TemporaryDirectory(prefix="dsgd-") as directory:
            output = Path(directory, "table")
            summary = self._write_table(side, ids, output, top_k, exclude, exclude_rated, options)
            if ids is not None:
                resolved_ids = dict(summary.get("resolved_ids", ()))
                ids = [resolved_ids.get(text, text) for text in ids]
            return read_table(output, ids)

    def _write_table(
        self,
        side: Literal["user", "item"],
        ids: list[str] | None,
        output: Location,
        top_k: int,
        exclude: Iterable[Id],
        exclude_rated: Ratings | None,
        options: Mapping[str, Any],
    ) -> dict[str, Any]:
        # An interrupted table on S3 is completed only with inputs of the same names.
        with tempfile.TemporaryDirectory() as directory, StagedInputs(directory, "table") as staged:
            inputs = {
                name: staged.add_optional_input(options.get(name))
                for name in ("user_groups", "group_items")
            }
            options = {**options, **inputs}
            summary: dict[str, Any] = self._run_query(
                "recommend" if side == "user" else "similar",
                output=output,
                top_k=top_k,
                exclude_rated=staged.add_optional_input(exclude_rated),
                **({f"all_{side}s": True} if ids is None else staged.add_list(side, ids)),
                **add_exclusions(staged, exclude, options),
            )
        return summary

    def _rank_items(
        self, command: str, top_k: int, exclude: Iterable[Id], **options: object
    ) -> RankedItems:
        with StagedInputs() as staged:
            options = add_exclusions(staged, exclude, options)
            return cast(RankedItems, self._run_query(command, top_k=top_k, **options))

    def _run_query(self, command: str, **options: object) -> Any:
        return run_command(
            [command, self._location], {**self._options, "refresh": self._refresh, **options}
        )
