"""Options and results. An option `some_name` is the CLI's --some-name (docs/cli.md)."""

import datetime
import os
from typing import Any, Literal, NotRequired, TypeAlias, TypedDict

Location: TypeAlias = str | os.PathLike[str]
Id: TypeAlias = int | float | str
Time: TypeAlias = str | datetime.date  # A datetime is a date too.


class ColumnOptions(TypedDict, total=False):
    """How to read an input."""

    user_column: str | int
    item_column: str | int
    value_column: str | int
    time_column: str | int
    time_format: str
    since: Time
    until: Time
    separator: str
    quoting: Literal["standard", "none", "backslash"]
    header: bool
    literal_ids: bool
    max_skipped_rows: int


class InputOptions(ColumnOptions, total=False):
    """How to read the inputs, and weigh and filter their pairs."""

    half_life: str
    min_user_pairs: int
    min_item_pairs: int
    neutral_rating: float
    ratings_user_column: str | int
    ratings_item_column: str | int
    ratings_value_column: str | int
    ratings_time_column: str | int
    ratings_time_format: str
    ratings_separator: str
    ratings_header: bool
    ratings_quoting: Literal["standard", "none", "backslash"]


class SplitOptions(InputOptions, total=False):
    """The same for inputs that are divided by time."""

    validation_after: Time


class TrainingOptions(SplitOptions, total=False):
    """Options of both local and cluster training."""

    exclude_user_file: Location
    objective: Literal["ratings", "plays"]
    rank: int
    epochs: int
    seed: int
    grid_size: int
    learning_rate: float
    regularization: float
    outliers: Literal["clip", "keep"]
    item_precision: Literal["full", "compact"]
    initialization: Literal["core", "random", "previous"]
    validation_fraction: float
    early_stopping: int
    refit: bool
    validation_user_fraction: float
    trend_exponent: float
    warm_start: Location


class JobOptions(TrainingOptions, total=False):
    """Options of a cluster job."""

    replicas: int
    audit_fraction: float
    priority: int
    deadline: float
    checkpoint_interval: float
    force_ingest: bool
    quality_threshold: float
    max_regression: float
    max_shrinkage: float
    max_lost_pairs: float
    allow_empty_days: bool
    keep_versions: int
    publish: Location
    publish_top_k: int
    exclude_file: Location
    overwrite: bool


class TransferStatus(TypedDict):
    """The state of a publication or an import."""

    transfer_id: str
    kind: Literal["publish", "import"]
    state: Literal["running", "succeeded", "failed"]
    model: str
    version: int | None
    digest: str | None
    location: str
    top_k: int
    group_items: NotRequired[list[str]]
    exclude_file: NotRequired[str]
    keep_versions: NotRequired[int]
    overwrite: NotRequired[bool]
    is_superseded: NotRequired[bool]
    warnings: list[str]
    error: str | None


class GateCheck(TypedDict):
    """One check of the quality gate. `value` is None if it was skipped or could not decide."""

    name: str
    value: float | None
    threshold: float
    outcome: Literal["passed", "failed", "skipped"]
    message: NotRequired[str]


class SliceMetrics(TypedDict):
    """The metrics of some of the validation pairs."""

    user_count: int
    validation: dict[str, float]


class GroupStatus(SliceMetrics):
    """The counts and metrics of one group of `user_groups`."""

    name: str
    training_count: int
    newest_user_count: int
    held_out: NotRequired[dict[str, int | list[int]]]
    validation_user_count: NotRequired[int]
    standard_error: NotRequired[float]
    recent_popularity: NotRequired[dict[str, float]]


class Candidate(TypedDict):
    """The model of a job that the quality gate failed. It has a `version` once it is promoted."""

    state: Literal["available", "promoted", "expired"]
    digest: str
    version: NotRequired[int]


class JobStatus(TypedDict):
    """What `dsgd job status --json` prints."""

    job_id: str
    state: Literal[
        "queued", "suspended", "ingesting", "training", "committing", "committed", "failed"
    ]
    error: str | None
    model: str | None
    version: int | None
    digest: str | None
    rating_count: int
    grid_size: int
    epochs_before_refit: NotRequired[int]
    refit_validation: NotRequired[dict[str, float]]
    initialization_passes_planned: NotRequired[int]
    initialization_passes_committed: NotRequired[int]
    epochs_committed: int
    max_sub_epochs_repeated: int
    seconds: dict[str, float]
    training_bytes_sent: int
    validation: dict[str, float]
    warnings: list[str]
    groups: NotRequired[list[GroupStatus]]
    recent_popularity: NotRequired[dict[str, float]]
    light_users: NotRequired[SliceMetrics]
    max_light_user_pairs: NotRequired[int]
    new_items: NotRequired[SliceMetrics]
    catalog_coverage: NotRequired[float]
    trend_exponent: NotRequired[float]
    trend_validations: NotRequired[list[dict[str, Any]]]
    without_trends: NotRequired[dict[str, Any]]
    dataset: NotRequired[dict[str, Any]]
    checks: NotRequired[list[GateCheck]]
    candidate: NotRequired[Candidate]
    waiting_reason: NotRequired[str]
    priority: NotRequired[int]
    queue_position: NotRequired[int]
    suspension_count: NotRequired[int]
    skipped_ingest: NotRequired[bool]
    cache_miss_reason: NotRequired[str]
    stored_segment_copies: NotRequired[int]
    publication: NotRequired[TransferStatus]


class ScoredItem(TypedDict):
    """One item of a ranking."""

    id: int | str
    score: float


class RankedItems(TypedDict):
    """Items, best first. `fallback` is true for an unknown id, or a user with a zero vector."""

    items: list[ScoredItem]
    fallback: bool
    group: NotRequired[str | None]
    digest: str
