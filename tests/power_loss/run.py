#!/usr/bin/env python3
"""Random power losses, crashes, partitions and region changes under load, checked against a multi-version model."""

import argparse
import bisect
import collections
import contextlib
import itertools
import multiprocessing
import os
import pickle
import random
import signal
import subprocess
import sys
import threading
import time
import urllib.request
import zlib
from pathlib import Path

from testbed import BINARY, EXT4_IOC_SHUTDOWN, HERE, NO_LOG_FLUSH, Testbed, enter_namespaces

KEY_COUNT = int(os.environ.get("KEY_COUNT", 2000))
RECOVERY_TIMEOUT_S = 40


def format_key(index):
    return b"k%05d" % index


def run_clients(options, addresses, store_ids, stop_writes, stop_all, output_path):
    os.environ["GRPC_VERBOSITY"] = "NONE"
    import grpc

    sys.path.append(str(HERE.parents[1] / "crates/torpor-api/proto"))
    messages, services = grpc.protos_and_services("torpor/v1/torpor.proto")
    channel_options = [
        ("grpc.enable_http_proxy", 0),
        ("grpc.initial_reconnect_backoff_ms", 100),
        ("grpc.max_reconnect_backoff_ms", 100),
        ("grpc.max_receive_message_length", 64 << 20),
    ]
    stubs = [services.TorporStub(grpc.insecure_channel(it, channel_options)) for it in addresses]
    history = {
        "commits": [],
        "unknown": [],
        "lost_feeds": [],
        "resends": [],
        "scans": [],
        "gets": [],
        "feeds": [],
        "errors": collections.Counter(),
        "successes": collections.Counter(),
    }

    def get_code(error):
        return dict(error.trailing_metadata() or ()).get("torpor-error-code", "grpc")

    def fetch_timestamp(stub):
        return stub.GetTimestamp(messages.GetTimestampRequest(), timeout=2).timestamp

    start_ts = None
    while not start_ts:
        with contextlib.suppress(grpc.RpcError):
            start_ts = fetch_timestamp(stubs[0])

    def choose_index(generator):
        phase = random.Random(int(time.time() / options.phase_s) + options.seed)
        centers = [phase.randrange(KEY_COUNT) for _ in range(3)]
        return (
            generator.randrange(KEY_COUNT)
            if generator.random() < options.uniform
            else (generator.choice(centers) + generator.randrange(100)) % KEY_COUNT
        )

    def write_keys(number):
        generator, sent_requests = random.Random(options.seed * 100 + number), []
        while not stop_writes.is_set():
            first, kind = choose_index(generator), generator.random()
            indexes = (
                [first]
                if kind < 0.5
                else [choose_index(generator) for _ in range(3)]
                if kind < 0.85
                else [(first + it) % KEY_COUNT for it in range(generator.choice([5, 20, 40]))]
            )
            delete_rate = generator.choice([0, 0.3, 0.3, 1])
            changes = {
                format_key(it): None
                if generator.random() < delete_rate
                else os.urandom(generator.choice(options.value_bytes))
                for it in indexes
            }
            mutations = [
                messages.Mutation(delete={"key": key})
                if value is None
                else messages.Mutation(put={"key": key, "value": value})
                for key, value in changes.items()
            ]
            identity = os.urandom(16)
            request = messages.CommitRequest(
                mutations=mutations,
                identity={
                    "id": identity,
                    "first_try_ms": int(time.time() * 1000),
                    "record_key": min(changes),
                },
            )
            digest = {
                key: None if value is None else zlib.crc32(value) for key, value in changes.items()
            }
            started = time.time()
            while True:
                request.identity.attempt += 1
                try:
                    commit_ts = generator.choice(stubs).Commit(request, timeout=2).commit_ts
                    history["commits"].append((commit_ts, digest, started, time.time(), identity))
                    if len(changes) < 4:
                        sent_requests.append((request, commit_ts))
                    break
                except grpc.RpcError as error:
                    history["errors"]["commit " + get_code(error)] += 1
                    if get_code(error) == "expired":
                        # The model omits the transaction, so any of its writes is a violation.
                        break
                    if stop_all.is_set():
                        return history["unknown"].append((digest, started, error.details()))
                    time.sleep(0.05)
            if sent_requests and generator.random() < 0.1:
                request, commit_ts = generator.choice(sent_requests)
                request.identity.attempt += 1
                try:
                    outcome = generator.choice(stubs).Commit(request, timeout=0.5).commit_ts
                except grpc.RpcError as error:
                    outcome = "expired" if get_code(error) == "expired" else None
                if outcome is not None:
                    history["resends"].append((commit_ts, outcome, time.time()))
            time.sleep(generator.random() * options.write_pause_s)

    def read_keys(number):
        generator, known_ts = random.Random(options.seed * 1000 + number), start_ts
        while not stop_writes.is_set():
            position, first = (
                generator.randrange(len(stubs)),
                choose_index(generator)
                if generator.random() < 0.5
                else generator.randrange(KEY_COUNT),
            )
            read_options, kind, started = (
                {"store_id": store_ids[position]} if generator.random() < 0.5 else {},
                generator.random(),
                time.time(),
            )
            try:
                if kind < 0.5:
                    row = (
                        stubs[position]
                        .Get(
                            messages.GetRequest(key=format_key(first), options=read_options),
                            timeout=0.5,
                        )
                        .row
                    )
                    history["gets"].append(
                        (
                            row.key,
                            row.commit_ts,
                            zlib.crc32(row.value) if row.HasField("value") else None,
                            started,
                            time.time(),
                            row.store_id,
                        )
                    )
                else:
                    if kind < 0.65:
                        read_options["max_staleness_ms"] = 3000
                    elif kind < 0.8:
                        read_options["at_ts"] = max(
                            start_ts,
                            known_ts - (generator.randrange(int(options.retention_s * 1500)) << 18),
                        )
                    start, end = (
                        format_key(first),
                        format_key(first + generator.choice([3, 30, 60])),
                    )
                    page = stubs[position].Scan(
                        messages.ScanRequest(
                            start=start,
                            end=end,
                            reverse=generator.random() < 0.3,
                            options=read_options,
                        ),
                        timeout=0.5,
                    )
                    known_ts = max(known_ts, page.read_ts)
                    if not page.next_page_token:
                        history["scans"].append(
                            (
                                start,
                                end,
                                page.read_ts,
                                {it.key: (it.commit_ts, zlib.crc32(it.value)) for it in page.rows},
                                {it.store_id for it in page.rows},
                                started,
                                kind >= 0.8,
                            )
                        )
            except grpc.RpcError as error:
                history["errors"]["read " + get_code(error)] += 1
            time.sleep(0.004)

    def follow_feed(number):
        generator, from_ts = random.Random(number), start_ts
        while not stop_all.is_set():
            low, high = (
                (0, KEY_COUNT)
                if number == 0
                else sorted(generator.sample(range(KEY_COUNT), 2))
                if number == 1
                else (500, 900)
            )
            segment = {
                "start": format_key(low),
                "end": format_key(high),
                "from_ts": from_ts,
                "to_ts": from_ts,
                "txns": [],
                "started": time.time(),
            }
            history["feeds"].append(segment)
            pending = []
            try:
                request = messages.FeedRequest(
                    ranges=[{"start": segment["start"], "end": segment["end"]}],
                    from_ts=from_ts,
                    old_values=number > 0,
                )
                for response in generator.choice(stubs).Feed(
                    request, timeout=8 if number == 0 else 2
                ):
                    for event in response.events:
                        if event.HasField("txn"):
                            pending.append(
                                (
                                    event.txn.commit_ts,
                                    {
                                        it.key: zlib.crc32(it.value)
                                        if it.HasField("value")
                                        else None
                                        for it in event.txn.changes
                                    },
                                    {
                                        it.key: zlib.crc32(it.old_value)
                                        if it.HasField("old_value")
                                        else None
                                        for it in event.txn.changes
                                    }
                                    if number
                                    else None,
                                )
                            )
                        elif event.HasField("resolved"):
                            segment["txns"] += pending
                            pending, segment["to_ts"] = [], event.resolved.ts
            except grpc.RpcError as error:
                history["errors"]["feed " + get_code(error)] += 1
                from_ts = segment["to_ts"]
                if get_code(error) == "too_old" or number:
                    age_s = generator.random() * (options.retention_s * 1.3 if number < 2 else 12)
                    from_ts = max(start_ts, int((time.time() - age_s - 0.3) * 1000) << 18)
                time.sleep(0.1)

    def grow_placement_log(_):
        """Creates and drops feeds with 30 KB of bounds, so that the members take checkpoints and send snapshots."""
        confirmed_names = []
        for number in range(10**6):
            if stop_writes.is_set():
                return
            with contextlib.suppress(grpc.RpcError):
                stub = random.choice(stubs)
                stub.CreateFeed(
                    messages.CreateFeedRequest(
                        name=f"b{number:07d}",
                        request_ts=fetch_timestamp(stub),
                        prefixes=[b"z" + os.urandom(1500) for _ in range(10)],
                    ),
                    timeout=1,
                )
                confirmed_names = [*confirmed_names[-2:], f"b{number:07d}"]
                history["successes"]["CreateFeed"] += 1
                if number % 4:
                    continue
                names = {
                    it.name for it in stub.ListFeeds(messages.ListFeedsRequest(), timeout=1).feeds
                }
                history["successes"]["ListFeeds"] += 1
                history["lost_feeds"] += [
                    (name, time.time()) for name in confirmed_names if name not in names
                ]
                for name in names - set(confirmed_names) - {"held"}:
                    stub.DropFeed(
                        messages.DropFeedRequest(name=name, request_ts=fetch_timestamp(stub)),
                        timeout=1,
                    )
                    history["successes"]["DropFeed"] += 1
                continue
            time.sleep(0.02)

    threads = [
        threading.Thread(target=target, args=(number,), daemon=True)
        for target, count in [
            (write_keys, options.writers),
            (read_keys, 4),
            (follow_feed, 3),
            (grow_placement_log, options.placement_load),
        ]
        for number in range(count)
    ]
    for thread in threads:
        thread.start()
    for thread in threads[: options.writers]:
        thread.join()
    stop_all.set()
    # The last fault can have just restarted the store.
    deadline = time.time() + RECOVERY_TIMEOUT_S
    while time.time() < deadline:
        try:
            rows, token = {}, b""
            while True:
                page = stubs[0].Scan(
                    messages.ScanRequest(prefix=b"k", page_token=token), timeout=10
                )
                rows.update({it.key: (it.commit_ts, zlib.crc32(it.value)) for it in page.rows})
                if not (token := page.next_page_token):
                    break
            history["scans"].append((b"k", b"l", page.read_ts, rows, {"final"}, time.time(), True))
            break
        except grpc.RpcError:
            history["errors"]["final scan"] += 1
            time.sleep(0.1)
    Path(output_path).write_bytes(
        pickle.dumps(
            {
                name: list(value) if isinstance(value, list) else value
                for name, value in history.items()
            }
        )
    )
    os._exit(0)


def check_history(history):
    violations, versions = [], collections.defaultdict(list)
    commits = sorted(history["commits"], key=lambda it: it[0])
    unknown_keys = {key for digest, *_ in history["unknown"] for key in digest}
    violations += [
        ("commit_never_completed", list(digest)[:3], started, error)
        for digest, started, error in history["unknown"]
    ]
    violations += [("lost_feed", *it) for it in history["lost_feeds"]]
    violations += [("two_outcomes", *it) for it in history["resends"] if it[0] != it[1]]
    for commit_ts, digest, started, ended, _ in commits:
        for key, value in digest.items():
            versions[key].append((commit_ts, value, started, ended))

    def find_version(key, timestamp):
        index = bisect.bisect_right(versions[key], timestamp, key=lambda it: it[0])
        return (
            versions[key][index - 1][:2]
            if index and versions[key][index - 1][1] is not None
            else None
        )

    keys = sorted(set(versions) - unknown_keys)
    for start, end, read_ts, rows, stores, started, _ in history["scans"]:
        for key in (
            set(keys[bisect.bisect_left(keys, start) : bisect.bisect_left(keys, end)])
            | set(rows) - unknown_keys
        ):
            if rows.get(key) != find_version(key, read_ts):
                violations.append(
                    (
                        "wrong_scan",
                        key,
                        read_ts,
                        stores,
                        started,
                        "actual",
                        rows.get(key),
                        "expected",
                        find_version(key, read_ts),
                    )
                )
    for key, commit_ts, value, started, ended, store in history["gets"]:
        floor = max((it[0] for it in versions[key] if it[3] < started), default=0)
        allowed = [it[1] for it in versions[key] if it[0] >= floor and it[2] < ended] + (
            [None] if not floor else []
        )
        if key not in unknown_keys and value not in allowed:
            violations.append(("wrong_get", key, store, started, commit_ts, value, "floor", floor))
    acknowledged = sorted((it[3], it[0]) for it in commits)
    floors = list(itertools.accumulate((it[1] for it in acknowledged), max))
    for started, timestamp in [(it[2], it[0] - 1) for it in commits] + [
        (it[5], it[2]) for it in history["scans"] if it[6]
    ]:
        if (index := bisect.bisect_left(acknowledged, (started,))) and timestamp < floors[
            index - 1
        ]:
            violations.append(("timestamp_order", started, timestamp, floors[index - 1]))
    timestamps = [it[0] for it in commits]
    for feed in history["feeds"]:

        def is_checked(key, feed=feed):
            return feed["start"] <= key < feed["end"] and key not in unknown_keys

        expected = [
            (ts, key, value)
            for ts, digest, *_ in commits[
                bisect.bisect_right(timestamps, feed["from_ts"]) : bisect.bisect_right(
                    timestamps, feed["to_ts"]
                )
            ]
            for key, value in sorted(digest.items())
            if is_checked(key)
        ]
        actual = [
            (ts, key, value)
            for ts, digest, _ in feed["txns"]
            for key, value in sorted(digest.items())
            if is_checked(key)
        ]
        if expected != actual:
            violations.append(
                (
                    "wrong_feed",
                    feed["started"],
                    feed["from_ts"],
                    feed["to_ts"],
                    "missing",
                    sorted(set(expected) - set(actual))[:3],
                    "extra",
                    sorted(set(actual) - set(expected))[:3],
                    len(expected),
                    len(actual),
                )
            )
        for ts, _, old_values in feed["txns"]:
            for key, value in (old_values or {}).items():
                if is_checked(key) and value != (find_version(key, ts - 1) or (0, None))[1]:
                    violations.append(
                        (
                            "wrong_old_value",
                            feed["started"],
                            feed["from_ts"],
                            ts,
                            key,
                            value,
                            find_version(key, ts - 1),
                        )
                    )
    return violations


def check_successes(history, command_counts, options):
    """Requires one success of each kind of operation, since `check_history` examines no refused one."""
    counts = {kind: len(history[kind]) for kind in ("commits", "resends", "gets")}
    counts["final scan"] = sum(scan[4] == {"final"} for scan in history["scans"])
    counts["fresh scans"] = sum(scan[6] for scan in history["scans"]) - counts["final scan"]
    counts["past scans"] = sum(not scan[6] for scan in history["scans"])
    old_values = [txn[2] for feed in history["feeds"] for txn in feed["txns"]]
    counts["feeds"] = old_values.count(None)
    counts["feeds with old values"] = len(old_values) - counts["feeds"]
    if options.placement_load:
        counts |= {it: history["successes"][it] for it in ("CreateFeed", "ListFeeds", "DropFeed")}
    commands = {"split", "merge", "move", "transfer-leader"} & command_counts.keys()
    counts |= {command: command_counts[command] for command in commands}
    return [("never_succeeded", kind) for kind, count in counts.items() if not count]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {
        "seed": 1,
        "duration": 90,
        "stores": 6,
        "regions": 20,
        "writers": 10,
        "retention_s": 2.0,
        "phase_s": 3.0,
        "uniform": 0.05,
        "write_pause_s": 0.03,
        "operators": 3,
        "fault_pause_s": 1.5,
        "checkpoint_bytes": "200KB",
        "snapshot_rate": "1MB",
        "split_bytes": "40MB",
        "memory": "64MB",
        "hibernation": "1s",
        "down_timeout": "30m",
        "output": "target/power-loss",
        "named_feed": 0,
        "placement_load": 0,
        "bench": "",
        "retry_window": "10m",
        "fault_scale": 1.0,
        "store_share": 0.85,
        "injectors": 2,
        "faults": "power,power,kill,step,step,pause,isolate,link,freeze,slow,term,eio,all_power",
    }.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument(
        "--value-bytes",
        type=lambda it: [int(x) for x in it.split(",")],
        default=[10, 100, 1000, 5000],
    )
    options = parser.parse_args()
    enter_namespaces()
    output = Path(options.output)
    output.mkdir(parents=True, exist_ok=True)
    events, violations, counts = (
        (output / "events.log").open("w", buffering=1),
        [],
        collections.Counter(),
    )

    def log_event(*words):
        return print(
            time.strftime("%T", time.gmtime()) + f"{time.time() % 1:.3f}"[1:], *words, file=events
        )

    common = ["--split-bytes", options.split_bytes, "--checkpoint-bytes", options.checkpoint_bytes]
    store_options = [
        *common,
        "--memory",
        options.memory,
        "--workers",
        "2",
        "--snapshot-bytes-per-second",
        options.snapshot_rate,
        "--rebalance-bytes-per-second",
        options.snapshot_rate,
        "--hibernation-delay",
        options.hibernation,
    ]
    split_keys = [
        format_key(it * KEY_COUNT // options.regions).decode() for it in range(1, options.regions)
    ]
    with Testbed(
        options.stores, split_keys, store_options, common, log_directory=output
    ) as testbed:
        assert (
            testbed.run_command(
                "settings",
                "--history-retention",
                f"{int(options.retention_s * 1000)}ms",
                "--store-down-timeout",
                options.down_timeout,
                "--retry-window",
                options.retry_window,
            )[0]
            == 0
        )
        if options.named_feed:
            prefixes = [f"--prefix=k00{digit}" for digit in range(5, 9)]
            status, _, error = testbed.run_command("feed", "create", "held", *prefixes)
            assert status == 0, error
        stop_writes, stop_all, stop_faults = (
            multiprocessing.Event(),
            multiprocessing.Event(),
            threading.Event(),
        )
        clients = multiprocessing.Process(
            target=run_clients,
            daemon=True,
            args=(
                options,
                [it.address for it in testbed.stores],
                [it.id for it in testbed.stores],
                stop_writes,
                stop_all,
                output / "history.pickle",
            ),
        )
        clients.start()
        locks, cuts, cut_lock = {it: threading.Lock() for it in testbed.nodes}, {}, threading.Lock()

        def restart_exited(node):
            if node.process and not node.is_running():
                violations.append(
                    (
                        "node_exit",
                        node.name,
                        time.strftime("%T"),
                        node.process.returncode,
                        [
                            it
                            for it in node.log_path.read_text().splitlines()
                            if "ERROR" in it or "panicked" in it or "error:" in it
                        ][-2:],
                    )
                )
                log_event("UNEXPECTED EXIT", node.name)
                node.start_process()

        def update_cuts(number, pairs):
            with cut_lock:
                cuts[number] = pairs
                testbed.set_cuts([pair for it in cuts.values() for pair in it])

        def inject_faults(number):
            generator = random.Random(options.seed * 7 + number)
            while not stop_faults.wait(generator.random() * options.fault_pause_s):
                kind, duration_s = (
                    generator.choice(options.faults.split(",")),
                    generator.choice([0, 0.3, 1, 2, 3, 5]) * options.fault_scale,
                )
                nodes = [
                    generator.choice(
                        testbed.stores
                        if generator.random() < options.store_share
                        else testbed.members
                    )
                ]
                if kind == "all_power":
                    nodes = generator.choice([testbed.nodes, testbed.stores, testbed.members])
                nodes = [it for it in nodes if locks[it].acquire(blocking=False)]
                if not nodes:
                    continue
                for node in nodes:
                    restart_exited(node)
                node = nodes[0]
                log_event(kind, [(it.name, it.id) for it in nodes], duration_s)
                counts[kind] += 1
                if kind in ("power", "all_power"):
                    for it in nodes:
                        it.send_signal(signal.SIGKILL)
                    for it in nodes:
                        it.cut_power()
                    duration_s = min(duration_s, 1) if kind == "all_power" else duration_s
                elif kind == "kill":
                    node.kill_process()
                elif kind in ("term", "eio", "step", "enospc", "sync_error", "read_error"):
                    if kind == "term":
                        node.send_signal(signal.SIGTERM)
                    elif kind == "eio":
                        node.control_disk(EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH)
                    elif kind == "enospc":
                        with open(node.mount_point / "filler", "wb", buffering=0) as filler:
                            free_bytes, offset = generator.choice([0, 0, 50_000, 500_000]), 0
                            for step_bytes in (64 << 20, 1 << 20, 4096):
                                with contextlib.suppress(OSError):
                                    while True:
                                        os.posix_fallocate(filler.fileno(), offset, step_bytes)
                                        offset += step_bytes
                            filler.truncate(max(0, offset - free_bytes))
                    elif kind != "step":
                        pattern = (
                            generator.choice(
                                [
                                    ".wal",
                                    "log/MANIFEST",
                                    "SEAL",
                                    "TORPOR-ENGINE",
                                    "engine/MANIFEST",
                                    ".sst",
                                    "data/",
                                ]
                            )
                            if kind == "sync_error"
                            else ".sst"
                        )
                        node.set_sync_faults(
                            0, 0, generator.randint(1, 5), pattern, 1 if kind == "sync_error" else 2
                        )
                        log_event(" pattern", pattern)
                    else:
                        pattern = generator.choice(
                            [
                                "log/MANIFEST",
                                "log/MANIFEST",
                                "log/SEAL",
                                "TORPOR-ENGINE",
                                "engine/MANIFEST",
                                ".sst",
                                "engine/SEAL",
                            ]
                        )
                        node.set_sync_faults(
                            0, generator.choice([0, 50, 300]), generator.randint(1, 3), pattern
                        )
                        log_event(" pattern", pattern)
                    with contextlib.suppress(subprocess.TimeoutExpired):
                        node.process.wait(4)
                    if kind == "enospc":
                        if not node.is_running():
                            node.start_process()
                            time.sleep(0.5)
                        node.kill_process()
                        (node.mount_point / "filler").unlink()
                    node.cut_power() if kind == "eio" or generator.random() < 0.5 else node.kill_process()
                elif kind == "pause":
                    node.send_signal(signal.SIGSTOP)
                elif kind == "isolate":
                    update_cuts(
                        number,
                        [
                            (node, it)
                            for it in generator.choice([testbed.nodes, testbed.stores])
                            if it is not node
                        ],
                    )
                elif kind == "link":
                    update_cuts(
                        number,
                        [
                            (node, it)
                            for it in testbed.nodes
                            if it is not node and generator.random() < 0.4
                        ],
                    )
                elif kind == "freeze":
                    node.set_frozen(True)
                elif kind == "slow":
                    node.set_sync_faults(
                        generator.choice([0, 50, 600]), generator.choice([0, 100, 1000])
                    )
                time.sleep(duration_s)
                if kind in ("slow", "pause", "isolate", "link") and generator.random() < 0.4:
                    log_event(" then power loss", node.name)
                    node.cut_power()
                if kind in ("isolate", "link"):
                    update_cuts(number, [])
                for it in nodes:
                    it.set_sync_faults()
                    it.set_frozen(False)
                    it.send_signal(signal.SIGCONT)
                    (it.mount_point / "filler").unlink(missing_ok=True)
                    if not it.process:
                        it.start_process()
                    locks[it].release()
                log_event(" end", kind, node.name)

        def change_regions(number):
            generator = random.Random(options.seed * 13 + number)
            while not stop_faults.wait(generator.random() * 0.5):
                phase = random.Random(int(time.time() / options.phase_s) + options.seed)
                index = (
                    generator.choice([phase.randrange(KEY_COUNT) for _ in range(3)])
                    + generator.randrange(100)
                    if generator.random() < 0.6
                    else generator.randrange(KEY_COUNT)
                )
                key, kind = (
                    format_key(index).decode(),
                    generator.choice(
                        ["split", "merge", "merge", "transfer-leader"]
                        + ["move", "move"] * (options.stores > 3)
                    ),
                )
                arguments = [kind, key] + (
                    ["--to", generator.choice(testbed.stores).id]
                    if kind in ("move", "transfer-leader")
                    else []
                )
                status, lines, error = testbed.run_command(*arguments, "--timeout", "2s", limit_s=4)
                counts[kind] += status == 0
                log_event("  operator", *arguments, status, lines[-1:] or error[:100])

        def verify_replicas(timeout):
            status, lines, error = testbed.run_command(
                "verify", "--rate", "1GB", "--timeout", timeout
            )
            violations.extend(
                ("divergence", time.strftime("%T"), it)
                for it in lines
                if it["type"] == "divergence"
            )
            return status, lines[-3:], error

        threads = [
            threading.Thread(target=target, args=(number,), daemon=True)
            for target, count in [
                (inject_faults, options.injectors),
                (change_regions, options.operators),
            ]
            for number in range(count)
        ]
        for thread in threads:
            thread.start()
        deadline, bench = time.time() + options.duration, None
        while time.time() < deadline:
            if options.bench and (not bench or bench.poll() is not None):
                bench = subprocess.Popen(
                    [
                        BINARY,
                        "bench",
                        "--endpoints",
                        testbed.endpoints,
                        "--duration",
                        f"{int(deadline - time.time()) + 1}s",
                        "--threads",
                        "1",
                        *options.bench.split(),
                    ],
                    stdout=events,
                    stderr=events,
                )
            counts["verify_passed"] += verify_replicas("1s")[0] == 0
            for node in testbed.nodes:
                if locks[node].acquire(blocking=False):
                    restart_exited(node)
                    locks[node].release()
            time.sleep(1.5)
        stop_faults.set()
        if bench:
            bench.kill()
            bench.wait()
        for thread in threads:
            thread.join()
        log_event("faults ended")
        stop_writes.set()
        ended = time.time()
        while (result := verify_replicas("3s"))[
            0
        ] != 0 and time.time() < ended + RECOVERY_TIMEOUT_S:
            for node in testbed.nodes:
                restart_exited(node)
            time.sleep(1)
        recovery_s = time.time() - ended
        for node in testbed.nodes:
            restart_exited(node)
        violations += [
            ("set_aside", it.name)
            for it in testbed.nodes
            if "old copy" in it.log_path.read_text() or "aside" in it.log_path.read_text()
        ]
        counts["member_log_segments"] = sum(
            max(int(path.stem) for path in (it.mount_point / "data/log").glob("*.wal"))
            for it in testbed.members
        )
        if result[0] != 0:
            regions = [
                testbed.run_command("region", it["start"] or "a")
                for it in result[1]
                if "start" in it
            ]
            violations.append(("no_recovery", result, regions, testbed.run_command("status")))
            for step in range(12):
                for node in testbed.stores:
                    with contextlib.suppress(OSError):
                        (output / f"metrics-{node.id}-{step:02d}.txt").write_bytes(
                            urllib.request.urlopen(
                                f"http://127.0.0.1:{node.port + 2}/metrics"
                            ).read()
                        )
                status, lines, _ = testbed.run_command("verify", "--rate", "1GB", "--timeout", "1s")
                log_event(
                    "unchecked",
                    [
                        (it["region"], it["store_id"], it["start"], it["end"], it["reason"][:30])
                        for it in lines
                        if it["type"] == "unchecked"
                    ],
                )
                if status == 0:
                    break
                time.sleep(5)
        clients.join(15)
        stop_all.set()
        clients.join(60)
        history = pickle.loads((output / "history.pickle").read_bytes())
        violations += check_history(history) + check_successes(history, counts, options)
        for node in testbed.nodes:
            violations += [
                ("log", node.name, line[:400])
                for line in node.log_path.read_text().splitlines()
                if "panicked" in line
                and "Input/output" not in line
                and "Read-only" not in line
                and "No space" not in line
            ][:3]
    (output / "violations.txt").write_text("\n".join(map(str, violations)))
    for violation in violations[:8]:
        print(str(violation)[:1500])
    print(
        f"seed {options.seed}: {len(violations)} violations {dict(collections.Counter(it[0] for it in violations))}; recovery {recovery_s:.1f} s;",
        {name: len(history[name]) for name in ("commits", "scans", "gets", "resends")},
        "feed txns",
        sum(len(it["txns"]) for it in history["feeds"]),
        dict(counts),
        dict(history["successes"]),
        dict(history["errors"]),
    )
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
