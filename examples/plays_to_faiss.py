"""Train on play counts, build a Faiss index of the tracks and recommend for one user.

    python examples/plays_to_faiss.py PLAYS --index tracks.faiss [--cluster cluster.json]

PLAYS has the columns user_id, item_id and value. Without --cluster, training runs on this machine.
"""

import argparse
import tempfile
from pathlib import Path

import dsgd
import faiss
import numpy as np


def train_factors(plays: str, cluster_file: Path | None) -> dsgd.Factors:
    """Train with the ranking objective, holding out 5% of the pairs to report NDCG@10."""
    options: dsgd.TrainingOptions = {"objective": "plays", "validation_fraction": 0.05}
    if cluster_file is not None:
        cluster = dsgd.Cluster(cluster_file)
        status = cluster.submit(plays, "tracks", **options).wait()
        return cluster.load_factors("tracks", status["version"])
    with tempfile.TemporaryDirectory() as directory:
        dsgd.train(plays, Path(directory, "model"), **options)
        return dsgd.load_factors(Path(directory, "model"))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("plays", metavar="PLAYS")
    parser.add_argument("--index", type=Path, required=True, help="the Faiss index to write")
    parser.add_argument("--cluster", type=Path, help="cluster.json")
    parser.add_argument("--user", help="the user to recommend for (default: the first)")
    arguments = parser.parse_args()

    factors = train_factors(arguments.plays, arguments.cluster)
    tracks = factors.items
    # A plays model has no biases, so a score is an inner product. For millions of tracks, pass
    # an approximate index type, such as "HNSW32".
    index = faiss.index_factory(tracks.features.shape[1], "Flat", faiss.METRIC_INNER_PRODUCT)
    index.add(tracks.features)
    faiss.write_index(index, str(arguments.index))
    # Faiss returns row numbers, which this array maps to track ids.
    np.save(arguments.index.with_suffix(".ids.npy"), np.array(tracks.ids.tolist(), str))

    user_row = factors.users.get_index(arguments.user) if arguments.user else 0
    scores, rows = index.search(factors.users.features[[user_row]], min(10, index.ntotal))
    for track_id, score in zip(tracks.ids[rows[0]], scores[0], strict=True):
        print(f"{track_id}\t{score:.4f}")


if __name__ == "__main__":
    main()
