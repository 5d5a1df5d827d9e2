"""Resuming a per-region feed from its checkpoint delivers changes again that preceded that checkpoint.

No fault is injected. A consumer follows the steps of docs/change-feed.md#exactly-once: it keeps the lines up to a
checkpoint, discards the later lines, and resumes with --from CHECKPOINT. --control uses ordered delivery.
--compact adds that flag to --per-region.
"""

import collections
import json
import subprocess
import sys
import threading

from harness import BINARY, Cluster, finish, format_key

DELIVERY_FLAGS = (
    []
    if "--control" in sys.argv
    else ["--per-region", *(["--compact"] if "--compact" in sys.argv else [])]
)
REGION_COUNT, RESUME_COUNT, CHECKPOINTS_PER_RUN = 6, 20, 5


def write_keys(cluster, region_index, stop_event, commit_timestamps):
    for sequence in range(100_000):
        if stop_event.is_set():
            return
        key = format_key(region_index, sequence)
        commit_timestamps[key] = int(cluster.run_command("put", key, "1")[0]["commit_ts"])


def read_feed(cluster, start, delivery_counts, until_ts=None):
    """Counts the changes that precede the returned checkpoint, and discards the lines after it."""
    command = [
        BINARY,
        "feed",
        "--from",
        start,
        *DELIVERY_FLAGS,
        *(["--until", until_ts] if until_ts else []),
    ]
    process = subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE, text=True)
    timer = threading.Timer(30, process.kill)
    timer.start()
    pending_keys, checkpoint, checkpoint_count = [], start, 0
    try:
        for line in process.stdout:
            event = json.loads(line)
            if event["type"] == "txn":
                pending_keys += [change["key"] for change in event["changes"]]
            elif event["type"] == "resolved":
                delivery_counts.update(pending_keys)
                pending_keys, checkpoint, checkpoint_count = (
                    [],
                    event["checkpoint"],
                    checkpoint_count + 1,
                )
                if not until_ts and checkpoint_count == CHECKPOINTS_PER_RUN:
                    break
    finally:
        timer.cancel()
        process.kill()
        process.wait()
    return checkpoint


with Cluster(3, REGION_COUNT, ("--memory", "128MB", "--workers", "2")) as cluster:
    checkpoint = cluster.run_command("put", "start", "1")[0]["commit_ts"]
    stop_event, commit_timestamps, delivery_counts = threading.Event(), {}, collections.Counter()
    writers = [
        threading.Thread(target=write_keys, args=(cluster, index, stop_event, commit_timestamps))
        for index in range(REGION_COUNT)
    ]
    for writer in writers:
        writer.start()
    try:
        for _ in range(RESUME_COUNT):
            checkpoint = read_feed(cluster, checkpoint, delivery_counts)
    finally:
        stop_event.set()
        for writer in writers:
            writer.join()
    read_feed(
        cluster, checkpoint, delivery_counts, cluster.run_command("put", "end", "1")[0]["commit_ts"]
    )
    repeated_count = sum(delivery_counts[key] > 1 for key in commit_timestamps)
    missing_count = sum(delivery_counts[key] == 0 for key in commit_timestamps)
finish(
    repeated_count == missing_count == 0,
    f"expected 0 repeated and 0 missing of {len(commit_timestamps)} changes after {RESUME_COUNT} resumptions; "
    f"actual {repeated_count} repeated and {missing_count} missing",
)
