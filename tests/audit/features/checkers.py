"""Compares the records of a run with the model."""

import bisect
import itertools
import json
import math
import zlib
from collections import Counter, defaultdict, deque

from history import load_records

from features.model import Model, convert_to_row, is_within_bounds
from features.records import SHARD_COUNTS_BY_FORMAT

MAX_EXPIRY_DELAY_SECONDS = 2
# The documented 3 s, and 1 s for the store's timer and the recorder's own delay.
MAX_WATCH_LAG_SECONDS = 4
FAULT_RECOVERY_SECONDS = 3
KAFKA_PARTITION_COUNT = 4
MAX_EXAMPLE_COUNT = 3
REQUIRED_COUNTS = [
    *("add_results", "failed_bounds", "resends", "reads", "read_sets", "expiries"),
    *("watch_snapshots", "watch_transactions", "kafka_changes", "kafka_resolved"),
    *("cluster_restores", "prefix_restores", "restored_feeds"),
]


def find_difference(expected, actual):
    """Returns the first pair of elements that differ, or None."""
    pairs = itertools.zip_longest(expected, actual)
    return next(({"expected": it[0], "actual": it[1]} for it in pairs if it[0] != it[1]), None)


def omit_old_values(changes):
    return [change[:4] for change in changes]


class Checker:
    def __init__(self, records):
        self.records = records
        self.violations = defaultdict(list)
        self.counts = Counter()
        self.model = Model(records, self.report_violation)
        self.end_ts, self.end_time = (records["end"][0][name] for name in ("ts", "time"))
        self.states = records["state"]
        self.state_times = [state["time"] for state in self.states]
        self.clock_offset = self.states[0]["unix_time"] - self.states[0]["time"]

    def report_violation(self, name, /, **details):
        self.violations[name].append(details)

    def compare_lists(self, name, expected, actual, **details):
        if difference := find_difference(expected, actual):
            self.report_violation(name, **details, **difference)

    def list_states(self, start_time, end_time):
        start, end = (bisect.bisect_right(self.state_times, it) for it in (start_time, end_time))
        return self.states[max(0, start - 1) : end]

    def measure_fault_seconds(self, start_time, end_time):
        """Returns how much of the interval lies in a fault, or in the recovery that follows one."""
        total_seconds, covered_time = 0, start_time
        states = self.list_states(start_time - FAULT_RECOVERY_SECONDS, end_time)
        for state, next_state in zip(states, [*states[1:], {"time": end_time}], strict=True):
            if state["links"] or set(state["nodes"].values()) != {"running"}:
                fault_end_time = min(end_time, next_state["time"] + FAULT_RECOVERY_SECONDS)
                total_seconds += max(0, fault_end_time - max(covered_time, state["time"]))
                covered_time = max(covered_time, fault_end_time)
        return total_seconds

    def check_replies(self):
        for txn_id, (reply, *later_replies) in self.model.replies.items():
            write = self.model.writes[txn_id]
            for later in later_replies:
                self.counts["resends"] += 1
                if later.get("commit_ts") != reply.get("commit_ts"):
                    self.report_violation("two_outcomes", first=reply, later=later)
            for it in (reply, *later_replies):
                if it["outcome"] == "out_of_bounds":
                    self.check_failed_bound(write, it)
                elif "value" in it:
                    self.counts["add_results"] += 1
                    version = self.model.get_version(write["mutations"][0]["key"], it["commit_ts"])
                    if version.value != str(it["value"]):
                        self.report_violation("wrong_add_result", reply=it, expected=version.value)
        for txn_id, commit_ts in self.model.commit_ts_by_id.items():
            if read_set := self.model.writes[txn_id]["read_set"]:
                self.counts["read_sets"] += 1
                for key in read_set["keys"]:
                    if self.model.get_version(key, commit_ts - 1).commit_ts > read_set["read_ts"]:
                        self.report_violation("unserializable_commit", id=txn_id, key=key)

    def check_failed_bound(self, write, reply):
        self.counts["failed_bounds"] += 1
        add = next(it for it in write["mutations"] if it["key"] == reply["key"])
        versions = self.model.list_possible_versions(reply["key"], write["time"], reply["time"])
        values = {int(version.value or 0) for version in versions}
        if reply["value"] not in values or is_within_bounds(add, reply["value"] + add["delta"]):
            self.report_violation("wrong_failed_bound", reply=reply, add=add, values=sorted(values))

    def check_reads(self):
        for read in self.records["read"]:
            self.counts["reads"] += 1
            for row in read["rows"]:
                versions = self.model.list_possible_versions(row[0], read["start"], read["time"])
                if read["read_ts"]:
                    versions = {self.model.get_version(row[0], read["read_ts"])} & {*versions}
                if row not in [convert_to_row(row[0], version) for version in versions]:
                    self.report_violation("wrong_read", read=read, key=row[0])

    def check_feed(self):
        resolved_ts = 0
        for batch in self.records["feed"]:
            expected = self.model.list_transactions("", resolved_ts, batch["ts"])
            expected = [[txn.commit_ts, txn.changes] for txn in expected]
            actual = [[commit_ts, changes] for commit_ts, _, changes in batch["transactions"]]
            self.compare_lists("feed_mismatch", expected, actual)
            resolved_ts = batch["ts"]
        if resolved_ts < self.end_ts:
            self.report_violation("feed_incomplete", resolved_ts=resolved_ts, end_ts=self.end_ts)
        for scan in self.records["final_rows"]:
            expected = [row[:3] for row in self.model.list_rows("", self.end_ts)]
            self.compare_lists("wrong_final_rows", expected, [row[:3] for row in scan["rows"]])

    def check_expiries(self):
        for key, version, deletion in self.model.expiries:
            self.counts["expiries"] += 1
            details = {"key": key, "version": version, "deletion_ts": deletion.commit_ts}
            if version.deadline_ms is None:
                self.report_violation("deletion_without_deadline", **details)
                continue
            delay_seconds = ((deletion.commit_ts >> 18) - version.deadline_ms) / 1000
            if delay_seconds < 0 or deletion.latest_time < version.min_expiry_time:
                self.report_violation("early_expiry", **details)
            if delay_seconds > MAX_EXPIRY_DELAY_SECONDS:
                start_time = min(version.earliest_time, version.min_expiry_time)
                end_time = (deletion.commit_ts >> 18) / 1000 - self.clock_offset
                excess = delay_seconds - self.measure_fault_seconds(start_time, end_time)
                if excess > MAX_EXPIRY_DELAY_SECONDS:
                    self.report_violation("expiry_lag", seconds=delay_seconds, **details)
        for key, _, deadline_ms, _ in self.model.list_rows("", self.end_ts):
            if deadline_ms:
                self.report_violation("key_never_expired", key=key, deadline_ms=deadline_ms)

    def check_watches(self):
        events_by_watch = defaultdict(list)
        end_times = {it["stream"]: it["time"] for it in self.records["watch_end"]}
        for event in self.records["watch"]:
            if event["time"] < min(self.end_time, end_times.get(event["stream"], math.inf)):
                events_by_watch[event["stream"], event["prefix"]].append(event)
        for (stream, prefix), events in events_by_watch.items():
            end_time = min(self.end_time, end_times.get(stream, math.inf))
            watch = WatchChecker(self, stream, prefix)
            for event in [*events, {"event": "end", "time": end_time}]:
                watch.check_event(event)
            is_abandoned = watch.state != "synced" and watch.add_time < self.end_time - 10
            if stream not in end_times and watch.is_requested and is_abandoned:
                self.report_violation("watch_never_synced", stream=stream, prefix=prefix)

    def check_kafka(self):
        for topic, shard_count in SHARD_COUNTS_BY_FORMAT.items():
            for partition in range(KAFKA_PARTITION_COUNT):
                self.check_partition(topic, shard_count, partition)

    def check_partition(self, topic, shard_count, partition):
        pending_by_key, pending_by_shard, changes = defaultdict(deque), defaultdict(deque), {}
        for txn in self.model.transactions:
            for key, value, deadline_ms, is_expiry, old_value in txn.changes:
                if (checksum := zlib.crc32(key.encode())) % KAFKA_PARTITION_COUNT == partition:
                    operation = "d" if value is None else "c" if old_value is None else "u"
                    forms = {
                        "json": [key, value, deadline_ms, is_expiry, None],
                        "debezium": [key, value, old_value, operation],
                    }
                    changes[txn.commit_ts, key] = forms[topic]
                    pending_by_key[key].append(txn.commit_ts)
                    pending_by_shard[checksum % shard_count].append((txn.commit_ts, key))
        delivered, resolved_by_shard = set(), Counter()
        for record in self.records["kafka"]:
            if (record["topic"], record["partition"]) != (topic, partition):
                continue
            if record["event"] == "resolved":
                self.counts["kafka_resolved"] += 1
                pending = pending_by_shard[record["shard"]]
                resolved_by_shard |= {record["shard"]: record["ts"]}
                while pending and pending[0][0] <= record["ts"]:
                    if (change_id := pending.popleft()) not in delivered:
                        self.report_violation("kafka_missing_change", id=change_id, record=record)
            elif record["event"] == "change":
                change_id = (record["ts"], key := record["change"][0])
                self.counts["kafka_repetitions" if change_id in delivered else "kafka_changes"] += 1
                if changes.get(change_id) != record["change"]:
                    expected = changes.get(change_id)
                    self.report_violation("kafka_wrong_change", record=record, expected=expected)
                elif change_id not in delivered:
                    if pending_by_key[key][0] != record["ts"]:
                        self.report_violation("kafka_key_order", record=record)
                    pending_by_key[key].remove(record["ts"])
                    delivered.add(change_id)
        if min(resolved_by_shard[shard] for shard in range(shard_count)) < self.end_ts:
            self.report_violation("kafka_incomplete", topic=topic, partition=partition)

    def check_restores(self):
        for restore in self.records["restore"]:
            if "is_repetition" not in restore:
                self.counts["prefix_restores" if restore["prefix"] else "cluster_restores"] += 1
            actual = [row[:3] for row in restore["rows"]]
            actual_keys = {row[0] for row in actual}
            expected = [
                row[:3]
                for row in self.model.list_rows(restore["prefix"], restore["ts"])
                if row[0] in actual_keys or (row[2] or math.inf) > restore["expired_before_ms"]
            ]
            details = {name: restore[name] for name in ("location", "ts", "prefix")}
            self.compare_lists("wrong_restore", expected, actual, **details)

    def check_restored_feeds(self):
        for feed in self.records["restored_feed"]:
            details = {name: feed[name] for name in ("location", "ts", "from_ts")}
            if feed["status"]:
                self.counts["refused_checkpoints"] += 1
                if not feed["from_ts"]:
                    self.report_violation("restored_feed_refused", **details)
                continue
            self.counts["resumed_checkpoints" if feed["from_ts"] else "restored_feeds"] += 1
            self.counts["restored_transactions"] += len(feed["transactions"])
            # The backup holds the last confirmed acknowledgement before its timestamp, or a later one.
            restore_time = (feed["ts"] >> 18) / 1000 - self.clock_offset
            acks = self.records["ack"]
            confirmed = [
                it["ts"] for it in acks if it["is_confirmed"] and it["time"] < restore_time
            ]
            starts = [
                ts for ts in (0, *(it["ts"] for it in acks)) if ts >= max(confirmed, default=0)
            ]
            if feed["state"] != "unknown":
                is_rewound = feed["state"] == "rewound"
                starts = [ts for ts in starts if (ts > feed["ts"]) == is_rewound]
            if not starts:
                self.report_violation("wrong_restored_feed", state=feed["state"], **details)
                continue
            candidates = [
                [
                    [[*change[:3], False, change[4]] for change in txn.changes]
                    for txn in self.model.list_transactions("", start_ts, feed["ts"])
                ]
                for start_ts in ([feed["from_ts"]] if feed["from_ts"] else starts)
            ]
            actual = feed["transactions"]
            expected = min(candidates, key=lambda it: abs(len(it) - len(actual)))
            self.compare_lists("wrong_restored_feed", expected, actual, **details)

    def check_all(self):
        for record in self.records["violation"]:
            self.report_violation(record["name"], **record["details"])
        for record in self.records["exit"]:
            self.report_violation("node_exit", node=record["node"], status=record["status"])
        self.check_replies()
        self.check_reads()
        self.check_feed()
        self.check_expiries()
        self.check_watches()
        self.check_kafka()
        self.check_restores()
        self.check_restored_feeds()
        for name in REQUIRED_COUNTS:
            if not self.counts[name]:
                self.report_violation("never_checked", count=name)
        return self.violations


class WatchChecker:
    """Follows the events of one prefix on one stream."""

    def __init__(self, checker, stream, prefix):
        self.checker, self.model = checker, checker.model
        self.details = {"stream": stream, "prefix": prefix}
        self.store, self.prefix = stream.partition(":")[0], prefix
        self.state, self.is_requested = "new", False
        self.add_time = self.first_add_time = math.inf
        self.rows, self.parts, self.pending = [], [], deque()
        self.position_ts = self.synced_time = 0

    def report_violation(self, name, **details):
        self.checker.report_violation(name, **self.details, **details)

    def check_event(self, event):
        kind = event["event"]
        if self.state == "synced" and self.is_requested and kind != "add":
            self.check_lag(event["time"])
        if kind in ("add", "remove"):
            self.is_requested = kind == "add"
            self.add_time, self.first_add_time = (
                event["time"],
                min(self.first_add_time, event["time"]),
            )
            # The view is out of date from its removal to its next snapshot.
            self.synced_time = math.inf
        elif kind == "started":
            self.state, self.rows, self.parts = "snapshot", [], []
        elif kind == "failed":
            self.state, self.is_requested = "new", False
        elif kind == "stalled":
            self.checker.counts["watch_stalls"] += 1
            self.state = "stalled" if self.state == "synced" else self.state
        elif kind == "row" and self.state == "snapshot":
            self.rows.append(event["row"])
        elif kind == "synced" and self.state != "new":
            self.check_synced(event)
        elif kind == "txn" and self.state in ("synced", "stalled"):
            self.check_transaction(event)
        elif kind != "end":
            self.report_violation("watch_event_order", state=self.state, event=event)

    def check_lag(self, current_time):
        due_time = max(self.pending[0].latest_time, self.synced_time) if self.pending else math.inf
        if (lag_seconds := current_time - due_time) > MAX_WATCH_LAG_SECONDS:
            # A paused store cannot tell a plain gRPC client. The command must notice that itself.
            states = self.checker.list_states(due_time, current_time)
            if all(state["nodes"].get(self.store) != "paused" for state in states):
                fault = states[0]["fault"]
                self.report_violation("watch_lag", seconds=lag_seconds, time=due_time, fault=fault)
            self.synced_time = current_time

    def check_synced(self, event):
        if self.state == "snapshot":
            self.checker.counts["watch_snapshots"] += 1
            expected = self.model.list_rows(self.prefix, event["ts"])
            self.checker.compare_lists("watch_wrong_snapshot", expected, self.rows, **self.details)
            self.pending = deque(self.model.list_transactions(self.prefix, event["ts"]))
            if self.pending and self.pending[0].latest_time < self.first_add_time:
                self.report_violation("watch_stale_snapshot", event=event)
            self.first_add_time = self.add_time if self.is_requested else self.first_add_time
        elif self.parts or (self.pending and self.pending[0].commit_ts <= event["ts"]):
            self.report_violation("watch_missing_change", event=event)
        elif event["ts"] < self.position_ts:
            self.report_violation("watch_regression", event=event, position_ts=self.position_ts)
        self.state, self.position_ts, self.synced_time = "synced", event["ts"], event["time"]

    def check_transaction(self, event):
        self.parts += event["changes"]
        if event["continued"]:
            self.checker.counts["watch_parts"] += 1
            return
        self.checker.counts["watch_transactions"] += 1
        actual, self.parts = [event["ts"], omit_old_values(self.parts)], []
        txn = self.pending.popleft() if self.pending else None
        expected = txn and [txn.commit_ts, omit_old_values(txn.changes)]
        if actual != expected:
            self.report_violation("watch_wrong_change", expected=expected, actual=actual)
            self.pending = deque(self.model.list_transactions(self.prefix, event["ts"]))
        self.position_ts = event["ts"]


def check_run(run_directory):
    """Writes `report.json`, and returns whether there is no violation."""
    records = load_records(run_directory)
    checker = Checker(records)
    violations = checker.check_all()
    report = {
        "violation_counts": {name: len(examples) for name, examples in violations.items()},
        "counts": {"transactions": len(checker.model.transactions), **checker.counts},
        "cpu": records["cpu"],
        "examples": {name: examples[:MAX_EXAMPLE_COUNT] for name, examples in violations.items()},
    }
    (run_directory / "report.json").write_text(json.dumps(report, indent=1))
    print(f"{'FAIL' if violations else 'pass'} {run_directory.name}: {report['violation_counts']}")
    print(report["counts"], flush=True)
    return not violations
