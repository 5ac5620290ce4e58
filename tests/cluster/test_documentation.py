"""Runs the examples of the manual, and checks the links and options that the documents mention."""

import os
import re
import subprocess
import sys
import textwrap
from pathlib import Path

from support.local_cluster import DSGD_BINARY, REPOSITORY, LocalCluster, run_dsgd

CODE_BLOCK = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)
DOCUMENTS = [
    path
    for pattern in ("*.md", "docs/*.md", "journal/**/*.md")
    for path in REPOSITORY.glob(pattern)
]
# The examples of each page depend on those of the preceding pages.
MANUAL_PAGES = ("manual.md", "operations.md", "troubleshooting.md")
ETCD_OPTIONS = {"--max-request-bytes", "--max-txn-ops"}
BLOCK_SEPARATOR = "--- next block ---"


def read_pages(*names):
    return "".join((REPOSITORY / "docs" / name).read_text() for name in names)


def list_anchors(path):
    """Returns the anchors that GitHub gives to the headings of a Markdown file."""
    headings = re.findall(r"^#+ (.*)$", CODE_BLOCK.sub("", path.read_text()), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_valid_link(document, link):
    name, _, anchor = link.partition("#")
    target = document.parent / name if name else document
    return target.exists() and (not anchor or anchor in list_anchors(target))


def read_help(*command):
    """Returns the help of a command and of all its subcommands."""
    text = run_dsgd(*command, "--help").stdout
    names = re.findall(r"^  ([a-z-]+)", text.partition("SUBCOMMANDS:")[2], re.MULTILINE)
    return text + "".join(read_help(*command, name) for name in names)


def test_the_examples_of_the_manual_run(tmp_path):
    """One shell runs the `sh` and `python` blocks. A `text` block has excerpts of the output."""
    commands, expected_outputs = [], []
    for language, block in CODE_BLOCK.findall(read_pages(*MANUAL_PAGES)):
        code = textwrap.dedent(block)
        if language == "text":
            expected_outputs[-1] = code.splitlines()
        elif language != "console":
            commands.append({"sh": code, "python": f"python <<'EOF'\n{code}EOF\n"}[language])
            expected_outputs.append([])
    environment = {
        **os.environ,
        "PATH": f"{DSGD_BINARY.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}",
        "PYTHONPATH": str(REPOSITORY / "python"),
    }
    try:
        result = subprocess.run(
            ["bash", "-euc", f"echo '{BLOCK_SEPARATOR}'\n".join(commands)],
            cwd=tmp_path,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    finally:
        LocalCluster(tmp_path / "cluster", 0).close()
    print(result.stdout)
    outputs = result.stdout.split(BLOCK_SEPARATOR)
    assert result.returncode == 0, commands[len(outputs) - 1]
    for output, expected_lines in zip(outputs, expected_outputs, strict=True):
        for line in expected_lines:
            assert line in output


def test_links_in_documents_have_targets():
    broken_links = [
        (document.name, link)
        for document in DOCUMENTS
        for link in re.findall(r"\]\((?!https?:)([^)]+)\)", document.read_text())
        if not is_valid_link(document, link)
    ]
    assert broken_links == []


def test_documents_named_in_source_files_exist():
    missing_documents = [
        (path.name, name)
        for directory in ("bench", "cmake", "examples", "python", "src", "tests")
        for path in (REPOSITORY / directory).rglob("*")
        if path.suffix in (".cc", ".cmake", ".h", ".proto", ".py")
        for name in re.findall(r"(?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?", path.read_text())
        if not is_valid_link(REPOSITORY / "README.md", name)
    ]
    assert missing_documents == []


def test_the_options_in_the_manual_and_the_cli_reference_exist():
    option_pattern = re.compile(r"(?<![\w-])--[a-z][a-z-]+")
    text = read_pages(*MANUAL_PAGES, "cli.md")
    # A line with a prompt may run another program.
    options = set(option_pattern.findall(re.sub(r"^ *\$ .*$", "", text, flags=re.MULTILINE)))
    assert options - set(option_pattern.findall(read_help())) == ETCD_OPTIONS
