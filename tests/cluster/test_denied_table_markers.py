"""A partition whose table root cannot be inspected is not taken for plain files."""
# ruff: noqa: F811

import json
import uuid

from support.local_cluster import run_dsgd, run_dsgd_json
from support.s3_server import make_error_reply, run_proxy, s3_server  # noqa: F401


def test_a_partition_below_a_denied_root_needs_a_file_list(s3_server, tmp_path):
    key = f"denied/country=de/part-00000-{uuid.UUID(int=1)}-c000.csv"
    s3_server.put_object(key, b"user_id,item_id,value\n1,1,3\n1,2,4\n2,1,5\n")
    s3_server.put_object("denied/_delta_log/00000000000000000000.json", b"{}")
    file_list = tmp_path / "live.files.json"
    file_list.write_text(json.dumps({"files": [{"path": f"s3://{s3_server.bucket}/{key}"}]}))

    def enforce_policy(method, path):
        return None if "country" in path else make_error_reply(403, "AccessDenied")

    command = ["train", "--output", tmp_path / "model"]
    with run_proxy(s3_server, enforce_policy) as environment:
        for name in ("denied/country=de", key):
            location = f"s3://{s3_server.bucket}/{name}"
            error = run_dsgd(*command, location, env=environment, expected_exit_code=1).stderr
            assert "/denied/ is denied" in error and "file list" in error
        assert run_dsgd_json(*command, file_list, env=environment)["rating_count"] == 3
