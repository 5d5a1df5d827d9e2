"""Replays the adds and the puts with a TTL in their feed's order, and compares every reply."""

import bisect
import itertools
import math
from collections import defaultdict, namedtuple

from keyspace import ADD_KEYS

MAX_EXPIRY_DELAY_SECONDS = 2
# The time in which a cluster recovers from a fault.
RECOVERY_SECONDS = 3

# `put` is the request that set `deadline_ms`.
Version = namedtuple("Version", "ts value deadline_ms put")


def is_within_bounds(mutation, value):
    total = value + mutation["delta"]
    return mutation.get("min", -math.inf) <= total <= mutation.get("max", math.inf)


def apply_mutation(version, request, key, commit_ts):
    """Returns the version that follows `version`, or None if the result is out of bounds."""
    mutation, value = request["mutations"][key], version.value or 0
    if "delta" not in mutation:
        deadline_ms = (commit_ts >> 18) + mutation["ttl_ms"] if "ttl_ms" in mutation else None
        return Version(commit_ts, mutation["value"], deadline_ms, request)
    if is_within_bounds(mutation, value):
        return version._replace(ts=commit_ts, value=value + mutation["delta"])
    return None


class AddModel:
    def __init__(self, history, report):
        self.history, self.report = history, report
        self.requests = {request["id"]: request for request in history.records["add_request"]}
        self.versions = {key: [Version(0, None, None, None)] for key in ADD_KEYS}
        self.commit_ts_by_id = {}
        for txn in history.records["add_feed_txn"]:
            if txn["id"] in self.requests:
                self.replay_request(txn)
            else:
                self.replay_expiry(txn)
        attempts = sorted(history.records["add_attempt"], key=lambda attempt: attempt["end"])
        self.end_times = [-math.inf, *(attempt["end"] for attempt in attempts)]
        timestamps = (attempt.get("commit_ts", 0) for attempt in attempts)
        self.max_timestamps = list(itertools.accumulate(timestamps, max, initial=0))

    def replay_request(self, txn):
        request, commit_ts = self.requests[txn["id"]], txn["commit_ts"]
        if txn["id"] in self.commit_ts_by_id:
            self.report.add_violation("repeated_add", request["start"], txn=txn)
        self.commit_ts_by_id[txn["id"]] = commit_ts
        is_valid = [change["key"] for change in txn["changes"]] == sorted(request["mutations"])
        for change in txn["changes"] if is_valid else ():
            versions = self.versions[change["key"]]
            expected = apply_mutation(versions[-1], request, change["key"], commit_ts)
            actual = (commit_ts, change["value"], change["expires_at_ms"])
            is_valid &= bool(expected) and expected[:3] == actual and versions[-1].ts < commit_ts
            is_valid &= not change["expired"]
            versions.append(Version(*actual, (expected or versions[-1]).put))
        if not is_valid:
            self.report.add_violation("wrong_sum", request["start"], txn=txn, request=request)
        self.report.counts["add_transactions"] += 1

    def replay_expiry(self, txn):
        """Requires the TTL to have passed both by the commit timestamp and by elapsed time."""
        for change in txn["changes"]:
            key = change["key"]
            version = self.versions[key][-1]
            is_due = bool(version.deadline_ms) and version.deadline_ms <= txn["commit_ts"] >> 18
            if is_due:
                ttl_ms = version.put["mutations"][key].get("ttl_ms", math.inf)
                is_due = version.put["start"] + ttl_ms / 1000 <= txn["time"]
            if not is_due or not change["expired"] or change["value"] is not None:
                self.report.add_violation("early_expiry", txn["time"], txn=txn, version=version)
            self.versions[key].append(Version(txn["commit_ts"], None, None, None))
            self.report.counts["expiries"] += 1

    def get_acknowledged_ts(self, time):
        return self.max_timestamps[bisect.bisect_left(self.end_times, time) - 1]

    def find_version_index(self, key, timestamp):
        return bisect.bisect_right(self.versions[key], timestamp, key=lambda it: it.ts) - 1

    def check_outcomes(self):
        """Requires the feed to hold exactly the committed requests, in their real-time order."""
        failures_by_id = defaultdict(list)
        for attempt in self.history.records["add_attempt"]:
            request, outcome = self.requests[attempt["id"]], attempt["outcome"]
            commit_ts = self.commit_ts_by_id.get(attempt["id"])
            is_definite = outcome in ("committed", "out_of_bounds", "expired")
            is_valid = not is_definite or attempt.get("commit_ts") == commit_ts
            is_valid &= outcome not in ("conflict", "invalid_argument")
            is_valid &= not commit_ts or commit_ts > self.get_acknowledged_ts(request["start"])
            if outcome == "out_of_bounds":
                self.check_failed_add(request, attempt)
                failures_by_id[attempt["id"]].append(attempt["actual"])
                is_valid &= attempt["actual"] == failures_by_id[attempt["id"]][0]
            if not is_valid:
                details = {"attempt": attempt, "feed_ts": commit_ts}
                self.report.add_violation("wrong_add_outcome", request["start"], **details)

    def check_failed_add(self, request, attempt):
        """Requires a value that breaks a bound, and that the key had during the request."""
        key, value = attempt["actual"]
        index = self.find_version_index(key, self.get_acknowledged_ts(request["start"]))
        # The extra second covers the lead of the timestamps over the clock.
        end_ms = (attempt["end"] + self.history.unix_offset + 1) * 1000
        versions = self.versions[key][index : self.find_version_index(key, int(end_ms) << 18) + 1]
        had_value = any((version.value or 0) == value for version in versions)
        if is_within_bounds(request["mutations"][key], value) or not had_value:
            details = {"attempt": attempt, "request": request}
            self.report.add_violation("false_out_of_bounds", request["start"], **details)
        self.report.counts["failed_adds"] += 1

    def check_snapshots(self):
        for read in self.history.records["add_read"]:
            expected_rows = [
                [key, *self.versions[key][self.find_version_index(key, read["read_ts"])][1:3]]
                for key, *_ in read["rows"]
            ]
            is_fresh = read["read_ts"] >= self.get_acknowledged_ts(read["start"])
            if read["rows"] != expected_rows or not is_fresh:
                details = {"read": read, "expected": expected_rows}
                self.report.add_violation("wrong_add_snapshot", read["start"], **details)

    def check_expiry_delays(self):
        """Requires a deletion within 2 s if there was no fault, and otherwise by the end."""
        history = self.history
        healthy_intervals = history.find_intervals(
            lambda state: {*state.node_states.values()} == {"running"} and not state.loss_percent
        )
        final_ts = max(read["read_ts"] for read in history.records["add_read"])
        for key, versions in self.versions.items():
            end_timestamps = [*(version.ts for version in versions[1:]), final_ts]
            for version, end_ts in zip(versions, end_timestamps, strict=True):
                if not version.deadline_ms or not version.put:
                    continue
                delay = ((end_ts >> 18) - version.deadline_ms) / 1000
                deadline = version.deadline_ms / 1000 - history.unix_offset
                had_no_fault = any(
                    start + RECOVERY_SECONDS < version.put["start"]
                    and deadline + MAX_EXPIRY_DELAY_SECONDS < end
                    for start, end in healthy_intervals
                )
                self.report.counts["deadlines_without_fault"] += had_no_fault and delay >= 0
                if delay > MAX_EXPIRY_DELAY_SECONDS and (had_no_fault or end_ts == final_ts):
                    self.report.add_violation("late_expiry", deadline, key=key, delay=delay)


def check_adds_and_expiry(history, report):
    model = AddModel(history, report)
    model.check_outcomes()
    model.check_snapshots()
    model.check_expiry_delays()
    for name in ("expiries", "deadlines_without_fault"):
        if not report.counts[name]:
            report.add_violation("never_succeeded", history.state_times[-1], kind=name)
