"""Runs the dsgd executable, which holds all client logic, and parses its --json output."""

import contextlib
import importlib.metadata
import json
import os
import shutil
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import unquote, urlsplit

from tqdm.auto import tqdm

from dsgd._types import JobStatus

EXIT_USAGE = 2
EXIT_UNAVAILABLE = 3


class DsgdError(RuntimeError):
    """A command failed."""


class DsgdWarning(UserWarning):
    """A command succeeded, but its result has an entry in `warnings`."""


class UsageError(DsgdError, ValueError):
    """An option is missing or out of range."""


class ClusterUnavailableError(DsgdError):
    """No leader replied in time. A submit may have taken effect; retry with its request_id."""


class JobFailedError(DsgdError):
    """A job ended without a version. `status` is the job's final status."""

    def __init__(self, status: JobStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        return f"job {self.status['job_id']} failed: {self.status['error']}"


class PublishFailedError(DsgdError):
    """A job committed its version but could not publish it. `status` is its final status."""

    def __init__(self, status: JobStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        version = f"{self.status['model']}@{self.status['version']}"
        error = self.status["publication"]["error"]
        return f"{version} is committed, but publishing it failed: {error}"


def list_checkouts() -> list[Path]:
    """Return the local source directories from which this package was imported or installed."""
    directories = [Path(__file__).parents[2]]
    with contextlib.suppress(importlib.metadata.PackageNotFoundError):
        origin = importlib.metadata.distribution("dsgd").read_text("direct_url.json")
        url = urlsplit(json.loads(origin)["url"] if origin else "")
        if url.scheme == "file":
            directories.append(Path(unquote(url.path)))
    return [directory for directory in directories if (directory / "CMakeLists.txt").is_file()]


def find_executable() -> str:
    """Return $DSGD_BINARY, or else dsgd from PATH, this environment or the checkout's build."""
    name = os.environ.get("DSGD_BINARY", "dsgd")
    directories = [*os.get_exec_path(), Path(sys.executable).parent]
    directories += [checkout / "build/release" for checkout in list_checkouts()]
    executable = shutil.which(name, path=os.pathsep.join(map(str, directories)))
    if executable is None:
        raise DsgdError(
            f"cannot find the executable {name!r}; build it with `make build` or unpack a bundle, "
            "then add it to PATH or set DSGD_BINARY"
        )
    return executable


def format_options(options: Mapping[str, object]) -> list[str]:
    """Return --name=value for each option that is not None, repeated for a list."""
    for name, values in options.items():
        # Omitting the option would, for example, lift a restriction.
        if isinstance(values, list) and not values:
            raise UsageError(f"{name} is an empty list; pass None to omit the option")
    return [
        f"--{name.replace('_', '-')}={value}"
        for name, values in options.items()
        for value in (values if isinstance(values, list) else [values])
        if value is not None
    ]


def show_progress(lines: Iterable[str], is_visible: bool) -> str:
    """Draw a bar from the job statuses among `lines`, and return the other lines."""
    messages = []
    with tqdm(unit="epoch", disable=not is_visible) as bar:
        for line in lines:
            if not line.startswith("{"):
                messages.append(line)
                continue
            status = json.loads(line)
            bar.total = status.get("epochs_planned") or None
            bar.set_postfix(status["validation"], refresh=False)
            bar.update(status["epochs_committed"] - bar.n)
            bar.set_description(status["state"])
    return "".join(messages)


def raise_error(exit_code: int, output: str, messages: str) -> NoReturn:
    """Raise the exception for a command that printed `output` and `messages`."""
    result: Any = json.loads(output) if output.endswith("\n") else {}
    if result.get("state") == "failed":
        raise JobFailedError(result)
    if result.get("publication", {}).get("state") == "failed":
        raise PublishFailedError(result)
    error_types = {EXIT_USAGE: UsageError, EXIT_UNAVAILABLE: ClusterUnavailableError}
    message = result.get("error") or messages.strip() or f"dsgd exited with code {exit_code}"
    raise error_types.get(exit_code, DsgdError)(message)


def run_command(
    arguments: Iterable[str], options: Mapping[str, object], progress: bool = False
) -> Any:
    """Run dsgd and return the JSON value that it prints. An interrupt kills the process."""
    command = [find_executable(), *arguments, "--json", *format_options(options)]
    if progress:
        command.append("--progress=json")
    with (
        tempfile.TemporaryFile("w+", encoding="utf-8") as output_file,
        subprocess.Popen(
            command, stdout=output_file, stderr=subprocess.PIPE, encoding="utf-8", errors="replace"
        ) as process,
    ):
        try:
            messages = show_progress(process.stderr or (), progress)
        except BaseException:
            process.kill()
            raise
        exit_code = process.wait()
        output_file.seek(0)
        output = output_file.read()
    if exit_code != 0:
        raise_error(exit_code, output, messages)
    result = json.loads(output)
    for status in (result, result.get("publication", {})) if isinstance(result, dict) else ():
        for message in status.get("warnings", ()):
            warnings.warn(message, DsgdWarning, stacklevel=3)
    return result
