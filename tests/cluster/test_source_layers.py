"""The subdirectories of src/coordinator depend on each other in one direction."""

import re
from pathlib import Path

COORDINATOR_DIRECTORY = Path(__file__).parents[2] / "src" / "coordinator"
# A layer includes only itself and earlier layers. "." has the files outside any subdirectory.
LAYERS = [
    "records",
    "membership",
    "catalog",
    "run",
    "health",
    "scheduler",
    "transfer",
    "jobs",
    ".",
    "api",
]


def get_layer_index(relative_path: Path) -> int:
    return LAYERS.index(relative_path.parts[0] if len(relative_path.parts) > 1 else ".")


def test_no_file_includes_a_later_layer() -> None:
    includes = [
        (path.relative_to(COORDINATOR_DIRECTORY), Path(header))
        for path in COORDINATOR_DIRECTORY.rglob("*.*")
        for header in re.findall(r'^#include "coordinator/(.+)"', path.read_text(), re.MULTILINE)
    ]
    assert {get_layer_index(source) for source, _ in includes} == set(range(len(LAYERS)))
    violations = [
        f"{source} includes {header}"
        for source, header in includes
        if get_layer_index(header) > get_layer_index(source)
    ]
    assert violations == []
