"""Each kept moment of an encrypted backup equals the source's export, after snapshots and prunes under faults.

Rows are written and deleted, regions split and merge, and a store and the commands are killed. The backup is
once a change log in MinIO, and once increments in a directory.
"""

import os
import random
import time

from harness import finish, read_bench_report, wait_until
from support import (
    URL,
    BackupCluster,
    BlankNodes,
    hash_export,
    import_rows,
    start_minio,
    wait_for_command,
)

ROUND_COUNT, FIRST_KEPT_ROUND = 5, 2
generator = random.Random(1)


def change_rows(source):
    def choose_prefix():
        return f"row/00{generator.randrange(600):03}"

    source.run_command("delete", "--yes", "--prefix", choose_prefix(), "--timeout", "60s")
    for action in ("split", "merge"):
        source.run_command(action, choose_prefix(), "--timeout", "60s", check=False)
    for key in (choose_prefix(), "a", "zz"):
        source.run_command("put", key, os.urandom(8).hex(), "--timeout", "60s")


def run_after_kill(source, *arguments):
    command = source.start_command(*arguments)
    time.sleep(generator.random() / 2)
    command.kill()
    command.communicate()
    summary, errors = source.try_command(*arguments)
    assert summary, errors
    return summary


def write_backup(location, options):
    """Returns the expected exports by timestamp, and a timestamp that is pruned."""
    with BackupCluster("--base-port", "0") as source:
        import_rows(source, 6000, 6)
        backup = ("backup", location, "--timeout", "60s", *key_option)
        timestamps, prune_command, cutoff_time = [], None, 0
        for round_index in range(ROUND_COUNT):
            store = generator.choice(source.list_nodes("store"))
            if round_index in (1, 3):
                bench = source.start_bench(2, 200)
            if round_index == 3:
                source.control_node("kill", store)
            change_rows(source)
            if round_index > FIRST_KEPT_ROUND:
                keep = f"{time.time() - cutoff_time:.3f}s"
                prune = ("backup", "prune", location, *key_option, "--keep", keep)
                prune_command = source.start_command(*prune)
            summary = run_after_kill(source, *backup, *options, "--snapshot")
            timestamps.append(int(summary["ts"]))
            if round_index == FIRST_KEPT_ROUND:
                cutoff_time = time.time()
            if prune_command:
                pruned, errors = wait_for_command(prune_command)
                assert pruned, errors
            if round_index == 3:
                source.start_node(store)
            if round_index in (1, 3):
                assert read_bench_report(bench)["violations"] == 0
        change_rows(source)
        timestamps.append(int(source.run_command(*backup, *["--stop"] * len(options))[0]["ts"]))
        first_ts = int(pruned["first_ts"])
        assert timestamps[FIRST_KEPT_ROUND - 1] < first_ts < timestamps[-1], (pruned, timestamps)
        moments = [first_ts, (timestamps[2] + timestamps[3]) // 2, timestamps[-1]]
        exports = {it: hash_export(source, "--at", it) for it in moments if it >= first_ts}

        # Neither command may change the backup or the cluster.
        for wrong_option, cause in [((), "pass --encryption"), (other_key_option, "another key")]:
            for command in (("backup", location), ("backup", "prune", location, "--keep", "0s")):
                assert cause in source.try_command(*command, *wrong_option)[1]
        return exports, timestamps[0]


def check_restores(location, exports, pruned_ts):
    for index, (timestamp, expected_export) in enumerate(exports.items()):
        with BlankNodes() as target:
            target.start_stores()
            for options, cause in [
                (other_key_option, "another key"),
                ((*key_option, "--at", pruned_ts), str(min(exports))),
            ]:
                summary, errors = wait_for_command(target.start_restore(location, *options))
                assert not summary and cause in errors, errors
            options = (location, *key_option, "--at", timestamp, "--timeout", "60s")
            if index == 1:
                target.run_command("init", "--stores", 3, "--timeout", "60s")
                assert wait_until(target._is_healthy, 60)
                target.run_command("restore", *options)
            else:
                target.run_restore(*options)
            target.check_replicas(expected_export)


with start_minio() as bucket_directory:
    directory = bucket_directory.parent.parent
    key_option, other_key_option = (("--encryption-key-file", directory / it) for it in "ab")
    for _, path in (key_option, other_key_option):
        path.write_text(os.urandom(32).hex())
    for location, options in [(URL, ["--continuous"]), (directory / "backup", [])]:
        check_restores(location, *write_backup(location, options))
    files = [it for it in (directory / "backup").rglob("*") if it.is_file() and it.stat().st_size]
    plain_names = [it.name for it in files if not it.read_bytes().startswith(b"TORPORE1")]
    objects = bucket_directory.rglob("xl.meta")
    plain_names += [str(it) for it in objects if b"\x28\xb5\x2f\xfd" in it.read_bytes()]
finish(files and not plain_names, f"expected: no file that is not encrypted; actual: {plain_names}")
