"""Corrupts copies of a recorded history, and expects the checkers to report each corruption."""

import copy
import pickle

from history import load_records

from features.checkers import Checker

CORRUPTIONS = []


def expect_violation(name):
    def register_corruption(function):
        CORRUPTIONS.append((name, function))

    return register_corruption


def find_record(records, kind, predicate=bool, **fields):
    """Returns the middle one of the matching records."""
    matches = [it for it in records[kind] if fields.items() <= it.items() and predicate(it)]
    return matches[len(matches) // 2]


def list_expiries(records):
    transactions = (txn for batch in records["feed"] for txn in batch["transactions"])
    return [txn for txn in transactions if txn[2][0][3]]


def find_expiring_put(records):
    """Returns a put that is its key's only write, and whose deletion is its own transaction."""
    keys = {txn[2][0][0] for txn in list_expiries(records) if len(txn[2]) == 1}
    mutations = (it for write in records["write"] for it in write["mutations"])
    return next(it for it in mutations if "/u" in it["key"] and it["key"] in keys)


def find_first_delivery(records):
    """Returns a record that the sink has delivered once, and the next change of its key."""
    changes = [it for it in records["kafka"] if it["topic"] == "json" and it["event"] == "change"]
    key = next(it["change"][0] for it in changes if it["change"][0].endswith("/c1"))
    changes = [it for it in changes if it["change"][0] == key]
    timestamps = [it["ts"] for it in changes]
    index = next(index for index, ts in enumerate(timestamps) if timestamps.count(ts) == 1)
    return changes[index], next(it for it in changes if it["ts"] > timestamps[index])


def find_watch_event(records, event, predicate=bool):
    return find_record(records, "watch", predicate, event=event, stream="command-0")


@expect_violation("wrong_add_result")
def change_add_result(records):
    find_record(records, "reply", lambda it: "value" in it, outcome="committed")["value"] += 1


@expect_violation("add_exceeds_bound")
def lower_bounds(records):
    for mutation in (it for write in records["write"] for it in write["mutations"] if "max" in it):
        mutation["max"] -= 5


@expect_violation("wrong_failed_bound")
def change_failed_bound(records):
    find_record(records, "reply", outcome="out_of_bounds")["value"] = 1000


@expect_violation("two_outcomes")
def commit_resend_again(records):
    reply = find_record(records, "reply", lambda it: "value" not in it, outcome="committed")
    records["reply"].append(reply | {"commit_ts": reply["commit_ts"] + 1})


@expect_violation("unserializable_commit")
def move_read_sets_back(records):
    for write in records["write"]:
        if write["read_set"]:
            write["read_set"]["read_ts"] = 1


@expect_violation("wrong_read")
def delay_read(records):
    read = find_record(records, "read", lambda it: it["rows"][0][0].endswith("c1"), read_ts=0)
    read["start"] = read["time"] = records["end"][0]["time"]
    read["rows"][0][1:] = [None, None, 0]


@expect_violation("feed_mismatch")
def drop_feed_transaction(records):
    batch = find_record(
        records, "feed", lambda it: any(not txn[2][0][3] for txn in it["transactions"])
    )
    batch["transactions"] = [txn for txn in batch["transactions"] if txn[2][0][3]]


@expect_violation("wrong_final_rows")
def drop_final_row(records):
    records["final_rows"][0]["rows"].pop()


@expect_violation("early_expiry")
def lengthen_ttl(records):
    find_expiring_put(records)["ttl_ms"] += 600_000


@expect_violation("expiry_lag")
def shorten_ttls_without_faults(records):
    del records["state"][1:]
    records["state"][0] |= {"links": [], "nodes": {"store": "running"}}
    for mutation in (it for write in records["write"] for it in write["mutations"]):
        if mutation.get("ttl_ms") == 4000:
            mutation["ttl_ms"] = 1


@expect_violation("deletion_without_deadline")
def remove_ttl(records):
    find_expiring_put(records)["ttl_ms"] = None


@expect_violation("key_never_expired")
def drop_expiry(records):
    key = find_expiring_put(records)["key"]
    next(txn for txn in list_expiries(records) if txn[2][0][0] == key)[2].clear()


@expect_violation("watch_wrong_snapshot")
def drop_watch_row(records):
    records["watch"] = [it for it in records["watch"] if it["event"] != "row"]


@expect_violation("watch_wrong_change")
def drop_watch_transaction(records):
    records["watch"].remove(find_watch_event(records, "txn"))


@expect_violation("watch_wrong_change")
def repeat_watch_transaction(records):
    event = find_watch_event(records, "txn")
    records["watch"].insert(records["watch"].index(event), copy.deepcopy(event))


@expect_violation("watch_missing_change")
def announce_early_sync(records):
    event = find_watch_event(records, "txn")
    records["watch"].insert(records["watch"].index(event), event | {"event": "synced"})


@expect_violation("watch_stale_snapshot")
def move_snapshots_back(records):
    for event in records["watch"]:
        if event["event"] == "synced":
            event["ts"] = 1


@expect_violation("watch_lag")
def end_watch_silently(records):
    end_time = find_watch_event(records, "txn")["time"]
    records["watch"] = [it for it in records["watch"] if it["time"] <= end_time]


@expect_violation("watch_never_synced")
def drop_syncs(records):
    records["watch"] = [it for it in records["watch"] if it["event"] in ("add", "started")]


@expect_violation("kafka_missing_change")
def drop_kafka_change(records):
    records["kafka"].remove(find_first_delivery(records)[0])


@expect_violation("kafka_key_order")
def swap_kafka_changes(records):
    first, second = map(records["kafka"].index, find_first_delivery(records))
    records["kafka"].insert(first, records["kafka"].pop(second))


@expect_violation("kafka_wrong_change")
def change_debezium_old_value(records):
    find_record(records, "kafka", topic="debezium", event="change")["change"][2] = "other"


@expect_violation("kafka_incomplete")
def truncate_kafka_topics(records):
    del records["kafka"][len(records["kafka"]) // 2 :]


@expect_violation("wrong_restore")
def drop_restored_row(records):
    find_record(records, "restore", prefix="")["rows"].pop()


@expect_violation("wrong_restore")
def restore_earlier_timestamp(records):
    find_record(records, "restore", lambda it: it["prefix"])["ts"] -= 60_000 << 18


@expect_violation("wrong_restored_feed")
def repeat_restored_transaction(records):
    feed = find_record(records, "restored_feed", status=0)
    feed["transactions"].append([["audit/a/000/b", "1", None, False, None]])


def run_self_test(run_directory):
    """Returns whether each corruption adds a violation of the expected kind."""
    snapshot = pickle.dumps(load_records(run_directory))
    baseline, results = Checker(pickle.loads(snapshot)).check_all(), []
    for name, corrupt_records in CORRUPTIONS:
        corrupt_records(records := pickle.loads(snapshot))
        results.append(len(Checker(records).check_all()[name]) > len(baseline[name]))
        print(f"{'pass' if results[-1] else 'FAIL'} {corrupt_records.__name__}: {name}", flush=True)
    return all(results)
