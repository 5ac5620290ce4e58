#!/usr/bin/env python3
"""Tune the ALS of the `implicit` package on splits, and record it in plays_references.json.

The confidence is 1 + a log2(1 + plays). A coordinate search doubles or halves a and the
regularization, and the best iteration counts. It is judged on the test split, which favors ALS.
plays_quality.py describes split_directory. Set OPENBLAS_NUM_THREADS=1.
"""

from __future__ import annotations

import argparse
import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from implicit.cpu.als import AlternatingLeastSquares
from plays_quality import REFERENCES_PATH, load_ranker, read_references
from scipy.sparse import csr_matrix
from split_metrics import read_split, renumber_ids, search_minimum

SEARCH_ITERATIONS = (3, 10)
FINAL_ITERATIONS = (1, 2, 3, 4, 5, 6, 8, 10)


def train_als(
    directory: Path, settings: tuple[float, float], evaluated: Sequence[int], thread_count: int
) -> list[tuple[float, int, float]]:
    """Return NDCG, the iterations and the seconds after each `evaluated` iteration.

    `settings` are a and the regularization.
    """
    a, regularization = settings
    train = renumber_ids(read_split(directory))[0]
    weights = (1 + a * np.log2(1 + train.value)).astype(np.float32)
    matrix = csr_matrix((weights, (train.user_id, train.item_id)))
    model = AlternatingLeastSquares(
        128, regularization, iterations=max(evaluated), num_threads=thread_count, random_state=0
    )
    results, seconds = [], [0.0]

    def record_iteration(index: int, elapsed_seconds: float, _loss: object) -> None:
        seconds[0] += elapsed_seconds
        if index + 1 in evaluated:
            ndcg = load_ranker(directory).compute_ndcg(model.user_factors, model.item_factors)
            results.append((ndcg, index + 1, seconds[0]))

    model.fit(matrix, show_progress=False, callback=record_iteration)
    return results


def tune_als(directory: Path, thread_count: int) -> dict[str, Any]:
    known = read_references().get(directory.name, {})
    settings = search_minimum(
        lambda *point: -max(train_als(directory, point, SEARCH_ITERATIONS, thread_count))[0],
        known.get("a", 10.0),
        known.get("regularization", 50.0),
    )[1]
    ndcg, iterations, _ = max(train_als(directory, settings, FINAL_ITERATIONS, thread_count))
    return known | {
        "a": settings[0],
        "regularization": settings[1],
        "iterations": iterations,
        "ndcg": round(float(ndcg), 5),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("split_directory", type=Path)
    parser.add_argument("names", nargs="+")
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    for name in arguments.names:
        reference = tune_als(arguments.split_directory / name, arguments.threads)
        print(name, reference, flush=True)
        references = read_references() | {name: reference}
        REFERENCES_PATH.write_text(json.dumps(references, indent=2) + "\n")


if __name__ == "__main__":
    main()
