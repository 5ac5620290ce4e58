"""Compares --refit with the validated model and with a job without validation, on later rows.

python bench/refit_quality.py DSGD INPUT VALIDATION_AFTER TEST_AFTER TEST_UNTIL \\
    --time-column dt --objective plays --rank 64 [other options of dsgd train]
"""

from __future__ import annotations

import argparse
import statistics
import tempfile
from pathlib import Path

from dsgd_cli import run_json


def measure_model(arguments: argparse.Namespace, options: list[str]) -> float:
    """Return NDCG@10 or RMSE on the test rows."""
    time_column = f"--time-column={arguments.time_column}"
    with tempfile.TemporaryDirectory() as directory:
        model = Path(directory) / "model"
        training = [arguments.input, time_column, "--until", arguments.test_after, *options]
        run_json(
            arguments.dsgd, "train", *training, "--output", model, "--overwrite", "--progress=none"
        )
        window = ["--validation-after", arguments.test_after, "--until", arguments.test_until]
        test = ["--test", arguments.input, time_column, *window]
        metrics = run_json(arguments.dsgd, "evaluate", model, *test)
    return float(metrics["ndcg_at_10" if arguments.objective == "plays" else "rmse"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("dsgd", type=Path)
    for name in ("input", "validation_after", "test_after", "test_until"):
        parser.add_argument(name)
    parser.add_argument("--time-column", required=True)
    parser.add_argument("--objective", choices=["plays", "ratings"], default="plays")
    parser.add_argument("--seed-count", type=int, default=2)
    arguments, options = parser.parse_known_args()
    options.append(f"--objective={arguments.objective}")
    validation = ["--validation-after", arguments.validation_after]
    means = []
    for name, variant in {
        "no validation": [],
        "validated": validation,
        "refit": [*validation, "--refit"],
    }.items():
        values = [
            measure_model(arguments, [*options, *variant, f"--seed={seed}"])
            for seed in range(arguments.seed_count)
        ]
        means.append(statistics.mean(values))
        text = " ".join(f"{value:.5f}" for value in values)
        print(f"{name:14} {text}  {means[-1] / means[0] - 1:+.2%}", flush=True)


if __name__ == "__main__":
    main()
