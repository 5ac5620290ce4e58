"""Training on this machine."""

from typing import Unpack, cast

from dsgd._command import run_command
from dsgd._inputs import Ratings, StagedInputs
from dsgd._types import JobStatus, Location, TrainingOptions


def train(
    ratings: Ratings,
    output: Location,
    *,
    overwrite: bool = False,
    allow_unverified: bool = False,
    validation: Ratings | None = None,
    with_ratings: Ratings | None = None,
    user_groups: Ratings | None = None,
    threads: int | None = None,
    memory_limit: int | str | None = None,
    progress: bool = True,
    **options: Unpack[TrainingOptions],
) -> JobStatus:
    """Write a model to the directory `output`, with the same bits that a cluster would give.

    `overwrite` replaces a model there. `allow_unverified` accepts a warm start without checksums.
    """
    with StagedInputs() as staged:
        arguments = ["train", *staged.add_input(ratings)]
        local_options = {
            "output": output,
            "overwrite": overwrite,
            "allow_unverified": allow_unverified,
            "validation": staged.add_optional_input(validation),
            "with_ratings": staged.add_optional_input(with_ratings),
            "user_groups": staged.add_optional_input(user_groups),
            "threads": threads,
            "memory_limit": memory_limit,
        }
        return cast(JobStatus, run_command(arguments, {**local_options, **options}, progress))
