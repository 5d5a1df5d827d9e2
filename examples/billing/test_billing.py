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
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import billing
import grpc
import pytest
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

DIRECTORY = Path(__file__).parent
BINARY = os.environ.get("TORPOR_BINARY", DIRECTORY.parents[1] / "target/release/torpor")
# Only a hang reaches this, even on a loaded machine.
TIMEOUT_S = 120
SHARD_COUNT = 2
KILL_COUNT = 30
CUSTOMER_COUNT = 12

os.environ["no_grpc_proxy"] = "127.0.0.1"  # noqa: SIM112 (gRPC reads the lowercase name)


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.database_path = directory / "billing.sqlite"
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
        # The last store runs whenever a test uses the stub.
        self.stub = torpor_pb2_grpc.TorporStub(grpc.insecure_channel(self.endpoints[-1]))

    def start_billing(self, shard, *options):
        command = [
            *(sys.executable, DIRECTORY / "billing.py", "--database", self.database_path),
            *("--endpoints", ",".join(self.endpoints)),
            *(f"--shards={SHARD_COUNT}", f"--shard={shard}", *options),
        ]
        self.processes.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        return self.processes[-1]

    def run_query(self, query):
        with contextlib.closing(sqlite3.connect(self.database_path, timeout=TIMEOUT_S)) as database:
            return database.execute(query).fetchall()

    def wait_for_acknowledgement(self, shard, timestamp):
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            feeds = self.stub.ListFeeds(torpor_pb2.ListFeedsRequest(), timeout=TIMEOUT_S).feeds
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
        yield cluster
        for process in cluster.processes:
            process.kill()
            process.communicate()


class Writer:
    """Adds, corrects and deletes charges, and knows the totals."""

    def __init__(self, stub, rng):
        self.stub = stub
        self.rng = rng
        self.charges = {}
        self.event_counts = Counter()
        self.last_commit_ts = 0

    def commit_txn(self):
        changes = {}
        for _ in range(self.rng.randint(1, 4)):
            key = b"charge/%02d/%d" % (self.rng.randrange(CUSTOMER_COUNT), self.rng.randrange(40))
            changes[key] = None if self.rng.random() < 0.2 else self.rng.randint(-500, 100_000)
        request = torpor_pb2.CommitRequest(partition_key=self.rng.randbytes(4))
        request.identity.id = uuid.uuid4().bytes
        request.identity.first_try_ms = int(time.time() * 1000)
        for key, cents in changes.items():
            mutation = request.mutations.add()
            if cents is None:
                mutation.delete.key = key
            else:
                mutation.put.key, mutation.put.value = key, b"%d" % cents
        self.last_commit_ts = self.stub.Commit(request, timeout=TIMEOUT_S).commit_ts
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


def create_feed_request(stub):
    return torpor_pb2.CreateFeedRequest(
        name="billing",
        prefixes=[b"charge/"],
        shard_count=SHARD_COUNT,
        shard_by=torpor_pb2.SHARD_BY_TRANSACTION,
        initial_scan=True,
        request_ts=billing.fetch_timestamp(stub),
    )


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
    writer = Writer(cluster.stub, random.Random(seed))
    for _ in range(200):
        writer.commit_txn()
    writer.count_existing_rows()
    cluster.stub.CreateFeed(create_feed_request(cluster.stub), timeout=TIMEOUT_S)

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
    assert cluster.run_query("SELECT * FROM totals"), "no killed process has committed anything"
    for shard in range(SHARD_COUNT):
        # The database can already be past the last commit, so the end is a later timestamp.
        request = torpor_pb2.MultiGetRequest(keys=[b"charge/"])
        end_ts = cluster.stub.MultiGet(request, timeout=TIMEOUT_S).read_ts
        process = cluster.start_billing(shard, f"--until={end_ts}")
        assert process.wait(TIMEOUT_S) == 0, process.stderr.read()
    totals = cluster.run_query("SELECT customer, cents, event_count FROM totals ORDER BY customer")
    assert totals == writer.get_expected_totals()


def test_second_process_fences_the_first_and_a_lost_database_is_refused(cluster):
    first = cluster.start_billing(0)
    cluster.wait_for_acknowledgement(0, 1)
    second = cluster.start_billing(0)
    assert first.wait(TIMEOUT_S) == 1
    assert "fenced" in first.stderr.read()

    second.kill()
    second.wait()
    cluster.database_path = cluster.directory / "empty.sqlite"
    third = cluster.start_billing(0)
    assert third.wait(TIMEOUT_S) == 1
    assert "the database has no checkpoint" in third.stderr.read()


def consume_until(cluster, end_ts, *options):
    """Runs all shards concurrently."""
    options = (f"--until={end_ts}", *options)
    for process in [cluster.start_billing(shard, *options) for shard in range(SHARD_COUNT)]:
        assert process.wait(TIMEOUT_S) == 0, process.stderr.read()


def test_gap_stops_the_program_and_accepting_it_makes_the_totals_exact(cluster):
    writer = Writer(cluster.stub, random.Random(0))
    for _ in range(50):
        writer.commit_txn()
    # A read at the surviving store waits until it has applied the commits.
    survivor_id = cluster.node_ids["store-3"]
    scan = torpor_pb2.ScanRequest(options=torpor_pb2.ReadOptions(store_id=survivor_id))
    cluster.stub.Scan(scan, timeout=TIMEOUT_S)
    cluster.run_command("stop", "store-3")
    with grpc.insecure_channel(cluster.endpoints[0]) as channel:
        stub = torpor_pb2_grpc.TorporStub(channel)
        stub.Put(torpor_pb2.PutRequest(key=b"charge/lost/1", value=b"7"), timeout=TIMEOUT_S)
        stub.CreateFeed(create_feed_request(stub), timeout=TIMEOUT_S)
        end_ts = stub.MultiGet(torpor_pb2.MultiGetRequest(keys=[b"a"]), timeout=TIMEOUT_S).read_ts
    consume_until(cluster, end_ts)
    assert (b"lost", 7) in cluster.run_query("SELECT customer, cents FROM totals")

    lost_names = ["store-1", "store-2"]
    for name in lost_names:
        cluster.run_command("kill", name)
    cluster.run_command("start", "store-3")
    for zone in ["zone-a", "zone-b"]:
        cluster.run_command("add-store", "--zone", zone)
    gap_ts = cluster.recover_regions(lost_names)["to_ts"]
    writer.count_existing_rows()
    for _ in range(50):
        writer.commit_txn()

    process = cluster.start_billing(0)
    assert process.wait(TIMEOUT_S) == 1
    message = process.stderr.read()
    assert f"--accept-gap {gap_ts}" in message
    assert "[b'charge/03', b'charge/06')" in message
    consume_until(cluster, writer.last_commit_ts, f"--accept-gap={gap_ts}")
    for _ in range(10):
        writer.commit_txn()
    consume_until(cluster, writer.last_commit_ts)
    totals = cluster.run_query("SELECT customer, cents, event_count FROM totals ORDER BY customer")
    assert totals == writer.get_expected_totals()


def test_process_that_fails_to_start_fences_nobody(cluster):
    first = cluster.start_billing(0)
    cluster.wait_for_acknowledgement(0, 1)
    second = cluster.start_billing(0, "--until=1")
    assert second.wait(TIMEOUT_S) == 1
    assert "before its start" in second.stderr.read()
    cluster.wait_for_acknowledgement(0, billing.fetch_timestamp(cluster.stub))
    assert first.poll() is None


def test_process_that_starts_slowly_does_not_fence_its_successor(cluster):
    cluster.start_billing(0)
    cluster.wait_for_acknowledgement(0, 1)
    shard = billing.FeedShard("billing", 0, SHARD_COUNT)
    ledger = billing.Ledger(cluster.database_path, shard)
    stub = torpor_pb2_grpc.TorporStub(grpc.insecure_channel(cluster.endpoints[0]))

    def start_successor_first(request, timeout):
        cluster.start_billing(0)
        assert cluster.processes[0].wait(TIMEOUT_S) == 1
        cluster.wait_for_acknowledgement(0, billing.fetch_timestamp(cluster.stub))
        return cluster.stub.GetTimestamp(request, timeout=timeout)

    stub.GetTimestamp = start_successor_first
    with pytest.raises(billing.BillingError, match="fenced"):
        billing.consume_feed(stub, ledger, shard, billing.Options(0, [], None))
    cluster.wait_for_acknowledgement(0, billing.fetch_timestamp(cluster.stub))
    assert cluster.processes[1].poll() is None


def test_database_is_owned_by_the_highest_session(tmp_path):
    shard = billing.FeedShard("billing", 0, 1)
    first, second = (billing.Ledger(tmp_path / "billing.sqlite", shard) for _ in range(2))
    first.take_shard(20)
    with pytest.raises(billing.BillingError, match="fenced"):
        second.take_shard(10)
    first.commit_batch(first.read_position(), billing.Batch(), "checkpoint")
    assert second.read_position().checkpoint == "checkpoint"


def test_database_without_a_source_row_refuses_another_feed_and_keeps_its_own(tmp_path):
    path, shard = tmp_path / "billing.sqlite", billing.FeedShard("billing", 0, 1)
    ledger = billing.Ledger(path, shard)
    ledger.take_shard(1)
    ledger.commit_batch(ledger.read_position(), billing.Batch(), "checkpoint")
    with sqlite3.connect(path) as connection:
        connection.execute("DELETE FROM source")
    with pytest.raises(billing.BillingError, match="--feed billing"):
        billing.Ledger(path, billing.FeedShard("other", 0, 1)).take_shard(2)
    billing.Ledger(path, shard).take_shard(3)


@pytest.mark.parametrize("value", [b"1_000", b"1.5", b"", b"%d" % 2**63, b"9" * 5000])
def test_value_that_is_no_decimal_number_of_64_bits_is_refused(value):
    with pytest.raises(billing.BillingError, match="charge/acme/1"):
        billing.parse_cents(b"charge/acme/1", value)


def test_total_that_overflows_changes_nothing(tmp_path):
    ledger = billing.Ledger(tmp_path / "billing.sqlite", billing.FeedShard("billing", 0, 1))
    ledger.take_shard(1)
    batch, start = billing.Batch(), ledger.read_position()
    batch.add_change(b"charge/acme/1", None, b"%d" % 2**62)
    ledger.commit_batch(start, batch, "first")
    with pytest.raises(billing.BillingError, match="acme"):
        ledger.commit_batch(start, batch, "second")
    assert ledger.read_position().checkpoint == "first"


@pytest.mark.parametrize("cluster", [["--tls"]], indirect=True)
def test_read_only_certificate_consumes_a_feed_that_an_administrator_created(cluster):
    tls_directory, certificate = cluster.directory / "cluster/tls", cluster.directory / "invoicing"
    rights = ["--role=read-only", "--prefix=charge/", "--feed=billing"]
    admin = ["--endpoints", cluster.endpoints[0], "--tls-dir", tls_directory / "admin"]
    admin.append(f"--timeout={TIMEOUT_S}s")
    for arguments in (
        ["cert", "client", certificate, "--ca", tls_directory / "ca", *rights],
        ["feed", "create", "billing", "--prefix=charge/", "--initial-scan", *admin],
        ["put", "charge/acme/1", "1200", "--json", *admin],
    ):
        output = subprocess.check_output([BINARY, *arguments])
    until_option = f"--until={json.loads(output)['commit_ts']}"
    process = cluster.start_billing(0, "--shards=1", "--tls-dir", certificate, until_option)
    assert process.wait(TIMEOUT_S) == 0, process.stderr.read()
    assert cluster.run_query("SELECT customer, cents FROM totals") == [(b"acme", 1200)]

    cluster.database_path = cluster.directory / "empty.sqlite"
    process = cluster.start_billing(0, "--shards=1", "--tls-dir", certificate)
    assert process.wait(TIMEOUT_S) == 1
    assert "the database has no checkpoint" in process.stderr.read()


@pytest.mark.parametrize("cluster", [["--tls"]], indirect=True)
def test_start_without_a_certificate_ends(cluster, monkeypatch):
    monkeypatch.setattr(billing, "START_TIMEOUT_S", 0)
    shard = billing.FeedShard("billing", 0, 1)
    ledger = billing.Ledger(cluster.database_path, shard)
    with pytest.raises(billing.BillingError, match="--tls-dir"):
        billing.run_consumer(cluster.endpoints, ledger, shard, billing.Options(0, [], None))


def test_database_of_other_shards_or_of_an_earlier_feed_is_refused(cluster):
    cluster.stub.CreateFeed(create_feed_request(cluster.stub), timeout=TIMEOUT_S)
    first = cluster.start_billing(0, f"--until={billing.fetch_timestamp(cluster.stub)}")
    assert first.wait(TIMEOUT_S) == 0, first.stderr.read()
    drop = torpor_pb2.DropFeedRequest(
        name="billing", request_ts=billing.fetch_timestamp(cluster.stub)
    )
    cluster.stub.DropFeed(drop, timeout=TIMEOUT_S)
    for option in ("--shards=3", "--feed=other", "--feed=billing"):
        process = cluster.start_billing(1, option)
        assert process.wait(TIMEOUT_S) == 1
        assert "the database holds the totals of" in process.stderr.read()


def test_refused_start_without_the_right_to_create_fences_nobody(cluster, monkeypatch):
    monkeypatch.setattr(billing, "create_feed", lambda *_: None)
    running_process = cluster.start_billing(0)
    cluster.wait_for_acknowledgement(0, 1)
    for shard_count, message in [(1, "has 2 shards"), (2, "the database has no checkpoint")]:
        shard = billing.FeedShard("billing", 0, shard_count)
        ledger = billing.Ledger(cluster.directory / f"{shard_count}.sqlite", shard)
        with pytest.raises(billing.BillingError, match=message):
            billing.run_consumer(cluster.endpoints, ledger, shard, billing.Options(0, [], None))
    cluster.wait_for_acknowledgement(0, billing.fetch_timestamp(cluster.stub))
    assert running_process.poll() is None


def test_database_without_a_scan_timestamp_accepts_the_scan_of_another_shard(tmp_path):
    for index, scan_ts in enumerate([None, 7]):
        ledger = billing.Ledger(tmp_path / "billing.sqlite", billing.FeedShard("billing", index, 2))
        ledger.take_shard(1)
        ledger.commit_batch(ledger.read_position(), billing.Batch(), "checkpoint", scan_ts)
        assert ledger.read_position().checkpoint == "checkpoint"


def test_empty_key_file_fails_the_call_and_not_the_process(cluster, tmp_path):
    for name, text in [("ca.crt", "x"), ("tls.crt", "x"), ("tls.key", "")]:
        (tmp_path / name).write_text(text)
    with (
        billing.open_channel(cluster.endpoints[0], tmp_path) as channel,
        pytest.raises(grpc.RpcError),
    ):
        billing.fetch_timestamp(torpor_pb2_grpc.TorporStub(channel))


def test_partly_acknowledged_scan_is_refused(cluster):
    for batch_index in range(11):
        request = torpor_pb2.CommitRequest()
        for index in range(1000):
            put = request.mutations.add().put
            put.key, put.value = b"charge/acme/%d-%d" % (batch_index, index), b"1"
        cluster.stub.Commit(request, timeout=TIMEOUT_S)
    definition = create_feed_request(cluster.stub)
    definition.shard_count = 1
    cluster.stub.CreateFeed(definition, timeout=TIMEOUT_S)
    start = torpor_pb2.FeedRequest(name="billing", request_ts=billing.fetch_timestamp(cluster.stub))
    call = cluster.stub.Feed(start, timeout=TIMEOUT_S)
    events = (event for response in call for event in response.events)
    progress = next(event.scan_progress for event in events if event.HasField("scan_progress"))
    call.cancel()
    assert not progress.complete
    request = torpor_pb2.AcknowledgeFeedRequest(name="billing", checkpoint=progress.checkpoint)
    cluster.stub.AcknowledgeFeed(request, timeout=TIMEOUT_S)
    process = cluster.start_billing(0, "--shards=1", f"--until={progress.ts}")
    assert process.wait(TIMEOUT_S) == 1
    assert "the database has no checkpoint" in process.stderr.read()


def test_slow_acknowledgements_skip_the_checkpoints_that_arrive_meanwhile(cluster):
    shard = billing.FeedShard("billing", 0, 1)
    stub = torpor_pb2_grpc.TorporStub(grpc.insecure_channel(cluster.endpoints[0]))
    events = [{"resolved": {"ts": ts, "checkpoint": str(ts)}} for ts in range(1, 11)]
    stub.Feed = lambda _: [torpor_pb2.FeedResponse(events=events, session=1)]
    checkpoints = []

    def acknowledge_slowly(request, timeout):
        checkpoints.append(request.checkpoint)
        time.sleep(0.3)

    stub.AcknowledgeFeed = acknowledge_slowly
    ledger = billing.Ledger(cluster.database_path, shard)
    billing.consume_feed(stub, ledger, shard, billing.Options(10, [], None))
    assert len(checkpoints) < 5 and checkpoints[-1] == "10"


def test_process_leaves_a_hung_store(cluster):
    process = cluster.start_billing(0)
    cluster.wait_for_acknowledgement(0, 1)
    cluster.run_command("pause", "store-1")
    pause_time = time.monotonic()
    assert "trying the next store" in process.stderr.readline()
    # Without the keepalive options, only a call's timeout or gRPC's 60 s would end the wait.
    assert time.monotonic() - pause_time < billing.CALL_TIMEOUT_S - 1
    cluster.run_command("resume", "store-1")
