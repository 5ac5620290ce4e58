"""Train matrix-factorization models with dsgd, locally or on a cluster. See docs/python.md."""

from dsgd._cluster import Cluster, Job
from dsgd._command import (
    ClusterUnavailableError,
    DsgdError,
    DsgdWarning,
    JobFailedError,
    PublishFailedError,
    UsageError,
)
from dsgd._factors import Factors, FactorTable, load_factors
from dsgd._inputs import Ratings
from dsgd._local import train
from dsgd._model import Model
from dsgd._tables import write_file_list
from dsgd._types import JobOptions, JobStatus, RankedItems, TrainingOptions

__all__ = [
    "Cluster",
    "ClusterUnavailableError",
    "DsgdError",
    "DsgdWarning",
    "FactorTable",
    "Factors",
    "Job",
    "JobFailedError",
    "JobOptions",
    "JobStatus",
    "Model",
    "PublishFailedError",
    "RankedItems",
    "Ratings",
    "TrainingOptions",
    "UsageError",
    "load_factors",
    "train",
    "write_file_list",
]
