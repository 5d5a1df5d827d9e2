"""Compares the events of each watched prefix with the model."""

import bisect
import itertools
from collections import defaultdict

from keyspace import ALL_KEYS, convert_to_unix_seconds

# The 3 s after which a watch reports a stall, and the delivery of that report.
MAX_UNREPORTED_DELAY_SECONDS = 3.25


def iterate_expected_events(history, prefix, start_ts):
    first_index = bisect.bisect_left(history.commits, (start_ts + 1, ""))
    for commit_ts, txn_id in itertools.islice(history.commits, first_index, None):
        changes = [it[:2] for it in history.changes_by_id[txn_id] if it[0].startswith(prefix)]
        if changes:
            yield ["txn", commit_ts, txn_id, changes]


def list_expected_rows(history, prefix, timestamp):
    rows = ([key, *history.get_row(key, timestamp)] for key in ALL_KEYS if key.startswith(prefix))
    return [row for row in rows if row[1]]


def find_watch_violation(history, records, running_intervals):
    """Returns (name, record, expected) for the first wrong event of one prefix in a call, or None."""
    rows, expected_events, expected_event, is_synced = None, None, None, False
    for record in records:
        (kind, *fields), prefix, time = record["event"], record["prefix"], record["time"]
        if kind == "started":
            rows, expected_events, expected_event, is_synced = [], None, None, False
        elif kind == "stalled":
            is_synced = False
        elif kind == "row":
            if rows is None:
                return "wrong_watch_snapshot", record, None
            rows.append(fields)
        elif kind == "synced":
            if rows is not None:
                if rows != (expected_rows := list_expected_rows(history, prefix, fields[0])):
                    return "wrong_watch_snapshot", record, expected_rows
                rows, expected_events = None, iterate_expected_events(history, prefix, fields[0])
                expected_event = next(expected_events, None)
            elif not expected_events or (expected_event and expected_event[1] <= fields[0]):
                return "watch_mismatch", record, expected_event
            is_synced = True
        elif kind == "txn" and (not expected_events or record["event"] != expected_event):
            return "watch_mismatch", record, expected_event
        if kind in ("txn", "end") and expected_event:
            commit_time = convert_to_unix_seconds(expected_event[1]) - history.unix_offset
            expected_event = next(expected_events, None)
            is_late = is_synced and time - commit_time > MAX_UNREPORTED_DELAY_SECONDS
            # A store that is paused cannot report its stall.
            if is_late and any(
                start < commit_time < time < end for start, end in running_intervals
            ):
                return "unreported_watch_stall", record, None
    return None


def check_watches(history, report):
    records_by_watch = defaultdict(list)
    for record in history.records["watch_event"]:
        records_by_watch[record["store"], record["call"], record["prefix"]].append(record)
        report.counts[f"watch_events:{record['event'][0]}"] += 1
    end_times = {record["call"]: record["time"] for record in history.records["watch_end"]}
    for (store, call, _), records in records_by_watch.items():
        if call in end_times:
            records.append(records[-1] | {"event": ["end"], "time": end_times[call]})
        intervals = history.find_intervals(lambda it, name=store: it.node_states[name] == "running")
        if violation := find_watch_violation(history, records, intervals):
            name, record, expected = violation
            report.add_violation(name, record["time"], record=record, expected=expected)
