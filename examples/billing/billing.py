"""Keeps each customer's total of the charges in Torpor in a SQLite database, exactly.

A charge is the key `charge/<customer>/<id>`, whose value is a decimal number of cents.
"""

import argparse
import re
import sqlite3
import sys
import time
from collections.abc import Iterable, Iterator

import torpor

SCHEMA = """
PRAGMA synchronous = EXTRA;
CREATE TABLE IF NOT EXISTS totals (
    customer BLOB PRIMARY KEY, cents CHECK (typeof(cents) = 'integer'), event_count INTEGER);
CREATE TABLE IF NOT EXISTS position AS SELECT NULL AS checkpoint;
"""
ADD_CHANGE = """INSERT INTO totals VALUES (?, ?, 1) ON CONFLICT DO UPDATE
SET cents = cents + excluded.cents, event_count = event_count + 1"""
MAX_JOIN_TIME_S = 1
MAX_JOINED_CHANGE_COUNT = 100_000


def parse_cents(key: bytes, value: bytes | None) -> int:
    if value is not None and not re.fullmatch(rb"[+-]?[0-9]{1,18}", value.strip()):
        sys.exit(f"error: the value of {key!r} is not a decimal number of up to 18 digits")
    return int(value or 0)


def commit_batch(
    database: sqlite3.Connection, start: str | None, *batches: torpor.FeedBatch
) -> bool:
    """Returns False if another process has moved the database's checkpoint from `start`."""
    changes = [torpor.Change(row.key, row.value, None) for batch in batches for row in batch.rows]
    changes += [change for batch in batches for txn in batch.transactions for change in txn.changes]
    with database:
        update = "UPDATE position SET checkpoint = ? WHERE checkpoint IS ?"
        if not database.execute(update, [batches[-1].checkpoint, start]).rowcount:
            return False
        for key, value, old_value in changes:
            cents = parse_cents(key, value) - parse_cents(key, old_value)
            database.execute(ADD_CHANGE, [key.split(b"/")[1], cents])
    return True


def join_batches(feed: Iterable[torpor.FeedBatch]) -> Iterator[list[torpor.FeedBatch]]:
    """About ten batches arrive each second, and a commit or a round trip can take longer.

    So this collects batches for as long as the caller has taken for the previous ones, up to
    `MAX_JOIN_TIME_S` and `MAX_JOINED_CHANGE_COUNT`.
    """
    batches: list[torpor.FeedBatch] = []
    due_time, change_count = 0.0, 1
    try:
        for batch in feed:
            batches.append(batch)
            change_count += len(batch.rows) + sum(len(txn.changes) for txn in batch.transactions)
            start_time = time.monotonic()
            is_due = (change_count or len(batches) >= 10) and start_time >= due_time
            if is_due or change_count >= MAX_JOINED_CHANGE_COUNT:
                yield batches
                end_time, batches, change_count = time.monotonic(), [], 0
                due_time = end_time + min(end_time - start_time, MAX_JOIN_TIME_S)
    except torpor.GapError:
        yield from [batches] if batches else []
        raise
    yield from [batches] if batches else []


def consume_feed(database: sqlite3.Connection, args: argparse.Namespace) -> bool:
    """Returns False if a predecessor has committed a last batch while this process started."""
    [[start]] = database.execute("SELECT checkpoint FROM position")
    client = torpor.Client(args.endpoints, zone=args.zone, tls_dir=args.tls_dir, timeout=60)
    options = {"shard": args.shard, "until_ts": args.until, "needs_full_scan": start is None}
    acknowledgement_time = 0.0
    with client, client.consume_feed(args.feed, after=start, old_values=True, **options) as feed:
        for index, batches in enumerate(join_batches(feed)):
            if not commit_batch(database, start, *batches):
                if index > 0:
                    raise torpor.FencedError("fenced: a later process writes the database")
                return False
            start = batches[-1].checkpoint
            if time.monotonic() >= acknowledgement_time:
                feed.acknowledge()
                acknowledgement_time = time.monotonic() + 1
    return True


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoints", default="127.0.0.1:7400,127.0.0.1:7403,127.0.0.1:7406")
    parser.add_argument("--zone", help="the zone of this process")
    parser.add_argument("--tls-dir", help="the output of `torpor cert client`")
    parser.add_argument("--database", default="billing.sqlite", help="one file for each shard")
    parser.add_argument("--feed", default="billing", help="a named feed with an initial scan")
    parser.add_argument("--shard", type=int, help="required if the feed has several")
    parser.add_argument("--until", type=int, help="exit at this timestamp")
    arguments = parser.parse_args()
    try:
        connection = sqlite3.connect(arguments.database, timeout=60)
        connection.executescript(SCHEMA)
        while not consume_feed(connection, arguments):
            pass
    except (torpor.TorporError, sqlite3.Error, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
