"""The audited keys, and the form in which rows and changes are recorded."""

import json
import threading
import time
import zlib

import keyspace

# Each group lies in another initial region. `keyspace.COLD_KEYS` lie in hibernating regions.
GROUP_PREFIXES = [f"{key}/" for key in keyspace.HOT_KEYS[::8]]
REFERENCE_FEED = "reference"
SHARD_COUNTS_BY_FORMAT = {"json": 2, "debezium": 1}
MAX_PLAIN_VALUE_LENGTH = 24


def is_audited(key):
    return key.startswith("audit/") or key.endswith("~audit")


def abbreviate_value(value):
    """Replaces a long `value` with its length and checksum."""
    if value is None or len(value) <= MAX_PLAIN_VALUE_LENGTH:
        return value
    return f"{len(value)}#{zlib.crc32(value.encode())}"


def get_optional(message, name):
    return getattr(message, name) if message.HasField(name) else None


def decode_value(message, name="value"):
    value = get_optional(message, name)
    return None if value is None else abbreviate_value(value.decode(errors="replace"))


def decode_row(row):
    """Returns [key, value, deadline, commit timestamp]."""
    return [row.key.decode(), decode_value(row), get_optional(row, "expires_at_ms"), row.commit_ts]


def decode_change(change):
    """Returns [key, value, deadline, whether it is an expiry, old value]."""
    deadline, old_value = get_optional(change, "expires_at_ms"), decode_value(change, "old_value")
    return [change.key.decode(), decode_value(change), deadline, change.expired, old_value]


def decode_json_entry(entry):
    deadline = entry.get("expires_at_ms")
    return [entry["key"], abbreviate_value(entry["value"]), deadline and int(deadline)]


def decode_json_row(row):
    return [*decode_json_entry(row), int(row.get("commit_ts", 0))]


def decode_json_change(change):
    old_value = abbreviate_value(change.get("old_value"))
    return [*decode_json_entry(change), change.get("expired", False), old_value]


class HistoryFile:
    def __init__(self, run_directory, role):
        self.file = (run_directory / f"history-{role}.jsonl").open("w", buffering=1)
        self.lock = threading.Lock()

    def write_record(self, kind, **fields):
        line = json.dumps({"kind": kind, "time": time.monotonic(), **fields}, separators=",:")
        with self.lock:
            self.file.write(line + "\n")

    def report_violation(self, name, **details):
        self.write_record("violation", name=name, details=details)
