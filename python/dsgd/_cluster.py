"""Jobs and model versions on a cluster."""

import contextlib
import tempfile
import uuid
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Unpack, cast

from dsgd._command import (
    ClusterUnavailableError,
    JobFailedError,
    PublishFailedError,
    UsageError,
    run_command,
)
from dsgd._factors import Factors, load_factors
from dsgd._inputs import Ratings, StagedInputs
from dsgd._model import Model
from dsgd._types import JobOptions, JobStatus, Location


@contextlib.contextmanager
def remove_files_if_refused(staged: StagedInputs) -> Iterator[None]:
    """Delete the newly staged files if the request fails, unless its outcome is unknown."""
    try:
        yield
    except ClusterUnavailableError:
        raise  # The job or publication may exist and need its input.
    except Exception:
        staged.remove_new_files()
        raise


class Job:
    """A submitted job. It keeps running if this process ends."""

    def __init__(
        self,
        job_id: str,
        cluster_options: Mapping[str, object],
        staged: StagedInputs,
        group_items: Sequence[str] = (),
    ) -> None:
        self.job_id = job_id
        self._cluster_options = cluster_options
        self._staged = staged
        self._group_items = group_items

    def get_status(self) -> JobStatus:
        """Return the current status."""
        return self._run_job_command("status")

    def wait(self, progress: bool = True) -> JobStatus:
        """Return the final status, or raise JobFailedError or PublishFailedError."""
        return self._run_job_command("wait", progress)

    def cancel(self) -> JobStatus:
        """Fail the job, unless it has committed."""
        return self._run_job_command("cancel")

    def _run_job_command(self, command: str, progress: bool = False) -> JobStatus:
        try:
            status: JobStatus = run_command(
                ["job", command, self.job_id], self._cluster_options, progress
            )
        except (JobFailedError, PublishFailedError) as error:
            self._remove_unneeded_files(error.status)
            raise
        self._remove_unneeded_files(status)
        return status

    def _remove_unneeded_files(self, status: JobStatus) -> None:
        if status["state"] not in ("committed", "failed"):
            return
        # A publication reads group_items when it starts, also after a promotion or a failure.
        if "publication" in status:
            may_publish = status["publication"]["state"] != "succeeded"
        else:
            may_publish = "candidate" in status and status["candidate"]["state"] != "expired"
        self._staged.remove_files(self._group_items if may_publish else ())


class Cluster:
    """The cluster that `config_path`, by default $DSGD_CLUSTER, describes.

    A DataFrame or matrix is written to `staging_directory`, which every worker must be able to
    read. The default, the temporary directory, suits a cluster on this machine.
    """

    def __init__(
        self,
        config_path: Location | None = None,
        *,
        staging_directory: Location | None = None,
        timeout: float | None = None,
    ) -> None:
        path = None if config_path is None else Path(config_path).absolute()
        self._options = {"cluster": path, "cluster_timeout": timeout}
        self._staging_directory = staging_directory

    def submit(
        self,
        ratings: Ratings,
        model: str,
        *,
        validation: Ratings | None = None,
        with_ratings: Ratings | None = None,
        user_groups: Ratings | None = None,
        group_items: Ratings | None = None,
        request_id: str | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Return the job once it is durable. A repeated `request_id` returns the first job."""
        if isinstance(location := options.get("publish"), bool):
            raise UsageError(f"publish is {location}; expected a directory, an s3:// URL or None")
        # The staged files are named after the id, which ClusterUnavailableError offers for a retry.
        if request_id is None:
            request_id = uuid.uuid4().hex
        staged = StagedInputs(self._staging_directory, request_id)
        with remove_files_if_refused(staged):
            group_item_locations = staged.add_optional_input(group_items)
            status = self._run(
                "submit",
                *staged.add_input(ratings),
                model=model,
                validation=staged.add_optional_input(validation),
                with_ratings=staged.add_optional_input(with_ratings),
                user_groups=staged.add_optional_input(user_groups),
                group_items=group_item_locations,
                request_id=request_id,
                **options,
            )
        return Job(status["job_id"], self._options, staged, group_item_locations or ())

    def get_job(self, job_id: str) -> Job:
        """Return a job that was submitted earlier."""
        return Job(job_id, self._options, StagedInputs())

    def get_model(
        self, name: str, version: int | None = None, *, refresh: Location | None = None
    ) -> Model:
        """Return a version to query; by default, whichever is the newest at each query."""
        return Model(f"{name}@{version or 'latest'}", self._options, refresh=refresh)

    def list_versions(self, name: str) -> list[dict[str, Any]]:
        """Return the versions of model `name`, oldest first."""
        return cast(list[dict[str, Any]], self._run("model", "versions", name))

    def roll_back(self, name: str, version: int) -> int:
        """Commit `version` again, and return its new version number."""
        return int(self._run("model", "rollback", name, version=version)["version"])

    def list_candidates(self) -> list[dict[str, Any]]:
        """Return the models that the quality gate has refused and that can be promoted."""
        return cast(list[dict[str, Any]], self._run("model", "candidates"))

    def promote(self, name: str, job_id: str) -> int:
        """Commit and publish the candidate of a job that the gate failed; return its version.

        Repeating it returns the same version, and retries after a PublishFailedError.
        """
        return int(self._run("model", "promote", name, job=job_id)["version"])

    def delete_candidate(self, name: str, job_id: str) -> bool:
        """Delete the candidate of a job, and return False if it has none."""
        return "deleted_candidate" in self._run("model", "delete", name, job=job_id)

    def delete_version(self, name: str, version: int, *, include_older: bool = False) -> list[int]:
        """Delete `version` of model `name`, and return the version numbers that were deleted."""
        options = {"up_to_version" if include_older else "version": version}
        return list(self._run("model", "delete", name, **options)["deleted_versions"])

    def delete_model(self, name: str) -> list[int]:
        """Delete the versions and the candidate of model `name`; return the version numbers."""
        return list(self._run("model", "delete", name, all=True)["deleted_versions"])

    def export(
        self,
        name: str,
        output: Location,
        version: int | None = None,
        shard: str | None = None,
        *,
        overwrite: bool = False,
    ) -> int:
        """Write a version, or its shard "I/N", to a directory or s3://, and return its number."""
        result = self._run(
            "model",
            "export",
            name,
            output=output,
            version=version,
            shard=shard,
            overwrite=overwrite,
        )
        return int(result["version"])

    def publish(
        self,
        name: str,
        location: Location,
        version: int | None = None,
        top_k: int | None = None,
        *,
        group_items: Ratings | None = None,
        exclude_file: Location | None = None,
        keep_versions: int | None = None,
        overwrite: bool = False,
        request_id: str | None = None,
    ) -> int:
        """Write a version from the workers to a shared directory or s3://; return its number."""
        staged = StagedInputs(self._staging_directory, request_id)
        with remove_files_if_refused(staged):
            result = self._run(
                "model",
                "publish",
                name,
                str(location),
                version=version,
                top_k=top_k,
                group_items=staged.add_optional_input(group_items),
                exclude_file=exclude_file,
                keep_versions=keep_versions,
                overwrite=overwrite,
                request_id=request_id,
            )
        staged.remove_files()
        return int(result["version"])

    def import_model(
        self,
        name: str,
        location: Location,
        request_id: str | None = None,
        *,
        allow_unverified: bool = False,
    ) -> int:
        """Commit the model directory at `location` as the next version, and return its number."""
        result = self._run(
            "model",
            "import",
            name,
            str(location),
            request_id=request_id,
            allow_unverified=allow_unverified,
        )
        return int(result["version"])

    def load_factors(self, name: str, version: int | None = None) -> Factors:
        """Return a version as NumPy arrays, by way of a temporary export."""
        with tempfile.TemporaryDirectory(prefix="dsgd-") as directory:
            self.export(name, Path(directory, "model"), version)
            return load_factors(Path(directory, "model"))

    def create(self) -> bool:
        """Create the catalog of a new cluster, and return False if one exists."""
        return bool(self._run("cluster", "create")["created"])

    def back_up(self, output: Location) -> None:
        """Write the catalog of jobs and versions to the file `output`."""
        self._run("cluster", "backup", output=output)

    def restore(self, path: Location, request_id: str | None = None) -> None:
        """Replace the catalog with the backup at `path`, which drops later jobs and versions."""
        self._run("cluster", "restore", str(path), request_id=request_id)

    def _run(self, *arguments: str, **options: object) -> Any:
        return run_command(arguments, {**self._options, **options})
