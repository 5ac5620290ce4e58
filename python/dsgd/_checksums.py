"""The checksums of a model directory, as src/io/model_verification.cc defines them."""

import json
import re
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

WORD_MASK = 2**64 - 1
INTEGER_ID_PATTERN = re.compile(r"0|-?[1-9][0-9]{0,19}")


def mix_bits(value: int) -> int:
    """Return the SplitMix64 finalizer of the low 64 bits of `value`."""
    value &= WORD_MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & WORD_MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & WORD_MASK
    return value ^ value >> 31


def hash_counter(key: int, counter: int) -> int:
    """Return element `counter` of the random sequence named by `key`."""
    return mix_bits(key + (counter + 1) * 0x9E3779B97F4A7C15)


def hash_id(row_id: int | str, key: int) -> int:
    """Return the hash of an id. The canonical text of a 64-bit integer is that integer."""
    if isinstance(row_id, str):
        if not (INTEGER_ID_PATTERN.fullmatch(row_id) and -(2**63) <= int(row_id) <= WORD_MASK):
            return int(xxhash.xxh3_64_intdigest(row_id.encode(), key))
        row_id = int(row_id)
    return mix_bits(row_id ^ (key if row_id >= 0 else ~key * 3))


def compute_part_checksum(
    ids: list[Any], features: NDArray[np.float32], biases: NDArray[np.float32], part_index: int
) -> str:
    """Return a part's dsgd.checksum. `part_index` is twice its stripe, plus 1 for items."""
    state = 0
    feature_hashes = map(xxhash.xxh3_64_intdigest, features)
    bias_words = biases.view(np.uint32).tolist()
    for row_id, feature_hash, bias_word in zip(ids, feature_hashes, bias_words, strict=True):
        state = hash_id(row_id, hash_counter(state ^ feature_hash, bias_word))
    return f"{hash_counter(state, part_index):016x}"


def format_compact_json(value: Any) -> bytes:
    """Return JSON with sorted keys and no white space. A `bytes` value is a number's text."""
    if isinstance(value, dict):
        members = (b":".join(map(format_compact_json, item)) for item in sorted(value.items()))
        return b"{" + b",".join(members) + b"}"
    if isinstance(value, list):
        return b"[" + b",".join(map(format_compact_json, value)) + b"]"
    return value if isinstance(value, bytes) else json.dumps(value, ensure_ascii=False).encode()


def compute_metadata_checksum(text: bytes) -> str:
    """Return the value that the key "checksum" of the model.json `text` should have."""
    # Python and the executable format some floats differently, so their text is kept.
    metadata = json.loads(text, parse_float=str.encode)
    covered = {key: value for key, value in metadata.items() if key not in ("checksum", "shard")}
    return str(xxhash.xxh3_128_hexdigest(format_compact_json(covered)))
