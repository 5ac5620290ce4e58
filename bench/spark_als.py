#!/usr/bin/env python3
"""Train Spark ALS from Parquet files and save its factors in the layout of a dsgd model.

compare_spark.py runs this with the Python of an environment that has pyspark, openjdk and
openblas. It prints the seconds from reading the input to the saved factors. Like the start of a
dsgd cluster, the start of the JVM and a first small job are not timed.
"""

from __future__ import annotations

import argparse
import json
import os
import sys
import time
from pathlib import Path

from pyspark.ml.recommendation import ALS
from pyspark.sql import DataFrame, SparkSession, functions

# The best settings for 20M generated ratings (journal/measurements/spark-comparison.md).
DEFAULT_REGULARIZATION = {"ratings": 0.05, "plays": 0.3}
WARM_UP_ROW_COUNT = 50_000


def start_session(arguments: argparse.Namespace) -> SparkSession:
    prefix = Path(sys.prefix)
    os.environ["JAVA_HOME"] = str(prefix / "lib/jvm")
    os.environ["LD_LIBRARY_PATH"] = str(prefix / "lib")  # Spark's JNI bindings load OpenBLAS.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Spark already runs one task per core.
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    java_options = f"-XX:+UseParallelGC -Xms{arguments.memory}"
    if not arguments.native_blas:
        java_options += " -Ddev.ludovic.netlib.blas.nativeLib=none"
    settings = {
        "spark.driver.memory": arguments.memory,
        "spark.driver.host": "127.0.0.1",
        "spark.driver.extraJavaOptions": java_options,
        "spark.local.dir": str(arguments.output.parent),
        "spark.serializer": "org.apache.spark.serializer.KryoSerializer",
        "spark.shuffle.compress": "false",
        "spark.sql.shuffle.partitions": str(arguments.threads),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    builder = SparkSession.builder.master(f"local[{arguments.threads}]")
    return builder.config(map=settings).getOrCreate()


def train_model(rows: DataFrame, arguments: argparse.Namespace) -> None:
    """Center ratings, as ALS has no bias, or give plays the same weights as dsgd does."""
    is_plays = arguments.objective == "plays"
    value = functions.log1p("value") if is_plays else functions.col("value")
    mean = rows.agg(functions.mean(value)).collect()[0][0]
    model = ALS(
        userCol="user_id",
        itemCol="item_id",
        ratingCol="value",
        implicitPrefs=is_plays,
        rank=arguments.rank,
        maxIter=arguments.iterations,
        regParam=arguments.regularization or DEFAULT_REGULARIZATION[arguments.objective],
        alpha=arguments.alpha,
        numUserBlocks=arguments.blocks or arguments.threads,
        numItemBlocks=arguments.blocks or arguments.threads,
        seed=0,
    ).fit(rows.withColumn("value", value / mean if is_plays else value - mean))
    for name, factors in (("users", model.userFactors), ("items", model.itemFactors)):
        factors.withColumn("bias", functions.lit(0.0).cast("float")).write.parquet(
            str(arguments.output / f"{name}.parquet"), mode="overwrite", compression="none"
        )
    metadata = {"global_bias": 0 if is_plays else mean}
    (arguments.output / "model.json").write_text(json.dumps(metadata))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--objective", choices=["ratings", "plays"], required=True)
    parser.add_argument("--rank", type=int, required=True)
    parser.add_argument("--iterations", type=int, required=True)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--regularization", type=float, help="regParam")
    parser.add_argument("--alpha", type=float, default=5)
    parser.add_argument("--blocks", type=int, help="default: one per thread")
    parser.add_argument("--memory", default="40g")
    # Off because Java's vectorized BLAS was faster on the small calls of rank 128; try it at higher
    # ranks (journal/measurements/spark-comparison.md). LAPACK is native either way.
    parser.add_argument("--native-blas", action="store_true")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    with start_session(arguments) as session:
        sample = session.read.parquet(str(arguments.input)).limit(WARM_UP_ROW_COUNT)
        train_model(sample, argparse.Namespace(**vars(arguments) | {"iterations": 1}))
        start_time = time.monotonic()
        train_model(session.read.parquet(str(arguments.input)), arguments)
        print(time.monotonic() - start_time)


if __name__ == "__main__":
    main()
