"""Runs billing.py against a real cluster. `make python-test` builds the binary and the stubs."""

import contextlib
import json
import os
import random
import signal
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import billing
import pytest
import torpor

DIRECTORY = Path(__file__).parent
BINARY = os.environ.get("TORPOR_BINARY", DIRECTORY.parents[1] / "target/release/torpor")
# Only a hang reaches this, even on a loaded machine.
TIMEOUT_S = 120
SHARD_COUNT = 2
KILL_COUNT = 30
CUSTOMER_COUNT = 12


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.processes = []

    def run_command(self, *arguments):
        command = [BINARY, "cluster", *arguments, "--data-dir", self.directory / "cluster"]
        subprocess.run(command, check=True, timeout=TIMEOUT_S, stdout=subprocess.DEVNULL)

    def recover_regions(self, lost_names):
        """Returns the gap, once the stores count as lost and their successors take replicas."""
        lost_ids = ",".join(str(self.node_ids[name]) for name in lost_names)
        command = [BINARY, "recover", "--lost", lost_ids, "--yes", "--json"]
        command += ["--endpoints", self.endpoints[-1], f"--timeout={TIMEOUT_S}s"]
        deadline = time.monotonic() + TIMEOUT_S
        while (result := subprocess.run(command, capture_output=True, check=False)).returncode:
            assert time.monotonic() < deadline, result.stderr
            time.sleep(0.5)
        return json.loads(result.stdout.splitlines()[-1])

    def start_nodes(self, *extra_options):
        split_keys_path = self.directory / "split-keys"
        split_keys_path.write_text("charge/03\ncharge/06\ncharge/09\n")
        options = ["--base-port=0", "--memory=64MB", "--workers=2", *extra_options]
        self.run_command("up", "--detach", "--split-keys", split_keys_path, *options)
        nodes = json.loads((self.directory / "cluster/cluster.json").read_text())["nodes"]
        self.node_ids = {node["name"]: node["id"] for node in nodes}
        self.endpoints = [node["address"] for node in nodes if node["role"] == "store"]
        self.client = torpor.Client(self.endpoints, timeout=TIMEOUT_S)

    def create_feed(self, shard_count=SHARD_COUNT):
        options = {"shard_count": shard_count, "shard_by": "transaction", "initial_scan": True}
        self.client.create_feed("billing", ["charge/"], **options)

    def fetch_timestamp(self):
        return self.client.put("clock", "")

    def start_billing(self, shard, *options):
        command = [
            *(
                sys.executable,
                DIRECTORY / "billing.py",
                "--database",
                self.directory / f"{shard}.sqlite",
            ),
            *("--endpoints", ",".join(self.endpoints)),
            *(f"--shard={shard}", *options),
        ]
        self.processes.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        return self.processes[-1]

    def read_totals(self):
        cents, event_counts = Counter(), Counter()
        for path in self.directory.glob("[0-9].sqlite"):
            with contextlib.closing(sqlite3.connect(path, timeout=TIMEOUT_S)) as database:
                for customer, total, event_count in database.execute("SELECT * FROM totals"):
                    cents[customer] += total
                    event_counts[customer] += event_count
        return sorted((name, cents[name], count) for name, count in event_counts.items())

    def wait_for_acknowledgement(self, shard, timestamp):
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            feeds = self.client.list_feeds()
            states = [feed.shards[shard] for feed in feeds]
            if any(not it.scanning and it.acknowledged_ts >= timestamp for it in states):
                return
            assert time.monotonic() < deadline, f"shard {shard} has not acknowledged {timestamp}"
            time.sleep(0.02)


@pytest.fixture
def cluster(request):
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        cluster = Cluster(Path(directory))
        cleanup.callback(cluster.run_command, "down")
        cluster.start_nodes(*getattr(request, "param", ()))
        with cluster.client:
            yield cluster
        for process in cluster.processes:
            process.kill()
            process.communicate()


class Writer:
    """Adds, corrects and deletes charges, and knows the totals."""

    def __init__(self, client, rng):
        self.client = client
        self.rng = rng
        self.charges = {}
        self.event_counts = Counter()
        self.last_commit_ts = 0

    def commit_txn(self):
        changes = {}
        for _ in range(self.rng.randint(1, 4)):
            key = b"charge/%02d/%d" % (self.rng.randrange(CUSTOMER_COUNT), self.rng.randrange(40))
            changes[key] = None if self.rng.random() < 0.2 else self.rng.randint(-500, 100_000)
        writes = {key: None if cents is None else str(cents) for key, cents in changes.items()}
        self.last_commit_ts = self.client.commit(
            writes, partition_key=self.rng.randbytes(4)
        ).commit_ts
        self.charges.update(changes)
        self.event_counts.update(get_customer(key) for key in changes)

    def count_existing_rows(self):
        """Makes the expected events begin with an initial scan of the current charges."""
        keys = (key for key, cents in self.charges.items() if cents is not None)
        self.event_counts = Counter(map(get_customer, keys))

    def write_until(self, stop_event):
        while not stop_event.is_set():
            self.commit_txn()

    def get_expected_totals(self):
        totals = Counter()
        for key, cents in self.charges.items():
            totals[get_customer(key)] += cents or 0
        return sorted((name, totals[name], count) for name, count in self.event_counts.items())


def get_customer(key):
    return key.split(b"/")[1]


def kill_repeatedly(cluster, shard, writer, rng):
    """Half of the kills follow an acknowledgement, so that a slow machine also makes progress."""
    for _ in range(KILL_COUNT // SHARD_COUNT):
        process = cluster.start_billing(shard)
        if rng.random() < 0.5:
            cluster.wait_for_acknowledgement(shard, writer.last_commit_ts)
        time.sleep(rng.uniform(0, 0.7))
        process.kill()
        assert process.wait() == -signal.SIGKILL, process.stderr.read()


def test_totals_are_exact_after_kills_at_random_moments(cluster):
    seed = int(os.environ.get("TORPOR_SEED", random.getrandbits(32)))
    print(f"TORPOR_SEED={seed}")
    writer = Writer(cluster.client, random.Random(seed))
    for _ in range(200):
        writer.commit_txn()
    writer.count_existing_rows()
    cluster.create_feed()

    stop_event = threading.Event()
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(writer.write_until, stop_event)
        try:
            kills = [
                pool.submit(kill_repeatedly, cluster, shard, writer, random.Random(seed + shard))
                for shard in range(SHARD_COUNT)
            ]
            time.sleep(2)
            cluster.run_command("kill", "store-1")
            time.sleep(2)
            cluster.run_command("start", "store-1")
            for future in kills:
                future.result()
        finally:
            stop_event.set()
        writing.result()

    writer.commit_txn()
    assert cluster.read_totals(), "no killed process has committed anything"
    consume_until(cluster, cluster.fetch_timestamp())
    assert cluster.read_totals() == writer.get_expected_totals()


def consume_until(cluster, end_ts):
    """Runs all shards concurrently."""
    for process in [cluster.start_billing(it, f"--until={end_ts}") for it in range(SHARD_COUNT)]:
        assert process.wait(TIMEOUT_S) == 0, process.stderr.read()


def check_failure(process, expected_message):
    assert process.wait(TIMEOUT_S) == 1
    assert expected_message in process.stderr.read()


def test_second_process_fences_the_first_and_a_refused_start_fences_nobody(cluster):
    cluster.create_feed()
    first = cluster.start_billing(0)
    cluster.wait_for_acknowledgement(0, cluster.fetch_timestamp())
    second = cluster.start_billing(0)
    check_failure(first, "fenced")

    check_failure(cluster.start_billing(0, "--until=1"), "before its start")
    lost_database = cluster.directory / "empty.sqlite"
    check_failure(cluster.start_billing(0, "--database", lost_database), "needs_full_scan")
    check_failure(cluster.start_billing(1, "--database", cluster.directory / "0.sqlite"), "shard")
    cluster.wait_for_acknowledgement(0, cluster.fetch_timestamp())
    assert second.poll() is None


@pytest.mark.parametrize("shard_count", [SHARD_COUNT, SHARD_COUNT + 1])
def test_database_of_a_dropped_feed_is_refused(cluster, shard_count):
    cluster.create_feed()
    consume_until(cluster, cluster.client.put("charge/acme/1", "7"))
    cluster.client.drop_feed("billing")
    cluster.client.put("charge/acme/2", "5")
    cluster.create_feed(shard_count)
    for shard in range(SHARD_COUNT):
        process = cluster.start_billing(shard, f"--until={cluster.fetch_timestamp()}")
        check_failure(process, "checkpoint")
    assert cluster.read_totals() == [(b"acme", 7, 1)]


def test_process_leaves_a_hung_store(cluster):
    cluster.create_feed(shard_count=1)
    process = cluster.start_billing(0)
    for name in ("store-1", "store-2", "store-3"):
        cluster.wait_for_acknowledgement(0, cluster.fetch_timestamp())
        cluster.run_command("pause", name)
        cluster.wait_for_acknowledgement(0, cluster.client.put(f"charge/acme/{name}", "1"))
        cluster.run_command("resume", name)
    assert process.poll() is None
    assert cluster.read_totals() == [(b"acme", 3, 3)]


def test_unusable_credentials_end_the_program(cluster):
    cluster.create_feed()
    for name, text in [("ca.crt", "x"), ("tls.crt", "x"), ("tls.key", "")]:
        (cluster.directory / name).write_text(text)
    check_failure(cluster.start_billing(0, "--tls-dir", cluster.directory), "error: ")


def test_gap_stops_the_program(cluster):
    cluster.create_feed()
    cluster.run_command("stop", "store-3")
    consume_until(cluster, cluster.client.put("charge/lost/1", "7"))
    assert cluster.read_totals() == [(b"lost", 7, 1)]

    lost_names = ["store-1", "store-2"]
    for name in lost_names:
        cluster.run_command("kill", name)
    cluster.run_command("start", "store-3")
    for zone in ["zone-a", "zone-b"]:
        cluster.run_command("add-store", "--zone", zone)
    cluster.recover_regions(lost_names)
    check_failure(cluster.start_billing(0), "error: gap")


@pytest.fixture
def database():
    with contextlib.closing(sqlite3.connect(":memory:")) as database:
        database.executescript(billing.SCHEMA)
        yield database


def build_batch(checkpoint, *values):
    rows = [torpor.Row(b"charge/acme/1", value, 1) for value in values]
    return torpor.FeedBatch(rows, [], None, checkpoint)


def test_paused_process_adds_no_batch_after_its_successor(database):
    assert billing.commit_batch(database, None, build_batch("successor", b"5"))
    assert not billing.commit_batch(database, None, build_batch("predecessor", b"5"))
    assert database.execute("SELECT * FROM totals").fetchall() == [(b"acme", 5, 1)]


@pytest.mark.parametrize("value", [b"1_000", b"1.5", b"", b"%d" % 2**63, b"9" * 5000])
def test_value_that_is_no_decimal_number_of_64_bits_is_refused(database, value):
    with pytest.raises(SystemExit, match="charge/acme/1"):
        billing.commit_batch(database, None, build_batch("first", b"1", value))
    assert billing.commit_batch(database, None, build_batch("first"))
    assert database.execute("SELECT * FROM totals").fetchall() == []


def test_total_that_overflows_changes_nothing(database):
    values = [b"9" * 18] * 5
    billing.commit_batch(database, None, build_batch("first", *values))
    with pytest.raises(sqlite3.IntegrityError):
        billing.commit_batch(database, "first", build_batch("second", *values))
    assert database.execute("SELECT checkpoint FROM position").fetchall() == [("first",)]


@pytest.mark.parametrize("cluster", [["--tls"]], indirect=True)
def test_read_only_certificate_consumes_a_feed_that_an_administrator_created(cluster):
    tls_directory, certificate = cluster.directory / "cluster/tls", cluster.directory / "invoicing"
    rights = ["--role=read-only", "--prefix=charge/", "--feed=billing"]
    command = [BINARY, "cert", "client", certificate, "--ca", tls_directory / "ca", *rights]
    subprocess.run(command, check=True)
    with torpor.Client(
        cluster.endpoints, tls_dir=tls_directory / "admin", timeout=TIMEOUT_S
    ) as admin:
        admin.create_feed("billing", ["charge/"], initial_scan=True)
        until_option = f"--until={admin.put('charge/acme/1', '1200')}"
    process = cluster.start_billing(0, "--tls-dir", certificate, until_option)
    assert process.wait(TIMEOUT_S) == 0, process.stderr.read()
    assert cluster.read_totals() == [(b"acme", 1200, 1)]


def test_partly_acknowledged_scan_is_refused(cluster):
    for batch_index in range(11):
        cluster.client.commit({f"charge/acme/{batch_index}-{index}": "1" for index in range(1000)})
    cluster.create_feed(shard_count=1)
    with cluster.client.consume_feed("billing") as feed:
        assert len(next(feed).rows) < 11_000
        feed.acknowledge()
    check_failure(cluster.start_billing(0), "needs_full_scan")


def test_slow_commits_join_the_batches_that_have_arrived_meanwhile(monkeypatch):
    clock, backlog = mock.Mock(return_value=0), [build_batch(str(it), b"1") for it in range(50)]
    monkeypatch.setattr(billing, "time", mock.Mock(monotonic=clock))
    commits = []
    for batches in billing.join_batches(backlog):
        commits.append(batches)
        clock.return_value += 1
    assert commits == [backlog[:1], backlog[1:]]


def test_join_after_a_stalled_commit_ends_within_a_second(monkeypatch):
    clock = mock.Mock(return_value=0)
    monkeypatch.setattr(billing, "time", mock.Mock(monotonic=clock))

    def generate_batches():
        while True:
            clock.return_value += 0.125
            yield build_batch("checkpoint", b"1")

    commits = billing.join_batches(generate_batches())
    next(commits)
    clock.return_value += 30
    assert len(next(commits)) == 8


def test_join_of_a_backlog_is_bounded(monkeypatch):
    clock, batch = mock.Mock(return_value=0), build_batch("checkpoint", *[b"1"] * 10_000)
    monkeypatch.setattr(billing, "time", mock.Mock(monotonic=clock))
    batch_counts = []
    for batches in billing.join_batches([batch] * 26):
        batch_counts.append(len(batches))
        clock.return_value += 1
    assert batch_counts == [1, 10, 10, 5]
