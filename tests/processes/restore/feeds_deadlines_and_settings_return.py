"""`init --restore` and `restore` give the same rows, settings, deadlines and feeds, also from old checkpoints.

The backup is older than the retention and than a feed's `max_hold`, and the restore takes longer than both.
"""

import time

from harness import finish, wait_until
from support import URL, BackupCluster, BlankNodes, Bucket, hash_export

MAX_HOLD_S = 30


def put_key(cluster, key, *options):
    return cluster.run_command("put", key, time.time_ns(), "--timeout", "60s", *options)[0][
        "commit_ts"
    ]


def read_feed(cluster, end_ts, *options):
    """Returns the events without what a restore replaces, and the last checkpoint."""
    lines = cluster.run_command("feed", "--until", end_ts, "--timeout", "60s", *options)
    events = [
        (line.get("key"), line.get("origin"), line.get("changes"))
        for line in lines
        if line["type"] in ("txn", "row")
    ]
    return events, lines[-1]["checkpoint"]


def describe_cluster(cluster):
    description = {"settings": cluster.run_command("settings"), "export": hash_export(cluster)}
    description["deadline"] = cluster.run_command("get", "a/later")[0]["expires_at_ms"]
    end_ts = cluster.run_command("put", "a/end", "1")[0]["commit_ts"]
    for name, options in [
        ("held", ()),
        ("billing", ("--from", checkpoint, "--old-values")),
        ("billing", ("--old-values",)),
        *[("sharded", ("--shard", index)) for index in range(3)],
    ]:
        description[name, options] = read_feed(cluster, end_ts, "--name", name, *options)[0]
    refusal = cluster.try_command("feed", "--name", "billing", "--from", lost_checkpoint)[1]
    assert "above the restored timestamp" in refusal, refusal
    return description


bucket = Bucket()
with BackupCluster() as source:
    source.run_command("split", "a/5", "--timeout", "60s")
    for index in range(10):
        put_key(source, f"a/{index}", "--partition-key", index % 4)
    put_key(source, "a/later", "--ttl", "1h")
    source.run_backup("--continuous")
    prefix, sharding = ("--prefix", "a/"), ("--shards", 3, "--shard-by", "transaction")
    source.run_command("feed", "create", "billing", *prefix)
    source.run_command("feed", "create", "sharded", *prefix, *sharding, "--initial-scan")
    source.run_command("settings", "--history-retention", "2s", "--retry-window", "17m")
    checkpoint = read_feed(source, put_key(source, "a/1"), "--name", "billing")[1]
    source.run_command("feed", "create", "held", *prefix, "--max-hold", f"{MAX_HOLD_S}s")
    for index in (1, 7, 1):
        put_key(source, f"a/{index}", "--origin", "dispatch")
    source.run_command("delete", "a/7")
    restored_ts = put_key(source, "expiring", "--ttl", "10s")
    lost_checkpoint = read_feed(source, put_key(source, "a/lost"), "--name", "billing")[1]
    source.run_backup("--stop")

with BlankNodes(6) as target:
    end_time = time.monotonic() + MAX_HOLD_S + 5
    bucket.intercept = lambda it: time.sleep(
        max(0, end_time - time.monotonic()) * ("chunk-" in it.name)
    )
    target.start_stores()
    summary = target.run_restore(URL, "--at", restored_ts, "--regions", 5, "--split-prefix", "a/")
    assert summary["feeds"] == dict.fromkeys(["billing", "held", "sharded"], "restored"), summary
    time.sleep(4)
    assert wait_until(lambda: not target.run_command("scan", "--prefix", "expiring"), 60)
    actual = describe_cluster(target)
    assert "too_old" in target.try_command("get", "a/1", "--at", 1 << 40)[1]

    # The restored history is collected like any other.
    for name in ("billing", "sharded"):
        target.run_command("feed", "drop", name)
    assert wait_until(
        lambda: "too_old" in target.try_command("get", "a/1", "--at", restored_ts)[1], 90
    )

with BackupCluster("--base-port", "0") as reference:
    reference.run_command("restore", URL, "--at", restored_ts, "--timeout", "60s")
    assert wait_until(lambda: not reference.run_command("scan", "--prefix", "expiring"), 60)
    expected = describe_cluster(reference)
assert len(expected["held", ()]) == 5, expected
finish(actual == expected, f"expected: {expected}; actual: {actual}")
