"""Train on play counts, build a Faiss index of the tracks and recommend unplayed ones.

    python examples/plays_to_faiss.py PLAYS --index tracks.faiss [--cluster cluster.json]

PLAYS is a CSV or Parquet file with the columns user_id, item_id and value. Without --cluster,
training runs on this machine. The index serves single requests; `dsgd recommend --all-users` is
faster for all users at once.
"""

import argparse
import tempfile
from pathlib import Path

import dsgd
import faiss
import numpy as np
import pandas as pd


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


def format_ids(values: pd.Series, table: dsgd.FactorTable) -> pd.Series:
    """Return the text that each of `values` has as an id of `table`: "42" for 42.0 or " 42"."""
    texts = values.astype(str)
    if np.issubdtype(table.ids.dtype, np.integer):
        return texts.str.strip().str.replace(r"\.0+$", "", regex=True)
    return texts.where(texts.isin(table.ids), texts.str.strip())


def find_played_rows(plays: str, user: str, factors: dsgd.Factors) -> list[int]:
    """Return the index rows of the tracks that `user` has played."""
    is_parquet = plays.endswith(".parquet")
    rows = pd.read_parquet(plays) if is_parquet else pd.read_csv(plays, dtype=str, na_filter=False)
    # A float32 of 7 digits would be formatted with an exponent.
    rows = rows.astype(dict.fromkeys(rows.select_dtypes("float32"), "float64"))
    is_played = format_ids(rows.user_id, factors.users) == user
    played_ids = format_ids(rows.item_id[is_played], factors.items)
    return list(np.flatnonzero(pd.Index(factors.items.ids).astype(str).isin(played_ids)))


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
    # an approximate index type, such as "HNSW32", and set index.hnsw.efConstruction = 200 and
    # efSearch = 256. With the defaults, it misses about half of the best tracks.
    index = faiss.index_factory(tracks.features.shape[1], "Flat", faiss.METRIC_INNER_PRODUCT)
    index.add(tracks.features)
    faiss.write_index(index, str(arguments.index))
    # Faiss returns row numbers, which this array maps to track ids.
    np.save(arguments.index.with_suffix(".ids.npy"), np.array(tracks.ids.tolist(), str))

    user = format_ids(pd.Series([arguments.user or factors.users.ids[0]]), factors.users)[0]
    played = faiss.IDSelectorBatch(find_played_rows(arguments.plays, user, factors))
    parameters = faiss.SearchParameters(sel=faiss.IDSelectorNot(played))
    query = factors.users.features[[factors.users.get_index(user)]]
    scores, rows = index.search(query, 10, params=parameters)
    for row, score in zip(rows[0], scores[0], strict=True):
        if row >= 0:  # Faiss pads a short result with -1.
            print(f"{tracks.ids[row]}\t{score:.4f}")


if __name__ == "__main__":
    main()
