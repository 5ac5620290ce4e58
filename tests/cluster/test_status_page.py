"""The status page in a real browser."""

import datetime
import http.server
import json
import re
import ssl
import threading

import pytest
from support.browser import BROWSER, Browser
from support.local_cluster import run_dsgd, wait_until

pytestmark = pytest.mark.skipif(not BROWSER, reason="chromium is not on PATH")

SMALL_JOB = ("synthetic:ratings=20000", "--rank", 8, "--validation-fraction", 0.1)
TIME_PATTERN = r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d"


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    browser = Browser(tmp_path_factory.mktemp("profile"))
    yield browser
    browser.close()


@pytest.fixture
def overview(start_cluster, browser):
    """Opens a follower's page, and returns the overview that a mock leader gives that follower."""
    cluster = start_cluster(2, "--meta-nodes", 3)
    commit_version(cluster, "m")
    leader = cluster.get_leader()
    overview = json.loads(cluster.request(leader, "/v1/overview")[1])

    class OverviewHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(overview).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    directory = cluster.get_config_path(leader).parent
    context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), OverviewHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        follower = next(name for name in cluster.list_nodes("meta") if name != leader)
        cluster.update_config(follower, meta_http_addresses=[f"127.0.0.1:{server.server_port}"] * 3)
        cluster.restart_node(follower)
        browser.open_page(cluster, follower)
        yield overview
        server.shutdown()


def commit_version(cluster, model, *options):
    return cluster.run_json(
        "submit", *SMALL_JOB, "--model", model, "--epochs", 4, "--wait", *options
    )


def start_long_job(cluster):
    return cluster.run_json("submit", *SMALL_JOB, "--model", "long", "--epochs", 10000)["job_id"]


def get_url(cluster, name):
    return f"https://{cluster.read_config(name)['http_address']}/"


def parse_time(text):
    return datetime.datetime.fromisoformat(re.search(TIME_PATTERN, text).group() + "Z")


def test_commands_print_the_addresses_and_every_meta_node_serves_the_page(shared_cluster, browser):
    start_output = run_dsgd("cluster", "start", "--directory", shared_cluster.directory).stdout
    status_output = shared_cluster.run("cluster", "status").stdout
    for name in shared_cluster.list_nodes("meta"):
        assert get_url(shared_cluster, name) in start_output
        assert get_url(shared_cluster, name) in status_output
        earliest_time = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
        browser.open_page(shared_cluster, name)
        assert browser.get_text("#health.healthy") == "8 of 8 nodes are live."
        assert parse_time(browser.get_text("#data-time")) >= earliest_time


def test_a_committed_job_shows_its_curves_dates_and_a_full_bar(shared_cluster, browser):
    job = commit_version(shared_cluster, "single")
    browser.open_page(shared_cluster, "meta-0", f"/?job={job['job_id']}")
    assert f"validation rmse: {job['validation']['rmse']:.5g}" in browser.get_text("figcaption")
    assert browser.map_elements("#job-section polyline", "element.points.length") == [4, 4]
    assert browser.map_elements("#workers td:first-child") == shared_cluster.list_workers()
    assert browser.get_text("#progress") == "100%, 4 of 4 epochs"
    assert "Current epoch" not in browser.get_text("#workers")
    submitted_at = datetime.datetime.fromisoformat(job["submitted_at"])
    finished_at = submitted_at + datetime.timedelta(seconds=job["seconds"]["total"])
    assert parse_time(browser.get_text("#submitted-fact")) == submitted_at.replace(microsecond=0)
    assert abs((parse_time(browser.get_text("#finish-fact")) - finished_at).total_seconds()) <= 1
    assert browser.map_elements("[src]", "element.getAttribute('src')") == ["/status.js"]


def test_a_refused_job_shows_its_checks(shared_cluster, browser):
    commit_version(shared_cluster, "checked")
    job = ["submit", *SMALL_JOB, "--model=checked", "--quality-threshold=0.01", "--wait"]
    status = shared_cluster.run_json(*job, expected_exit_code=1)
    browser.open_page(shared_cluster, "meta-0", f"/?job={status['job_id']}")
    assert browser.map_elements("#checks td:nth-child(4)") == ["passed", "passed", "failed"]
    cells = ["quality_threshold", f"{status['validation']['rmse']:.4g}", "0.01"]
    assert browser.map_elements("#checks tr:last-child td")[:3] == cells


def test_a_running_job_has_a_finish_time_and_a_queued_one_no_duration(shared_cluster, browser):
    running_id, queued_id = start_long_job(shared_cluster), start_long_job(shared_cluster)
    try:
        browser.open_page(shared_cluster, "meta-0")
        browser.wait_for_text("#finish-fact", ", in ")
        assert parse_time(browser.get_text("#finish-fact")) > parse_time(
            browser.get_text("#source")
        )
        assert browser.get_text(f"#jobs-{queued_id} [data-label=Duration]") == "0.00s"
        assert browser.get_text(f"#jobs-{queued_id} [data-label='In queue']") != "0.00s"
    finally:
        for job_id in (queued_id, running_id):
            shared_cluster.run("job", "cancel", job_id)


def test_a_model_is_charted_by_version_with_its_rollback(shared_cluster, browser):
    for seed in range(3):
        commit_version(shared_cluster, "nightly", "--seed", seed, "--keep-versions", 2)
    shared_cluster.run("model", "rollback", "nightly", "--version", 2)
    browser.open_page(shared_cluster, "meta-0")
    assert "rollback to version 2" in browser.get_text("#models-nightly")
    captions = browser.map_elements("#charts-nightly figcaption")
    assert [caption.split(":")[0] for caption in captions] == ["rmse", "run time in seconds"]
    assert browser.map_elements("#charts-nightly polyline", "element.points.length") == [4, 3]
    assert re.fullmatch("version 4: .* rollback to version 2", browser.get_text("circle.marked"))

    browser.evaluate("document.querySelector('#models-nightly a').click()")
    browser.wait_for_text("#versions", "rollback")
    assert browser.map_elements("#versions td:first-child") == ["4", "3", "2", "1 (deleted)"]
    assert browser.map_elements("#jobs [data-label=Model]") == ["nightly"] * 3


def test_older_jobs_are_on_further_pages(shared_cluster, browser):
    for _ in range(21):
        shared_cluster.run("job", "cancel", start_long_job(shared_cluster))
    browser.open_page(shared_cluster, "meta-0")
    job_ids = browser.map_elements("#jobs td:first-child")
    browser.evaluate("document.getElementById('older-jobs').click()")
    browser.wait_for_text("#newer-jobs", "Newer")
    wait_until(lambda: browser.map_elements("#nodes"), "the end of the page")
    job_ids += browser.map_elements("#jobs td:first-child")
    assert job_ids == [job["job_id"] for job in reversed(shared_cluster.run_json("job", "list"))]


def test_a_refresh_keeps_the_selection_and_the_focus(shared_cluster, browser):
    job_id = commit_version(shared_cluster, "selected")["job_id"]
    browser.open_page(shared_cluster, "meta-0")
    browser.evaluate(f"""
        document.querySelector('#jobs-{job_id} [data-label=Model] a').focus();
        getSelection().selectAllChildren(document.querySelector('#jobs-{job_id} td'));""")
    newer_id = commit_version(shared_cluster, "newer")["job_id"]
    browser.wait_for_text(f"#jobs-{newer_id}", "committed")
    assert browser.map_elements("#jobs td:first-child")[:2] == [newer_id, job_id]
    assert browser.evaluate("getSelection().toString()") == job_id
    assert browser.evaluate("document.activeElement.textContent") == "selected"


@pytest.mark.parametrize("width", [390, 1001, 1280])
def test_long_text_from_a_user_stays_text_and_fits(shared_cluster, browser, tmp_path, width):
    model = "w" * 128
    commit_version(shared_cluster, model)
    missing_input = tmp_path / f"<i id=injected>{'x' * 200}.csv"
    shared_cluster.run("submit", missing_input, "--model", model, "--wait", expected_exit_code=1)
    for path in ("/", f"/?model={model}"):
        browser.open_page(shared_cluster, "meta-0", path, width)
        assert "<i id=injected>" in browser.get_text("#jobs")
        assert browser.map_elements("#injected") == []
        assert browser.map_elements("html", "element.scrollWidth - element.clientWidth") == [0]


def test_a_healthy_ingest_and_a_finished_straggler_raise_no_alarm(browser, overview):
    def show_job(state, segment_count):
        overview["under_replicated_segment_count"] = segment_count
        overview["jobs"][0]["state"] = overview["job"]["state"] = state
        browser.wait_for_text("#job-section h2", state)
        return browser.get_text(".alert, .straggler").strip()

    assert show_job("ingesting", 2) == ""
    overview["job"]["workers"][1]["is_slow"] = True
    alarms = show_job("training", 2)
    assert "Segments short of replicas: 2" in alarms
    assert "Given no new work after a slowdown: worker-1" in alarms
    assert show_job("committed", 0) == ""


def test_the_first_line_names_every_node_that_is_not_live(start_cluster, browser):
    cluster = start_cluster(4, "--meta-nodes", 1)
    browser.open_page(cluster, "meta-0")
    cluster.run("cluster", "drain", "worker-0")
    cluster.kill("worker-1", "worker-3")
    expected = "worker-1, worker-3 are dead. worker-0 is drained. 2 of 5 nodes are live."
    browser.wait_for_text("#health.alert", expected)
    assert browser.evaluate("document.body.innerText").splitlines()[0] == expected


def test_the_page_outlasts_the_leader_and_the_quorum(start_cluster, browser):
    cluster = start_cluster(1, "--meta-nodes", 3)
    leader = cluster.get_leader()
    others = [name for name in cluster.list_nodes("meta") if name != leader]
    browser.open_page(cluster, leader)
    cluster.kill(leader)
    browser.wait_for_text("#connection", "does not answer")
    assert browser.get_text("#data-time") in browser.get_text("#connection")
    assert len(browser.map_elements("#nodes tbody tr")) == 4
    urls = [get_url(cluster, name) for name in others]
    assert browser.map_elements("#connection a", "element.href") == urls

    browser.open_page(cluster, others[0])
    browser.wait_for_text("#health", f"{leader} is dead")
    cluster.kill(others[1])
    browser.wait_for_text("#connection", f"{others[0]} cannot reach a leader")
    assert len(browser.map_elements("#nodes tbody tr")) == 4
    cluster.start()
    browser.wait_for_text("#health", "4 of 4 nodes are live")
    assert browser.get_text("#connection") == ""
