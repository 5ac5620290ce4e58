"""The Python package, its installation and the Faiss example."""

import os
import shutil
import subprocess
import sys

import dsgd
import faiss
import numpy as np
import pyarrow.parquet as pq
import pytest
import scipy.sparse
from support.local_cluster import DSGD_BINARY, REPOSITORY
from support.ratings import create_ratings
from support.s3_server import s3_server  # noqa: F401

TRAIN, TEST = create_ratings()


@pytest.fixture(autouse=True)
def select_executable(monkeypatch):
    monkeypatch.setenv("DSGD_BINARY", str(DSGD_BINARY))


def run_python(*arguments, **options):
    command = [sys.executable, *map(str, arguments)]
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


def test_every_input_type_gives_the_same_model(tmp_path):
    TRAIN.to_csv(tmp_path / "train.csv", index=False)
    matrix = scipy.sparse.csr_array((TRAIN.value, (TRAIN.user_id, TRAIN.item_id)))
    categorical = TRAIN.astype({"user_id": "category"})
    inputs = [tmp_path / "train.csv", [tmp_path / "train.csv"], TRAIN, categorical, matrix]
    assert (
        len(
            {
                dsgd.train(ratings, tmp_path / "model", overwrite=True)["digest"]
                for ratings in inputs
            }
        )
        == 1
    )
    with pytest.raises(TypeError, match="ndarray"):
        dsgd.train(np.ones((3, 3)), tmp_path / "model", overwrite=True)


def test_factors_and_queries(tmp_path, capsys):
    status = dsgd.train(TRAIN, tmp_path / "model", validation=TEST, rank=5, epochs=4)
    assert "4/4" in capsys.readouterr().err
    factors = dsgd.load_factors(tmp_path / "model")
    expected = pq.read_table(tmp_path / "model/items.parquet").sort_by("id").to_pydict()
    assert factors.items.ids.tolist() == expected["id"]
    assert factors.items.features.tolist() == expected["features"]
    assert factors.items.biases.tolist() == expected["bias"]
    assert factors.users.get_index(7) == factors.users.get_index("7") == 7
    for unknown_id in ("007", -1, 300, 2**70, "text"):
        with pytest.raises(KeyError):
            factors.users.get_index(unknown_id)

    model = dsgd.Model(tmp_path / "model")
    best = [item["id"] for item in model.recommend(7, top_k=3)["items"]]
    assert model.recommend(7, top_k=1, exclude=best[:2])["items"][0]["id"] == best[2]
    assert len(model.find_similar_items(3, top_k=1000)["items"]) == 199
    assert not model.recommend_for_new_user({3: 5, 4: 1})["fallback"]
    assert model.evaluate(TRAIN, TEST)["rmse"] == pytest.approx(status["validation"]["rmse"], 1e-3)
    assert model.evaluate(None, TEST)["rmse"] == model.evaluate(TRAIN, TEST)["rmse"]


def test_named_index_levels_are_columns(tmp_path):
    numbered = TRAIN.set_axis([0, 1, 2], axis="columns")
    frames = [
        TRAIN,
        TRAIN.assign(helpful=1).set_index("user_id"),
        TRAIN.set_index("user_id", drop=False),
        TRAIN.set_index("user_id", drop=False).convert_dtypes(),
        TRAIN.set_index("user_id", drop=False).astype({"user_id": str}),
        TRAIN.groupby(["user_id", "item_id"]).sum(),
        TRAIN.groupby(["user_id", "item_id"]).value.sum(),
    ]
    digests = {
        dsgd.train(frame, tmp_path / "model", overwrite=True, rank=4)["digest"] for frame in frames
    }
    columns = {"user_column": 0, "item_column": 1, "value_column": 2}
    digests.add(
        dsgd.train(numbered.set_index(0), tmp_path / "model", overwrite=True, rank=4, **columns)[
            "digest"
        ]
    )
    assert len(digests) == 1


def test_a_column_does_not_hide_an_index_level_with_other_values(tmp_path):
    counts = TRAIN.groupby(["user_id", "item_id"]).item_id.count()
    with pytest.raises(dsgd.JobFailedError, match="could be the item column"):
        dsgd.train(counts, tmp_path / "model", overwrite=True, objective="plays", rank=4)


@pytest.mark.parametrize("time", [1_796_169_600, 2026_12_01])
def test_unnamed_times_are_not_values(tmp_path, time):
    frame = TRAIN.assign(value=time).set_axis([0, 1, 2], axis="columns")
    with pytest.raises(dsgd.JobFailedError, match="column 2 looks like"):
        dsgd.train(frame, tmp_path / "model", overwrite=True, objective="plays", rank=4)


@pytest.mark.parametrize("value_type", ["bool", "uint8", "float16", "float32", "str"])
def test_unnamed_values_may_have_any_type(tmp_path, value_type):
    named = TRAIN.assign(value=1).astype({"value": value_type})
    frames = named, named.set_axis([0, 1, 2], axis="columns")
    statuses = [
        dsgd.train(frame, tmp_path / "model", overwrite=True, objective="plays", rank=4)
        for frame in frames
    ]
    assert statuses[0]["digest"] == statuses[1]["digest"]


def test_an_s3_location_that_pathlib_has_changed_is_refused(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(dsgd.UsageError, match="lacks a slash"):
        dsgd.train(TRAIN, "s3:/bucket/model", rank=4)


def test_a_column_of_mixed_types_is_read_as_text(tmp_path):
    frame = TRAIN.astype({"user_id": object}).replace({"user_id": {14: "guest", 15: 15.0}})
    dsgd.train(frame, tmp_path / "model", rank=4)
    user_ids = set(dsgd.load_factors(tmp_path / "model").users.ids)
    assert user_ids == {"guest", *map(str, range(300))} - {"14"}


def test_ids_of_every_numeric_type(tmp_path):
    dsgd.train(TRAIN.astype(float), tmp_path / "model", rank=4)
    model = dsgd.Model(tmp_path / "model")
    expected = model.recommend(7, top_k=200, exclude=[1, 2])
    assert not expected["fallback"] and len(expected["items"]) == 198
    for user in (7.0, np.float32(7), np.int16(7), np.array(7)):
        assert model.recommend(user, top_k=200, exclude=np.array([1.0, 2.0])) == expected
    assert model.find_similar_items(3.0, exclude=4.0) == model.find_similar_items(3, exclude=[4])
    assert model.recommend_for_new_user({3.0: 5}) == model.recommend_for_new_user({3: 5})
    assert dsgd.load_factors(tmp_path / "model").users.get_index(7.0) == 7
    for users in ([1, 2], (1,), np.array([1, 2]), TRAIN.user_id, None):
        with pytest.raises(TypeError, match="one id"):
            model.recommend(users)
    for user in (7.5, float("nan"), 2.0**53, np.float32(2**24)):
        with pytest.raises(dsgd.UsageError, match="the id"):
            model.recommend(user)


def test_exclusions(tmp_path):
    dsgd.train(TRAIN, tmp_path / "model", rank=4)
    model = dsgd.Model(tmp_path / "model")
    with pytest.raises(dsgd.DsgdError, match=r"entry 2: .* is not an integer"):
        model.recommend(7, exclude=[2, "two\nlines"])
    result = model.recommend(7, exclude=range(2, 300_000))
    assert sorted(item["id"] for item in result["items"]) == [0, 1]
    result = model.recommend(7, top_k=200, exclude_rated=TRAIN)
    assert result["items"] == model.recommend(7, 200, TRAIN.item_id[TRAIN.user_id == 7])["items"]
    with pytest.warns(dsgd.DsgdWarning, match="has user 7"):
        model.recommend(7, exclude_rated=TRAIN[TRAIN.user_id != 7])


def test_no_restriction_is_ignored(tmp_path):
    dsgd.train(TRAIN, tmp_path / "model", rank=4)
    model, path = dsgd.Model(tmp_path / "model"), tmp_path / "withdrawn"
    path.write_text("\n".join(map(str, range(1, 200))))
    assert [item["id"] for item in model.recommend(7, exclude_file=path)["items"]] == [0]
    assert model.recommend_for_users([7], exclude_file=path)["items"].to_pylist() == [[0]]
    with pytest.raises(dsgd.UsageError, match="both set"):
        model.recommend(7, exclude=[0], exclude_file=path)
    for option in ("group_items", "user_groups", "exclude_rated", "exclude_file"):
        for query in (model.recommend, model.recommend_for_users):
            with pytest.raises(dsgd.UsageError, match=f"{option} is an empty list"):
                query(7, **{option: []})


def test_batch_calls(tmp_path):
    dsgd.train(TRAIN, tmp_path / "model", rank=4)
    model = dsgd.Model(tmp_path / "model")
    table = model.recommend_for_users(top_k=3, exclude_rated=TRAIN, threads=2)
    assert table["id"].to_pylist() == list(range(300))
    expected = model.recommend(7, top_k=3, exclude_rated=TRAIN)["items"]
    assert table["items"][7].as_py() == [item["id"] for item in expected]
    with pytest.warns(dsgd.DsgdWarning, match="1 of the 3 ids"):
        selected = model.recommend_for_users(np.array([9.0, 999, 7, 9]), 3, exclude_rated=TRAIN)
    assert selected == table.take([9, 7, 9])
    assert len(model.recommend_for_users([])) == 0
    assert model.write_recommendations(tmp_path / "a", 3, exclude_rated=TRAIN)["row_count"] == 300
    assert pq.read_table(tmp_path / "a").sort_by("id") == table

    expected = model.find_similar_items(3, exclude=[8])["items"]
    [row] = model.find_similar_items_for_items([3], exclude=[8]).to_pylist()
    assert row["items"] == [item["id"] for item in expected]
    model.write_similar_items(tmp_path / "b")
    assert pq.read_table(tmp_path / "b").sort_by("id") == model.find_similar_items_for_items()


def test_load_factors_from_s3(s3_server, tmp_path, monkeypatch):  # noqa: F811
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in s3_server.make_environment().items():
        monkeypatch.setenv(name, value)
    location = f"s3://{s3_server.bucket}/model"
    for output in (location, tmp_path / "model"):
        dsgd.train(TRAIN, output, rank=4)
    actual, expected = dsgd.load_factors(location + "/"), dsgd.load_factors(tmp_path / "model")
    np.testing.assert_array_equal(actual.users.ids, expected.users.ids)
    np.testing.assert_array_equal(actual.items.features, expected.items.features)


@pytest.mark.parametrize("value", [False, True])
def test_a_boolean_is_no_publication_location(shared_cluster, tmp_path, monkeypatch, value):
    monkeypatch.chdir(tmp_path)
    client = dsgd.Cluster(shared_cluster.cluster_file)
    with pytest.raises(dsgd.UsageError, match=f"publish is {value}"):
        client.submit(TRAIN, "m", publish=value)


def test_errors_have_their_own_types(tmp_path, monkeypatch):
    with pytest.raises(dsgd.UsageError, match="rank"):
        dsgd.train(TRAIN, tmp_path / "model", rank=0)
    with pytest.raises(dsgd.UsageError, match="--no-such-option"):
        dsgd.train(TRAIN, tmp_path / "model", no_such_option=1)
    with pytest.raises(dsgd.JobFailedError, match=r"missing\.csv"):
        dsgd.train(tmp_path / "missing.csv", tmp_path / "model")
    monkeypatch.setenv("DSGD_BINARY", str(tmp_path / "missing"))
    with pytest.raises(dsgd.DsgdError, match="cannot find the executable"):
        dsgd.train(TRAIN, tmp_path / "model")


def test_cluster_job_from_a_data_frame(shared_cluster, tmp_path):
    cluster = dsgd.Cluster(shared_cluster.cluster_file, staging_directory=tmp_path)
    job = cluster.submit(TRAIN, "frame", request_id="frame", rank=8)
    assert cluster.submit(TRAIN, "frame", request_id="frame", rank=8).job_id == job.job_id
    with pytest.raises(dsgd.DsgdError, match="request"):
        cluster.submit(TRAIN, "frame", request_id="frame", rank=9)
    status = job.wait()
    assert os.listdir(tmp_path) == []
    assert status["digest"] == dsgd.train(TRAIN, tmp_path / "model", rank=8)["digest"]
    assert cluster.get_job(job.job_id).get_status()["state"] == "committed"
    assert cluster.load_factors("frame").users.features.shape == (300, 8)
    assert cluster.roll_back("frame", 1) == 2 == cluster.list_versions("frame")[-1]["version"]
    expected = dsgd.Model(tmp_path / "model").recommend(1)["items"]
    assert cluster.get_model("frame").recommend(1)["items"] == expected
    assert cluster.delete_version("frame", 2) == [2]
    assert cluster.roll_back("frame", 1) == 3
    assert cluster.delete_version("frame", 2, include_older=True) == [1]
    assert cluster.delete_model("frame") == [3]


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_package_runs_the_main_job(source, shared_cluster, tmp_path):
    checkout = tmp_path / "checkout"
    shutil.copytree(REPOSITORY / "python", checkout / "python")
    for name in ("pyproject.toml", "CMakeLists.txt", ".gitignore"):
        shutil.copy(REPOSITORY / name, checkout)
    pip_options = ["--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir", "--quiet"]
    environment = shared_cluster.get_environment() | {"PYTHONPATH": str(tmp_path / "site")}
    if source == "wheel":
        run_python("-m", "pip", "wheel", *pip_options, "--wheel-dir", tmp_path, checkout)
        [requirement] = tmp_path.glob("dsgd-*.whl")
        shutil.rmtree(checkout)
    else:
        git = ["git", "-C", checkout, "-c", "user.name=test", "-c", "user.email=test@localhost"]
        for arguments in (["init"], ["add", "."], ["commit", "--message=Test"]):
            subprocess.run([*git, *arguments], check=True)
        requirement = f"git+{checkout.as_uri()}"
        # The package must find the checkout's executable by itself.
        (checkout / "build/release").mkdir(parents=True)
        (checkout / "build/release/dsgd").symlink_to(DSGD_BINARY)
        del environment["DSGD_BINARY"]
    run_python("-m", "pip", "install", *pip_options, "--target", tmp_path / "site", requirement)
    assert (tmp_path / "site/dsgd/py.typed").exists()
    script = f"""import dsgd
cluster = dsgd.Cluster()
cluster.submit("synthetic:ratings=20000,seed=1", "{source}", rank=4).wait()
print(dsgd.__file__, cluster.load_factors("{source}").items.features.shape[1])"""
    output = run_python("-c", script, cwd=tmp_path, env=environment)
    assert output == f"{tmp_path}/site/dsgd/__init__.py 4\n"


def test_faiss_example_agrees_with_recommend(shared_cluster, tmp_path):
    plays = create_ratings("plays")[0]
    plays.assign(item_id="track-" + plays.item_id.astype(str)).to_csv(
        tmp_path / "p.csv", index=False
    )
    example = [
        REPOSITORY / "examples/plays_to_faiss.py",
        "p.csv",
        "--user",
        7,
        "--index",
        "t.faiss",
    ]
    options = {"cwd": tmp_path, "env": os.environ | {"PYTHONPATH": str(REPOSITORY / "python")}}
    output = run_python(*example, "--cluster", shared_cluster.cluster_file, **options)
    assert run_python(*example, **options) == output
    query = ["recommend", "tracks", "--user", 7, "--exclude-rated", tmp_path / "p.csv"]
    expected = shared_cluster.run_json(*query)["items"]
    assert output.split()[::2] == [item["id"] for item in expected]
    assert faiss.read_index(str(tmp_path / "t.faiss")).ntotal == len(
        np.load(tmp_path / "t.ids.npy")
    )
