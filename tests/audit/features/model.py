"""The versions that the recorded writes must have produced.

Replies give the commit timestamps, and the model computes each sum and deadline itself. The feed
supplies only the expiries, and the timestamp of a write that got no definite reply.
"""

import bisect
import math
from collections import defaultdict
from typing import NamedTuple

from features.recorder import DEFINITE_OUTCOMES


class Version(NamedTuple):
    commit_ts: int
    value: str | None
    deadline_ms: int | None
    # The version took effect between these monotonic times.
    earliest_time: float
    latest_time: float
    # The monotonic time before which the version must not expire.
    min_expiry_time: float = math.inf


class Transaction(NamedTuple):
    commit_ts: int
    # In the form of `records.decode_change`.
    changes: list
    latest_time: float


ABSENT_VERSION = Version(0, None, None, -math.inf, -math.inf)


class Model:
    def __init__(self, records, report_violation):
        self.report_violation = report_violation
        self.writes = {write["id"]: write for write in records["write"]}
        self.replies = defaultdict(list)
        for reply in records["reply"]:
            if reply["outcome"] in DEFINITE_OUTCOMES:
                self.replies[reply["id"]].append(reply)
        self.versions = defaultdict(lambda: [ABSENT_VERSION])
        self.transactions = []
        self.commit_ts_by_id = {}
        # Each is (key, the expired version, the deletion).
        self.expiries = []
        self.transactions_by_prefix = {}
        for commit_ts, txn_id, latest_time, changes in sorted(self.list_commits(records)):
            if txn_id in self.writes:
                self.commit_ts_by_id[txn_id] = commit_ts
                versions = self.compute_write(self.writes[txn_id], commit_ts, latest_time)
            else:
                versions = self.compute_expiry(changes, commit_ts, latest_time)
            changes = []
            for key, version in sorted(versions):
                old_value, is_expiry = self.versions[key][-1].value, txn_id not in self.writes
                changes.append([key, version.value, version.deadline_ms, is_expiry, old_value])
                self.versions[key].append(version)
            self.transactions.append(Transaction(commit_ts, changes, latest_time))
        self.keys = sorted(self.versions)

    def list_commits(self, records):
        for txn_id, (reply, *_) in self.replies.items():
            if reply["outcome"] == "committed":
                yield reply["commit_ts"], txn_id, reply["time"], None
        for batch in records["feed"]:
            for commit_ts, txn_id, changes in batch["transactions"]:
                if txn_id not in self.replies:
                    yield commit_ts, txn_id, batch["time"], changes

    def compute_write(self, write, commit_ts, latest_time):
        for mutation in write["mutations"]:
            key, times = (
                mutation["key"],
                {"earliest_time": write["time"], "latest_time": latest_time},
            )
            version = Version(commit_ts, mutation["value"], None, **times)
            if mutation["kind"] == "add":
                previous = self.versions[key][-1]
                total = int(previous.value or 0) + mutation["delta"]
                if not is_within_bounds(mutation, total):
                    self.report_violation("add_exceeds_bound", key=key, ts=commit_ts, total=total)
                version = previous._replace(commit_ts=commit_ts, value=str(total), **times)
            elif ttl_ms := mutation.get("ttl_ms"):
                expiry_time = write["time"] + ttl_ms / 1000
                deadline_ms = (commit_ts >> 18) + ttl_ms
                version = version._replace(deadline_ms=deadline_ms, min_expiry_time=expiry_time)
            yield key, version

    def compute_expiry(self, changes, commit_ts, latest_time):
        for key, *_ in changes:
            previous = self.versions[key][-1]
            deletion = Version(commit_ts, None, None, previous.min_expiry_time, latest_time)
            self.expiries.append((key, previous, deletion))
            yield key, deletion

    def get_version(self, key, timestamp):
        versions = self.versions[key]
        return versions[bisect.bisect_right(versions, timestamp, key=lambda it: it.commit_ts) - 1]

    def list_possible_versions(self, key, start_time, end_time):
        """Returns each version that can have been the newest at some time of the interval."""
        possible_versions = []
        for version in reversed(self.versions[key]):
            if version.earliest_time <= end_time:
                possible_versions.append(version)
            if version.latest_time < start_time:
                break
        return possible_versions

    def list_rows(self, prefix, timestamp):
        index = bisect.bisect_left(self.keys, prefix)
        keys = self.keys[index : bisect.bisect_left(self.keys, prefix + "\x7f", index)]
        rows = (convert_to_row(key, self.get_version(key, timestamp)) for key in keys)
        return [row for row in rows if row[1] is not None]

    def list_transactions(self, prefix, after_ts, until_ts=math.inf):
        if prefix not in self.transactions_by_prefix:
            self.transactions_by_prefix[prefix] = [
                txn._replace(changes=changes)
                for txn in self.transactions
                if (changes := [it for it in txn.changes if it[0].startswith(prefix)])
            ]
        transactions = self.transactions_by_prefix[prefix]
        start, end = (
            bisect.bisect_right(transactions, ts, key=lambda txn: txn.commit_ts)
            for ts in (after_ts, until_ts)
        )
        return transactions[start:end]


def convert_to_row(key, version):
    return [
        key,
        version.value,
        version.deadline_ms,
        0 if version.value is None else version.commit_ts,
    ]


def is_within_bounds(add, total):
    return add.get("min", -math.inf) <= total <= add.get("max", math.inf)
