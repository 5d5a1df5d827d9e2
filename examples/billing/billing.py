"""Keeps each customer's total of the charges in Torpor in a SQLite database, exactly.

A charge is the key `charge/<customer>/<id>`, whose value is a decimal number of cents. It can be
corrected or deleted. The program uses only the generated gRPC stubs; see README.md.
"""

import argparse
import itertools
import logging
import re
import sqlite3
import sys
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import grpc
from torpor.v1 import torpor_pb2, torpor_pb2_grpc

CHARGE_PREFIX = b"charge/"
CALL_TIMEOUT_S = 10.0
# The sum of the delays in one pass over the endpoints, of which a whole zone can be cut off.
ENDPOINT_CYCLE_DELAY_S = 0.3
# A process that no store has ever answered exits after this long. It outlasts any later outage.
START_TIMEOUT_S = 30.0
# The range of an SQLite integer.
CENTS_RANGE = range(-(2**63), 2**63)
# A larger transaction arrives as several events, each within gRPC's default limit of 4 MiB.
MAX_TXN_BYTES = 3 << 20
CHANNEL_OPTIONS = [
    # A store that hangs, or has lost power, closes no connection.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 1500),
    ("grpc.http2.ping_timeout_ms", 1500),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of connecting.
    ("grpc.min_reconnect_backoff_ms", 2000),
]
# The statuses of fenced, gap, too_old, invalid_argument and permission_denied. Others are retried.
FINAL_STATUS_CODES = {
    grpc.StatusCode.FAILED_PRECONDITION,
    grpc.StatusCode.DATA_LOSS,
    grpc.StatusCode.OUT_OF_RANGE,
    grpc.StatusCode.INVALID_ARGUMENT,
    grpc.StatusCode.PERMISSION_DENIED,
}
FENCED_MESSAGE = "fenced: a later process owns this shard in the database"
SCHEMA = """
CREATE TABLE IF NOT EXISTS totals (
    customer BLOB PRIMARY KEY,
    cents INTEGER NOT NULL,
    event_count INTEGER NOT NULL
);
CREATE TABLE IF NOT EXISTS checkpoints (
    feed TEXT NOT NULL,
    shard INTEGER NOT NULL,
    owner TEXT NOT NULL,
    checkpoint TEXT,
    PRIMARY KEY (feed, shard)
);
CREATE TABLE IF NOT EXISTS source (
    id INTEGER PRIMARY KEY CHECK (id = 1),
    feed TEXT NOT NULL,
    shard_count INTEGER NOT NULL,
    scan_ts INTEGER
);
CREATE TABLE IF NOT EXISTS processes (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    feed TEXT NOT NULL,
    shard INTEGER NOT NULL,
    session INTEGER
);
CREATE TABLE IF NOT EXISTS rebuilds (
    feed TEXT PRIMARY KEY,
    snapshot_ts INTEGER NOT NULL
);
"""


class BillingError(Exception):
    """Continuing would give wrong totals."""


class AcknowledgedScanError(Exception):
    """The database had no checkpoint, but the feed no longer has its whole initial scan."""


class StalePositionError(Exception):
    """A rebuild or a predecessor has moved the database away from the open feed's position."""


@dataclass
class FeedShard:
    name: str
    index: int
    count: int
    session: int = 0
    """A reconnect without it would fence a successor of this process, or undo a seek."""
    request_ts: int = 0
    """Without it, a first call that a paused store runs late would fence this process."""


@dataclass(frozen=True)
class Options:
    until_ts: int
    accepted_gaps: Sequence[int]
    tls_directory: Path | None


@dataclass(frozen=True)
class Position:
    """A shard resumes at `checkpoint`, or else at the snapshot of the latest rebuild."""

    checkpoint: str | None
    snapshot_ts: int | None


@dataclass
class Batch:
    """The effect on each customer of the events since the last checkpoint."""

    cents: Counter[bytes] = field(default_factory=Counter)
    event_counts: Counter[bytes] = field(default_factory=Counter)

    def add_change(self, key: bytes, old_value: bytes | None, value: bytes | None) -> None:
        customer = key.removeprefix(CHARGE_PREFIX).partition(b"/")[0]
        self.cents[customer] += parse_cents(key, value) - parse_cents(key, old_value)
        self.event_counts[customer] += 1

    def add_txn(self, txn: torpor_pb2.FeedTxn) -> None:
        for change in txn.changes:
            old_value = change.old_value if change.HasField("old_value") else None
            value = change.value if change.HasField("value") else None
            self.add_change(change.key, old_value, value)


def parse_cents(key: bytes, value: bytes | None) -> int:
    if value is None:
        return 0
    if not re.fullmatch(rb"[+-]?[0-9]{1,100}", value.strip()) or int(value) not in CENTS_RANGE:
        raise BillingError(f"the value of {key!r} is not a decimal number of cents within 64 bits")
    return int(value)


class Ledger:
    """The totals, and one shard's checkpoint. Both change in one SQLite transaction."""

    def __init__(self, database_path: str, shard: FeedShard) -> None:
        """Registers this process. The running one keeps the shard until `take_shard`."""
        self._shard_count = shard.count
        self._row: dict[str, object] = {"feed": shard.name, "shard": shard.index}
        self._connection = sqlite3.connect(database_path, timeout=60, isolation_level="IMMEDIATE")
        # An acknowledgement lets Torpor collect history, so the commit before it must be durable.
        self._connection.execute("PRAGMA synchronous = EXTRA")
        self._connection.executescript(SCHEMA)
        self._check_source()
        with self._connection:
            self._row["owner"] = self._connection.execute(
                "INSERT INTO processes (feed, shard) VALUES (:feed, :shard)", self._row
            ).lastrowid
            self._connection.execute(
                "INSERT OR IGNORE INTO checkpoints (feed, shard, owner) VALUES (:feed, :shard, '')",
                self._row,
            )

    def check_no_successor(self) -> None:
        """Stops a slow start, so that it does not fence a process that was started after it."""
        if self._connection.execute(
            "SELECT id FROM processes WHERE feed = :feed AND shard = :shard AND id > :owner "
            "AND session IS NOT NULL",
            self._row,
        ).fetchall():
            raise BillingError(FENCED_MESSAGE)

    def take_shard(self, session: int) -> None:
        """The highest session wins, as in the cluster, so two processes never fence each other."""
        row = {**self._row, "session": session, "shard_count": self._shard_count}
        with self._connection:
            self._connection.execute(
                "INSERT OR IGNORE INTO source VALUES (1, :feed, :shard_count, NULL)", row
            )
            self._check_source()
            self._connection.execute(
                "UPDATE processes SET session = :session WHERE id = :owner", row
            )
            if not self._connection.execute(
                "UPDATE checkpoints SET owner = :owner WHERE feed = :feed AND shard = :shard AND "
                ":session = (SELECT MAX(session) FROM processes "
                "WHERE feed = :feed AND shard = :shard)",
                row,
            ).rowcount:
                raise BillingError(FENCED_MESSAGE)

    def read_position(self) -> Position:
        rows = self._connection.execute(
            "SELECT checkpoint, snapshot_ts FROM checkpoints LEFT JOIN rebuilds USING (feed) "
            "WHERE feed = :feed AND shard = :shard",
            self._row,
        ).fetchall()
        return Position(*rows[0])

    def commit_batch(
        self, start: Position, batch: Batch, checkpoint: str, scan_ts: int | None = None
    ) -> None:
        with self._connection:
            if scan_ts is not None and start.checkpoint is None:
                self._record_scan(scan_ts)
            self._connection.execute(
                "UPDATE checkpoints SET checkpoint = :checkpoint "
                "WHERE feed = :feed AND shard = :shard AND owner = :owner",
                {**self._row, "checkpoint": checkpoint},
            )
            self._add_totals(start, batch)

    def replace_totals(self, start: Position, snapshot: Batch, snapshot_ts: int) -> None:
        """Moves every shard to `snapshot_ts`, since each total has changes from all of them."""
        with self._connection:
            shard_count = self._connection.execute(
                "UPDATE checkpoints SET checkpoint = NULL WHERE feed = :feed", self._row
            ).rowcount
            if shard_count != self._shard_count:
                raise BillingError(
                    f"--accept-gap needs all {self._shard_count} shards in one database, but "
                    f"{shard_count} have used this one"
                )
            self._connection.execute("DELETE FROM totals")
            self._add_totals(start, snapshot)
            self._connection.execute(
                "REPLACE INTO rebuilds VALUES (?, ?)", (self._row["feed"], snapshot_ts)
            )

    def _check_source(self) -> None:
        """Another feed, or other shards, would add charges that the totals already hold."""
        feeds = self._connection.execute(
            "SELECT feed FROM checkpoints WHERE checkpoint IS NOT NULL"
        ).fetchall()
        if feeds and (self._row["feed"],) not in feeds:
            raise BillingError(
                f"the database holds the totals of --feed {feeds[0][0]}; pass that, or start "
                "again with a new --feed and database"
            )
        for feed, shard_count in self._connection.execute(
            "SELECT feed, shard_count FROM source"
        ).fetchall():
            if (feed, shard_count) != (self._row["feed"], self._shard_count):
                raise BillingError(
                    f"the database holds the totals of --feed {feed} --shards {shard_count}; "
                    "pass those, or start again with a new --feed and database"
                )

    def _record_scan(self, scan_ts: int) -> None:
        """The shards' scans hold each charge once only if they read the same snapshot."""
        self._connection.execute("UPDATE source SET scan_ts = ? WHERE scan_ts IS NULL", [scan_ts])
        if self._connection.execute("SELECT scan_ts FROM source").fetchall() != [(scan_ts,)]:
            raise BillingError(
                "the database holds the totals of an earlier feed; start again with a new --feed "
                "and database"
            )

    def _add_totals(self, start: Position, batch: Batch) -> None:
        """Runs in a write transaction, so the owner and the snapshot cannot change meanwhile."""
        if not self._connection.execute(
            "SELECT 1 FROM checkpoints WHERE feed = :feed AND shard = :shard AND owner = :owner",
            self._row,
        ).fetchall():
            raise BillingError(FENCED_MESSAGE)
        if self.read_position().snapshot_ts != start.snapshot_ts:
            raise StalePositionError
        for name, event_count in batch.event_counts.items():
            # SQLite's own addition would turn an overflow into a floating-point number.
            rows = self._connection.execute("SELECT cents FROM totals WHERE customer = ?", [name])
            cents = batch.cents[name] + sum(row[0] for row in rows)
            if cents not in CENTS_RANGE:
                raise BillingError(f"the total of customer {name!r} exceeds 64 bits: {cents}")
            self._connection.execute(
                "INSERT INTO totals VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET "
                "cents = excluded.cents, event_count = event_count + excluded.event_count",
                (name, cents, event_count),
            )


def scan_charges(stub: torpor_pb2_grpc.TorporStub, snapshot_ts: int) -> Batch:
    options = torpor_pb2.ReadOptions(at_ts=snapshot_ts)
    request = torpor_pb2.ScanRequest(prefix=CHARGE_PREFIX, options=options)
    snapshot = Batch()
    while True:
        page = stub.Scan(request, timeout=CALL_TIMEOUT_S)
        for row in page.rows:
            snapshot.add_change(row.key, None, row.value)
        if not page.next_page_token:
            return snapshot
        request.page_token = page.next_page_token


def describe_gap(gap: torpor_pb2.Gap) -> str:
    spans = "".join(
        f"\n  [{span.range.start!r}, {span.range.end!r}) after {span.from_ts}" for span in gap.spans
    )
    return (
        f"a disaster recovery may have lost commits between {gap.from_ts} and {gap.to_ts} in these "
        f"spans:{spans}\nThe totals may include lost charges. Run again with --accept-gap "
        f"{gap.to_ts} to rebuild them from the charges that survive."
    )


def open_feed(
    stub: torpor_pb2_grpc.TorporStub, shard: FeedShard, start: Position, until_ts: int
) -> Iterable[torpor_pb2.FeedResponse]:
    request = torpor_pb2.FeedRequest(
        name=shard.name,
        shard=shard.index,
        expected_shard_count=shard.count,
        session=shard.session,
        request_ts=shard.request_ts,
        old_values=True,
        until_ts=until_ts,
        max_txn_bytes=MAX_TXN_BYTES,
    )
    if start.checkpoint is not None:
        # The database's checkpoint is ahead of the cluster's after a crash between the two writes.
        request.from_checkpoint = start.checkpoint
    elif start.snapshot_ts is not None:
        request.from_ts = start.snapshot_ts
    else:
        request.needs_full_scan = True
    try:
        yield from stub.Feed(request)
    except grpc.RpcError as error:
        if error.code() == grpc.StatusCode.INVALID_ARGUMENT and "needs_full_scan" in (
            error.details() or ""
        ):
            raise AcknowledgedScanError from None
        raise


def fetch_timestamp(stub: torpor_pb2_grpc.TorporStub) -> int:
    return stub.GetTimestamp(torpor_pb2.GetTimestampRequest(), timeout=CALL_TIMEOUT_S).timestamp


def describe_lost_database(shard: FeedShard) -> str:
    return (
        f"shard {shard.index} of feed {shard.name!r} has been acknowledged, but the database "
        "has no checkpoint; restore the database, or start again with a new --feed and database"
    )


def create_feed(stub: torpor_pb2_grpc.TorporStub, shard: FeedShard) -> None:
    definition = torpor_pb2.CreateFeedRequest(
        name=shard.name,
        prefixes=[CHARGE_PREFIX],
        shard_count=shard.count,
        # Differences add up in any order, and the totals then never hold a part of a transaction.
        shard_by=torpor_pb2.SHARD_BY_TRANSACTION,
        initial_scan=True,
        if_not_exists=True,
        request_ts=fetch_timestamp(stub),
    )
    try:
        stub.CreateFeed(definition, timeout=CALL_TIMEOUT_S)
    except grpc.RpcError as error:
        # A certificate below `admin` consumes a feed that an administrator has created.
        if error.code() != grpc.StatusCode.PERMISSION_DENIED:
            raise


def consume_feed(
    stub: torpor_pb2_grpc.TorporStub, ledger: Ledger, shard: FeedShard, options: Options
) -> None:
    """An error discards the events after the last checkpoint, and the next call gets them again."""
    batch, next_commit_time = Batch(), 0.0
    start = ledger.read_position()
    if not shard.request_ts:
        if start == Position(None, None):
            create_feed(stub, shard)
        shard.request_ts = fetch_timestamp(stub)
        ledger.check_no_successor()
    for response in open_feed(stub, shard, start, options.until_ts):
        if not shard.session:
            # Only a process that the cluster has accepted fences its predecessor in the database.
            ledger.take_shard(response.session)
            shard.session = response.session
            if ledger.read_position() != start:
                raise StalePositionError
        for event in response.events:
            match event.WhichOneof("event"):
                case "row":
                    batch.add_change(event.row.key, None, event.row.value)
                case "txn":
                    batch.add_txn(event.txn)
                case "scan_progress":
                    # An acknowledgement during the scan would release no history.
                    progress = event.scan_progress
                    ledger.commit_batch(start, batch, progress.checkpoint, progress.ts)
                    batch = Batch()
                case "resolved":
                    commit_time = time.monotonic()
                    if commit_time < next_commit_time and event.resolved.ts != options.until_ts:
                        continue
                    ledger.commit_batch(start, batch, event.resolved.checkpoint)
                    batch = Batch()
                    acknowledgement = torpor_pb2.AcknowledgeFeedRequest(
                        name=shard.name, checkpoint=event.resolved.checkpoint
                    )
                    stub.AcknowledgeFeed(acknowledgement, timeout=CALL_TIMEOUT_S)
                    # The checkpoints that have arrived meanwhile are skipped, or a slow disk or a
                    # distant store would make the process fall ever further behind.
                    next_commit_time = 2 * time.monotonic() - commit_time
                case "gap":
                    gap_ts = event.gap.to_ts
                    if gap_ts not in options.accepted_gaps:
                        raise BillingError(describe_gap(event.gap))
                    # The feed's own rescan covers only the spans, whose share of a total is not
                    # stored. A feed that starts at `to_ts` is past the gap.
                    ledger.replace_totals(start, scan_charges(stub, gap_ts), gap_ts)
                    raise StalePositionError
                case kind:
                    raise BillingError(f"the feed has an event of the unexpected kind {kind}")


def open_channel(endpoint: str, tls_directory: Path | None) -> grpc.Channel:
    if tls_directory is None:
        return grpc.insecure_channel(endpoint, CHANNEL_OPTIONS)
    files = [(tls_directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt")]
    if not all(files):
        # gRPC aborts on an empty key. Without a certificate the call fails, and is repeated.
        files = files[:1]
    return grpc.secure_channel(endpoint, grpc.ssl_channel_credentials(*files), CHANNEL_OPTIONS)


def run_consumer(
    endpoints: Sequence[str], ledger: Ledger, shard: FeedShard, options: Options
) -> None:
    start_deadline = time.monotonic() + START_TIMEOUT_S
    for attempt_count, endpoint in enumerate(itertools.cycle(endpoints), 1):
        try:
            with open_channel(endpoint, options.tls_directory) as channel:
                return consume_feed(torpor_pb2_grpc.TorporStub(channel), ledger, shard, options)
        except AcknowledgedScanError:
            # A predecessor can have stored its first checkpoint meanwhile.
            if ledger.read_position() == Position(None, None):
                raise BillingError(describe_lost_database(shard)) from None
        except StalePositionError:
            logging.warning("the database has a new position, resuming from there")
        except grpc.RpcError as error:
            if error.code() in FINAL_STATUS_CODES:
                raise BillingError(error.details()) from None
            is_start_overdue = attempt_count >= len(endpoints) and time.monotonic() > start_deadline
            if is_start_overdue and not shard.request_ts:
                message = f"no store answers; check --endpoints and --tls-dir: {error.details()}"
                raise BillingError(message) from None
            logging.warning("%s failed, trying the next store: %s", endpoint, error.details())
            time.sleep(ENDPOINT_CYCLE_DELAY_S / len(endpoints))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--endpoints",
        default="127.0.0.1:7400,127.0.0.1:7403,127.0.0.1:7406",
        help="addresses of stores, separated by commas",
    )
    parser.add_argument("--tls-dir", type=Path, help="the output of `torpor cert client`")
    parser.add_argument("--database", default="billing.sqlite", help="the SQLite file")
    parser.add_argument("--feed", default="billing", help="the named feed, created if absent")
    parser.add_argument("--shards", type=int, default=1, help="the feed's shard count")
    parser.add_argument("--shard", type=int, default=0, help="the shard of this process")
    parser.add_argument("--until", type=int, default=0, help="exit at this timestamp")
    parser.add_argument(
        "--accept-gap",
        type=int,
        action="append",
        default=[],
        metavar="TO_TS",
        help="rebuild the totals at this gap of a disaster recovery; can be repeated",
    )
    arguments = parser.parse_args()
    if not 0 <= arguments.shard < arguments.shards:
        parser.error(f"--shard is {arguments.shard}; expected 0 to {arguments.shards - 1}")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    shard = FeedShard(arguments.feed, arguments.shard, arguments.shards)
    endpoints = [endpoint.strip() for endpoint in arguments.endpoints.split(",")]
    options = Options(arguments.until, arguments.accept_gap, arguments.tls_dir)
    try:
        run_consumer(endpoints, Ledger(arguments.database, shard), shard, options)
    except (BillingError, OSError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
