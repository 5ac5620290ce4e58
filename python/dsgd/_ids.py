"""Converts Python values to the text of user and item ids."""

import numbers
import uuid
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

import numpy as np

from dsgd._command import UsageError


def format_id(value: Any) -> str:
    """Return the text of one id. A whole number is an integer id, so 5.0 equals 5."""
    if hasattr(value, "as_py"):
        value = value.as_py()
    if isinstance(value, np.ndarray) and value.ndim == 0:
        value = value[()]
    if isinstance(value, str):
        return str.__str__(value)  # str() of a (str, Enum) member is its name.
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, bool) or not isinstance(value, numbers.Real | Decimal):
        raise TypeError(f"expected one id (an integer or a string), got {type(value).__name__}")
    if isinstance(value, numbers.Integral):
        return str(int(value))
    number: Any = value
    if not np.isfinite(float(number)) or number != int(number):
        raise UsageError(f"the id {value} is not a whole number; pass it as a string")
    if isinstance(value, float | np.floating) and np.spacing(abs(number)) > 1:
        raise UsageError(f"the id {value} is too large for a {type(value).__name__} to be exact")
    return str(int(number))


def format_ids(values: Any) -> list[str]:
    """Return the text of each id in the iterable `values`, or of the single id `values`."""
    dimension_count = getattr(values, "ndim", 1)
    if dimension_count == 0 or isinstance(values, str | bytes) or not isinstance(values, Iterable):
        return [format_id(values)]
    if dimension_count > 1:
        raise TypeError(f"expected a sequence of ids, got {dimension_count} dimensions")
    # Iterating over a pandas Series would widen float32 values and hide their rounding.
    return [format_id(value) for value in getattr(values, "array", values)]
