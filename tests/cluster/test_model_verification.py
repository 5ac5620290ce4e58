"""Every reader of a model directory returns the model that was written, or fails."""

import json
import shutil
import struct
import tarfile

import dsgd
import pyarrow.parquet as pq
import pytest
from support.local_cluster import DSGD_BINARY, REPOSITORY, run_dsgd

OPTIONS = ["--rank", 4, "--epochs", 1, "--grid-size", 2]
JOB = ["synthetic:ratings=20000", *OPTIONS]


def flip_bit(model, column, bit):
    """Flips a bit in the first row of a part of the users, and returns that row's id."""
    part = min((model / "users.parquet").iterdir())
    row, next_row = pq.read_table(part).slice(0, 2).to_pylist()
    pattern = (
        struct.pack("2q", row["id"], next_row["id"])
        if column == "id"
        else struct.pack("4f", *row["features"][:4])
    )
    content = bytearray(part.read_bytes())
    content[content.index(pattern) + bit // 8] ^= 1 << bit % 8
    part.write_bytes(content)
    return row["id"]


def update_json(path, **values):
    path.write_text(json.dumps(json.loads(path.read_text()) | values))


@pytest.fixture(scope="module")
def intact_root(shared_cluster, tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    shared_cluster.run("submit", *JOB, "--model", "m", "--wait", "--publish", root / "{version}")
    return root


@pytest.mark.parametrize("damage", ["features", "id", "model.json", "latest.json"])
def test_every_reader_refuses_a_damaged_model(shared_cluster, intact_root, tmp_path, damage):
    root = shutil.copytree(intact_root, tmp_path / "root")
    user_id, expected_error = 1, "checksum"
    if damage == "model.json":
        update_json(root / "1/model.json", global_bias=1.5)
    elif damage == "latest.json":
        run_dsgd("train", *JOB, "--seed", 9, "--output", root / "1", "--overwrite")
        expected_error = "holds another model"
    else:
        user_id = flip_bit(root / "1", damage, 31)
    for result in (
        run_dsgd("recommend", root, "--user", user_id, expected_exit_code=1),
        run_dsgd(
            "train", *JOB, "--warm-start", root, "--output", tmp_path / "out", expected_exit_code=1
        ),
        shared_cluster.run("model", "import", "damaged", root, expected_exit_code=1),
    ):
        assert expected_error in result.stderr
    with pytest.raises(dsgd.DsgdError, match=expected_error):
        dsgd.load_factors(root)


@pytest.mark.parametrize(
    "ids",
    [
        [-(2**63), -1, 0, 7],
        [0, 7, 2**63, 2**64 - 1],
        ["é", "7", "-7", "007", "-0", 2**64, "x" * 250],
    ],
    ids=["int64", "uint64", "string"],
)
def test_python_verifies_every_id_type(tmp_path, ids):
    rows = [f"{user},{item},{1 + item % 5}\n" for user in ids for item in range(30)]
    (tmp_path / "ratings.csv").write_text("".join(["user_id,item_id,rating\n", *rows]), "utf-8")
    run_dsgd("train", tmp_path / "ratings.csv", *OPTIONS, "--output", tmp_path / "model")
    assert set(map(str, dsgd.load_factors(tmp_path / "model").users.ids)) == set(map(str, ids))


def extract_models(archive_name, output_directory):
    with tarfile.open(REPOSITORY / f"tests/fixtures/{archive_name}.tar.xz") as archive:
        members = [member for member in archive if "models/" in member.name]
        archive.extractall(output_directory, members, filter="data")
    return output_directory / "models"


@pytest.mark.parametrize("name", ["ratings", "plays"])
def test_half_precision_factors_are_imported_exactly(shared_cluster, tmp_path, name):
    model, backup = extract_models("format-1", tmp_path) / name, tmp_path / "backup"
    digest = shared_cluster.run_json("model", "import", name, model, "--allow-unverified")["digest"]
    shared_cluster.run("model", "publish", name, backup)
    assert shared_cluster.run_json("model", "import", name, backup)["digest"] == digest
    shared_cluster.run("model", "export", name, "--output", tmp_path / "restored")
    for table in ("users.parquet", "items.parquet"):
        assert pq.read_table(tmp_path / "restored" / table).equals(pq.read_table(model / table))
    flip_bit(model, "features", 0)
    result = shared_cluster.run(
        "model", "import", name, model, "--allow-unverified", expected_exit_code=1
    )
    assert "is damaged" in result.stderr


def test_a_directory_without_checksums_is_read_only_on_request(
    shared_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))
    model = extract_models("format-3", tmp_path) / "ratings"
    user_id = flip_bit(model, "features", 31)
    rank = json.loads((model / "model.json").read_text())["options"]["rank"]
    for command in (
        ["model", "import", "flipped", model, "--request-id", "flipped"],
        ["recommend", model, "--user", user_id],
        ["train", JOB[0], "--rank", rank, "--warm-start", model, "--output", tmp_path / "warm"],
    ):
        assert (
            "pass --allow-unverified" in shared_cluster.run(*command, expected_exit_code=1).stderr
        )
        shared_cluster.run(*command, "--allow-unverified")
    assert len(shared_cluster.run_json("model", "versions", "flipped")) == 1
    with pytest.raises(dsgd.DsgdError, match="allow_unverified=True"):
        dsgd.load_factors(model)
    assert user_id in dsgd.load_factors(model, allow_unverified=True).users.ids
    assert dsgd.Model(model, allow_unverified=True).recommend(user_id)


def test_python_refuses_a_shard_whose_count_is_damaged(shared_cluster, tmp_path):
    shared_cluster.run("submit", JOB[0], "--grid-size", 4, "--model", "sharded", "--wait")
    shared_cluster.run("model", "export", "sharded", "--shard", "0/2", "--output", tmp_path)
    assert len(dsgd.load_factors(tmp_path).users.ids) > 0
    update_json(tmp_path / "model.json", shard={"index": 0, "count": 6})
    with pytest.raises(dsgd.DsgdError, match="other parts"):
        dsgd.load_factors(tmp_path)
