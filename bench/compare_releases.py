#!/usr/bin/env python3
"""Time each feature with default options through the CLI, HTTP and Python, on alternating releases.

Each CHECKOUT has build/release/dsgd and python/, and is release 0.5.0 or later. Unless --data
exists, the last one generates it: ratings with integer ids, and a log of plays with text ids, whose
last day is for `refresh` and `evaluate`. A line has a feature's wall seconds through the three
interfaces, with `-` for one that lacks the feature. Python reads files, except for `frame`.
"""

from __future__ import annotations

import argparse
import functools
import importlib
import json
import multiprocessing
import os
import shutil
import ssl
import statistics
import sys
import tempfile
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pandas as pd
from dsgd_cli import Cluster, run_json, start_cluster

RATINGS_PER_USER = 50
TRAINING_DAY_COUNT = 7
# A call is repeated up to MAX_CALL_COUNT times within REPETITION_SECONDS, and its median counts.
MAX_CALL_COUNT = 5
REPETITION_SECONDS = 1
TRANSFER_POLL_SECONDS = 0.01

Call = Callable[[], object] | None
# The name, and the calls through the CLI, HTTP and Python.
Feature = tuple[str, Call, Call, Call]


def generate_data(dsgd: Path, data: Path, user_count: int, seed: int) -> None:
    generate = functools.partial(run_json, dsgd, "generate", "--seed", seed, "--output")
    generate(data / "ratings", "--ratings", RATINGS_PER_USER * user_count)
    generate(data / "plays", "--users", user_count, "--days", TRAINING_DAY_COUNT + 1, "--text-ids")
    max((data / "plays/train").glob("day=*")).rename(data / "plays/test")
    pairs = pd.read_parquet(min((data / "plays/train").glob("day=*")))
    (data / "users.txt").write_text("\n".join(pairs.user_id.unique()[::100]))
    items = pairs.item_id.drop_duplicates()
    (data / "items.txt").write_text("\n".join(items[:20]))
    groups = pd.read_parquet(data / "plays/groups").group.unique()
    pd.concat(
        pd.DataFrame({"group": group, "item_id": items.sample(frac=0.4, random_state=index)})
        for index, group in enumerate(groups)
    ).to_parquet(data / "group-items.parquet", index=False)


class HttpClient:
    """Opens a connection to the leader for each request, as a script with curl does."""

    def __init__(self, cluster: Cluster) -> None:
        config = json.loads((cluster.directory / "cluster.json").read_text())
        nodes = cluster.run_json("cluster", "status")["nodes"]
        self.address = next(node["http_address"] for node in nodes if node["is_leader"])
        self.headers = {"Authorization": f"Bearer {config['token']}"}
        self.context = ssl.create_default_context(cadata=config["ca_pem"])

    def send_request(self, path: str, **body: object) -> Any:
        content = json.dumps(body, default=str).encode() if body else None
        headers = self.headers | {"Content-Type": "application/json"}
        request = urllib.request.Request(f"https://{self.address}/v1/{path}", content, headers)
        with urllib.request.urlopen(request, context=self.context) as reply:
            return json.load(reply)

    def run_job(self, **body: object) -> None:
        status = self.send_request("jobs", **body)
        while status["state"] != "committed":
            if status["state"] == "failed":
                raise RuntimeError(status["error"])
            query = f"wait_ms=10000&revision={status['revision']}"
            status = self.send_request(f"jobs/{status['job_id']}?{query}")

    def run_transfer(self, path: str, **body: object) -> None:
        status = self.send_request(f"models/{path}", request_id=uuid.uuid4().hex, **body)
        while status["state"] != "succeeded":
            if status["state"] == "failed":
                raise RuntimeError(status["error"])
            time.sleep(TRANSFER_POLL_SECONDS)
            status = self.send_request(f"transfers/{status['transfer_id']}")


def format_options(options: dict[str, Any]) -> list[str]:
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


class Release:
    """Lists the features of one release. A call may write to `output`, which is then deleted."""

    def __init__(self, cluster: Cluster, data: Path, directory: Path) -> None:
        self.cluster, self.data = cluster, data
        self.output, self.model = directory / "output", directory / "model"
        self.plays, self.groups = data / "plays/train", data / "plays/groups"
        self.group_items = data / "group-items.parquet"
        self.package: Any = importlib.import_module("dsgd")
        self.python = self.package.Cluster(cluster.directory / "cluster.json")
        self.http = HttpClient(cluster)
        # Groups and --exclude-user-file came with `refresh`, in release 0.6.0.
        self.has_refresh = hasattr(self.package.Model, "write_refresh")

    def bind_command(self, *arguments: object, **options: object) -> Call:
        command = [*arguments, *format_options(options)]
        return functools.partial(run_json, self.cluster.dsgd, *command)

    def bind_cluster_command(self, *arguments: object, **options: object) -> Call:
        return functools.partial(self.cluster.run_json, *arguments, *format_options(options))

    def create_submit_feature(self, name: str, objective: str, **signals: Path) -> Feature:
        rows = self.data / objective / "train"
        job = {"model": "timed", "force_ingest": True}
        options = {"objective": objective, **job, **signals}
        request = {"input": {"inputs": [rows], **signals}, "options": {"objective": objective}}
        return (
            name,
            self.bind_cluster_command("submit", rows, "--wait", progress="none", **options),
            lambda: self.http.run_job(**job, **request),
            lambda: self.python.submit(rows, **options).wait(progress=False),
        )

    def list_training_features(self, objective: str) -> Iterator[Feature]:
        rows = self.data / objective / "train"
        options = {"output": self.output, "objective": objective}
        train = functools.partial(self.package.train, progress=False, **options)
        command = self.bind_command("train", rows, progress="none", **options)
        yield f"train {objective}", command, None, functools.partial(train, rows)
        yield f"frame {objective}", None, None, functools.partial(train, pd.read_parquet(rows))
        yield self.create_submit_feature(f"submit {objective}", objective)
        if self.has_refresh and objective == "plays":
            users = self.data / "users.txt"
            yield self.create_submit_feature("exclude users", objective, exclude_user_file=users)
        if any(model["name"] == "timed" for model in self.cluster.run_json("model", "list")):
            self.python.delete_model("timed")

    def create_publish_feature(self, name: str, **options: Any) -> Feature:
        body = {key: [value] if key == "group_items" else value for key, value in options.items()}
        return (
            name,
            self.bind_cluster_command("model", "publish", "m", self.output, **options),
            lambda: self.http.run_transfer("m/versions/1/publish", location=self.output, **body),
            lambda: self.python.publish("m", self.output, **options),
        )

    def list_cluster_features(self) -> Iterator[Feature]:
        """Also write the directory `model`."""
        options = {"objective": "plays", "publish": self.output, "publish_top_k": 10}
        options |= {"user_groups": self.groups} if self.has_refresh else {}
        job = self.python.submit(self.plays, "m", **options)
        job.wait(progress=False)
        shutil.rmtree(self.output)
        self.python.export("m", self.model)
        export = self.bind_cluster_command("model", "export", "m", output=self.output)
        yield "export", export, None, lambda: self.python.export("m", self.output)
        yield (
            "import",
            self.bind_cluster_command("model", "import", "imported", self.model),
            lambda: self.http.run_transfer("imported/import", location=self.model),
            lambda: self.python.import_model("imported", self.model),
        )
        yield self.create_publish_feature("publish")
        yield self.create_publish_feature("publish top", top_k=10)
        if self.has_refresh:
            yield self.create_publish_feature(
                "publish groups", top_k=10, group_items=self.group_items
            )
        for name, arguments, path, call in [
            ("status", ["job", "status", job.job_id], f"jobs/{job.job_id}", job.get_status),
            ("jobs", ["job", "list"], "jobs", None),
            (
                "versions",
                ["model", "versions", "m"],
                "models/m/versions",
                lambda: self.python.list_versions("m"),
            ),
            ("cluster", ["cluster", "status"], "cluster", None),
        ]:
            request = functools.partial(self.http.send_request, path)
            yield name, self.bind_cluster_command(*arguments), request, call

    def list_query_features(self) -> Iterator[Feature]:
        model, output, test = self.package.Model(self.model), self.output, self.data / "plays/test"
        user = (self.data / "users.txt").read_text().split()[0]
        items = (self.data / "items.txt").read_text().split()
        recommend = functools.partial(self.bind_command, "recommend", self.model)
        similar = functools.partial(self.bind_command, "similar", self.model)
        yield "user", recommend(user=user), None, lambda: model.recommend(user)
        command = self.bind_cluster_command("recommend", "m", user=user)
        yield "user by name", command, None, lambda: self.python.get_model("m").recommend(user)
        command = recommend("--fold-in", *(f"{item}=1" for item in items))
        yield (
            "fold-in",
            command,
            None,
            lambda: model.recommend_for_new_user(dict.fromkeys(items, 1)),
        )
        tables: dict[str, dict[str, Path]] = {
            "all users": {},
            "unrated": {"exclude_rated": self.plays},
        }
        if self.has_refresh:
            tables["groups"] = {"user_groups": self.groups, "group_items": self.group_items}
        for name, options in tables.items():
            command = recommend("--all-users", output=output, **options)
            yield (
                name,
                command,
                None,
                functools.partial(model.write_recommendations, output, **options),
            )
        yield "table", None, None, model.recommend_for_users
        yield "item", similar(item=items[0]), None, lambda: model.find_similar_items(items[0])
        command = similar("--all-items", output=output)
        yield "all items", command, None, lambda: model.write_similar_items(output)
        command = self.bind_command("evaluate", self.model, train=self.plays, test=test)
        yield "evaluate", command, None, lambda: model.evaluate(self.plays, test)
        yield "load", None, None, lambda: self.package.load_factors(self.model)
        if self.has_refresh:
            command = self.bind_command("refresh", self.model, test, output=output)
            yield "refresh", command, None, lambda: model.write_refresh(test, output)

    def list_features(self) -> Iterator[Feature]:
        yield from self.list_training_features("ratings")
        yield from self.list_training_features("plays")
        yield from self.list_cluster_features()
        yield from self.list_query_features()

    def time_call(self, call: Call) -> str:
        if call is None:
            return "-"
        seconds: list[float] = []
        while len(seconds) < MAX_CALL_COUNT and sum(seconds) < REPETITION_SECONDS:
            start_time = time.monotonic()
            call()
            seconds.append(time.monotonic() - start_time)
            shutil.rmtree(self.output, ignore_errors=True)
        median = statistics.median(seconds)
        return f"{median:.{3 if median < 0.1 else 2}f}"


def time_release(checkout: Path, arguments: argparse.Namespace) -> None:
    """Import the checkout's package, so each call needs a new process."""
    dsgd = checkout / "build/release/dsgd"
    sys.path.insert(0, str(checkout / "python"))
    os.environ["DSGD_BINARY"] = str(dsgd)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(dsgd, Path(directory, "cluster"), "--workers", arguments.workers) as cluster,
    ):
        release = Release(cluster, arguments.data.absolute(), Path(directory))
        for name, *calls in release.list_features():
            if not arguments.features or name in arguments.features:
                print(name, *map(release.time_call, calls), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkouts", nargs="+", type=Path, metavar="CHECKOUT")
    parser.add_argument("--data", type=Path, required=True, help="the directory of the inputs")
    parser.add_argument("--users", type=int, default=1_000_000, help="of the generated plays")
    parser.add_argument("--seed", type=int, default=0, help="of the generated data")
    parser.add_argument("--features", nargs="+", help="the names of the lines (default: all)")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    checkouts = [path.resolve() for path in arguments.checkouts]
    if not arguments.data.exists():
        dsgd = checkouts[-1] / "build/release/dsgd"
        generate_data(dsgd, arguments.data, arguments.users, arguments.seed)
    for checkout in checkouts * arguments.repeats:
        print(f"# {checkout}", flush=True)
        context = multiprocessing.get_context("spawn")
        process = context.Process(target=time_release, args=(checkout, arguments))
        process.start()
        process.join()
        if process.exitcode != 0:
            sys.exit(f"timing {checkout} failed with exit code {process.exitcode}")


if __name__ == "__main__":
    main()
