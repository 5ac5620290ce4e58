#!/usr/bin/env python3
"""Compare the validation RMSE of executables on ratings with real distant values or codes."""

from __future__ import annotations

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

FACTOR_ROW_COUNT = 99991
CODE_CASES = ("random codes", "codes of 10 users")


def convert_to_event_weights(scores: Any) -> Any:
    limits = np.quantile(scores, [0.97, 0.7])
    return np.select([scores > limit for limit in limits], [20, 2], 1)


def create_values(rows: pd.DataFrame) -> dict[str, Any]:
    random = np.random.default_rng(1)
    users, items = (
        random.normal(size=(FACTOR_ROW_COUNT, 8))[rows[column] % FACTOR_ROW_COUNT]
        for column in ("user_id", "item_id")
    )
    is_faulty_user = rows.user_id.isin(rows.user_id.unique()[:10])
    return {
        "prices": np.where(rows.item_id % 33 == 0, 1000, 20) * (0.7 + rows.value / 10),
        "events by rating": convert_to_event_weights(rows.value),
        "events by factors": convert_to_event_weights((users * items).sum(axis=1)),
        "random events": convert_to_event_weights(random.random(len(rows))),
        "random codes": np.where(random.random(len(rows)) < 0.01, -999, rows.value),
        "codes of 10 users": np.where(is_faulty_user, -999, rows.value),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executables", nargs="+", type=lambda text: Path(text).resolve())
    executables = parser.parse_args().executables
    with tempfile.TemporaryDirectory() as directory:

        def run_dsgd(executable: Path, arguments: str) -> Any:
            command = [str(executable), *arguments.split(), "--json"]
            result = subprocess.run(command, cwd=directory, capture_output=True, check=False)
            return json.loads(result.stdout)

        run_dsgd(executables[0], "generate --ratings 200000 --seed 5 --output data")
        train, test = (pd.read_parquet(f"{directory}/data/{name}") for name in ("train", "test"))
        for case, values in create_values(train).items():
            rows = train.assign(value=values)
            expected = test if case in CODE_CASES else test.assign(value=create_values(test)[case])
            rows.to_parquet(f"{directory}/train.parquet")
            expected.to_parquet(f"{directory}/test.parquet")
            errors = expected.value - test.item_id.map(rows.groupby("item_id").value.mean())
            print(f"{case}: item means {(errors**2).mean() ** 0.5:.3f}")
            for index, executable in enumerate(executables):
                options = f"--validation test.parquet --rank 16 --output model-{index}"
                shutil.rmtree(f"{directory}/model-{index}", ignore_errors=True)
                status = run_dsgd(executable, f"train train.parquet {options}")
                if status["error"]:
                    print(f"  {executable}: {status['error']}")
                    continue
                clipped_count = status["dataset"]["clipped_value_count"]
                print(
                    f"  {executable}: {status['validation']['rmse']:.3f}, {clipped_count} clipped"
                )


if __name__ == "__main__":
    main()
