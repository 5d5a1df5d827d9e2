"""The status page of a real cluster, in headless Chromium."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from playwright.sync_api import expect, sync_playwright

BINARY = Path(__file__).resolve().parents[2] / "target/release/torpor"
MARKUP_KEY = "<img src=x onerror=\"document.title='injected'\"></code><script>alert(1)</script>"
expect.set_options(timeout=60_000)


class Cluster:
    def __init__(self, directory):
        self.data_directory = directory / "cluster"
        split_keys_file = directory / "split-keys"
        split_keys_file.write_text(f"{MARKUP_KEY}\nb\nc\n")
        self.environment = dict(os.environ)
        options = ["--detach", "--base-port=0", "--memory=64MB", "--split-keys", split_keys_file]
        self.startup_output = self.run_cluster_command("up", *options)
        self.manifest = json.loads((self.data_directory / "cluster.json").read_text())
        self.environment["TORPOR_ENDPOINTS"] = ",".join(self.manifest["endpoints"])

    def run_command(self, *arguments):
        return subprocess.check_output([BINARY, *arguments], env=self.environment, text=True)

    def run_cluster_command(self, *arguments):
        return self.run_command("cluster", *arguments, "--data-dir", self.data_directory)

    def get_url(self, name):
        (node,) = (node for node in self.manifest["nodes"] if node["name"] == name)
        return f"http://{node['http_address']}/"


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.run_cluster_command("down")


@pytest.fixture
def page():
    executable_path = shutil.which("chromium")
    assert executable_path, "chromium is not on PATH"
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable_path).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def test_page_shows_the_cluster_and_loads_nothing_from_outside(cluster, page):
    url = cluster.get_url("placement-1")
    assert f"Status page: {url}" in cluster.startup_output
    requests = []
    page.on("request", lambda request: requests.append(request))
    page.goto(url)
    expect(page.locator("#verdict")).to_have_text("Healthy")
    expect(page.locator("#zones section")).to_have_count(3)
    expect(page.locator("#key-map div")).to_have_count(4)
    expect(page.locator("#lag-plot polyline")).not_to_have_count(0)
    assert all(request.url.startswith(url) and request.method == "GET" for request in requests)

    cluster.run_cluster_command("kill", "placement-1")
    expect(page.locator("#verdict")).to_have_text("No data")


def test_key_that_looks_like_html_stays_text(cluster, page):
    cluster.run_command("feed", "create", "billing", "--prefix", MARKUP_KEY)
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("#feeds")).to_contain_text(MARKUP_KEY)
    page.locator("#key-map div").nth(1).hover()
    expect(page.locator("#cell-details")).to_contain_text(MARKUP_KEY)
    cluster.run_command("put", MARKUP_KEY, "value")
    expect(page.locator("#busiest")).to_contain_text(MARKUP_KEY)
    assert page.locator("body img, body script").count() == 0
    assert page.title() == "Torpor"


def test_contended_key_that_looks_like_html_stays_text(cluster, page):
    def add_contended_key(route):
        document = route.fetch().json()
        document["cluster"]["contended_keys"] = [{"key": MARKUP_KEY, "conflicts": 7}]
        route.fulfill(json=document)

    page.route("**/status.json", add_contended_key)
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("#contended-keys")).to_contain_text(MARKUP_KEY)
    assert page.locator("body img, body script").count() == 0
    page.unroute_all(behavior="ignoreErrors")


def test_page_names_the_region_without_a_majority(cluster, page):
    page.goto(cluster.get_url("store-1"))
    for name in ["store-2", "store-3"]:
        cluster.run_cluster_command("kill", name)
    expect(page.locator("#notice")).to_contain_text("a majority of its replicas is unreachable")
    expect(page.locator("#verdict")).to_have_text("Unconfirmed")
    expect(page.locator("#zones .badge.red")).to_have_count(2)
    expect(page.locator("#lag-figures .red")).to_have_count(1)
    expect(page.locator("#region-figures")).to_contain_text("0hibernated")
    expect(page.locator("#region-figures")).to_contain_text("4without a majority")
    expect(page.locator("#key-map div:not(.unknown, .awake, .hot)")).to_have_count(0)

    command = [BINARY, "put", "a", "1", "--timeout=120s"]
    with subprocess.Popen(command, env=cluster.environment) as writer:
        try:
            expect(page.locator("#throughput-figures .red")).not_to_have_text("0")
            expect(page.locator("#throughput-figures .orange")).to_have_text("0")
        finally:
            writer.kill()


def test_verdict_is_withdrawn_before_the_request_to_a_frozen_node_times_out(cluster, page):
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("#verdict")).to_have_text("Healthy")
    cluster.run_cluster_command("pause", "store-1")
    expect(page.locator("#notice")).to_contain_text("its answer is overdue")
    expect(page.locator("#verdict")).to_have_text("No data")
    cluster.run_cluster_command("resume", "store-1")
    expect(page.locator("#verdict")).to_have_text("Healthy")


def test_failed_feed_degrades_the_verdict_and_unloaded_feeds_are_unknown(cluster, page):
    cluster.run_command("feed", "create", "billing", "--max-hold=1s")
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("#notice")).to_contain_text("failed shards of named feeds: 1")
    expect(page.locator("#verdict")).to_have_text("Degraded")
    for name in ["placement-2", "placement-3"]:
        cluster.run_cluster_command("kill", name)
    expect(page.locator("#feeds")).to_contain_text("Unknown")


def test_unconfirmed_data_is_dimmed_when_it_is_old_and_keys_keep_their_spaces(cluster, page):
    def answer_unconfirmed(route):
        document = route.fetch().json()
        document["cluster"] |= {"confirmed": False, "health": "unconfirmed"}
        document["cluster"]["contended_keys"] = [{"key": "a   b", "conflicts": 7}]
        route.fulfill(json=document)

    # The later route takes the first request, and every further one stays unanswered.
    page.route("**/status.json", lambda route: None)
    page.route("**/status.json", answer_unconfirmed, times=1)
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("body")).to_have_class("stale")
    assert page.locator("#verdict").inner_text() == "Unconfirmed"
    assert page.locator("#contended-keys code").inner_text() == "a   b"
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("width", [360, 1280])
def test_long_feed_name_hides_no_column(cluster, page, width):
    cluster.run_command("feed", "create", "w" * 64, "--prefix", "k" * 64)
    page.set_viewport_size({"width": width, "height": 1600})
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("#feeds")).to_contain_text("active")
    assert page.locator("#feeds").evaluate(
        "table => table.offsetWidth < table.parentElement.clientWidth"
    )
    assert page.evaluate("document.documentElement.scrollWidth") <= width


@pytest.mark.parametrize("selector", ["#identity", "#feeds code", "#zones section:first-child h2"])
def test_refresh_keeps_the_selected_text(cluster, page, selector):
    cluster.run_command("feed", "create", "billing", "--prefix", "charge/")
    page.goto(cluster.get_url("store-1"))
    expect(page.locator("#feeds")).to_contain_text("charge/")
    expected = page.locator(selector).evaluate(
        "it => { getSelection().selectAllChildren(it); return getSelection().toString(); }"
    )
    for _ in range(3):
        page.wait_for_event("response")
    assert expected and page.evaluate("getSelection().toString()") == expected

    page.evaluate("getSelection().removeAllRanges()")
    cluster.run_command("feed", "drop", "billing")
    expect(page.locator("#feeds")).to_contain_text("None")


def test_details_of_a_cell_follow_its_state(cluster, page):
    hot_counts = [1]

    def set_hot_count(route):
        document = route.fetch().json()
        for cell in document["key_map"]["cells"]:
            cell["hot"] = hot_counts[-1]
        route.fulfill(json=document)

    page.route("**/status.json", set_hot_count)
    page.goto(cluster.get_url("store-1"))
    page.locator("#key-map div").nth(1).hover()
    expect(page.locator("#cell-details")).to_contain_text("hot: 1")
    hot_counts.append(0)
    expect(page.locator("#cell-details")).to_contain_text("hot: 0")
    page.unroute_all(behavior="ignoreErrors")
