"""A restore outlasts bucket errors, and a SIGKILL of the command and of every node, without loading a region twice.

One store returns only after the others have served, changed and split its regions.
"""

import random
import threading
import time

from harness import finish, read_bench_report, wait_until
from support import URL, BackupCluster, BlankNodes, Bucket, hash_export, import_rows

LATE_STORE = 5

bucket = Bucket()
with BackupCluster() as source:
    import_rows(source, 80_000, 4)
    source.run_backup("--continuous")
    source.run_command("feed", "create", "billing")
    read_bench_report(source.start_bench(3, 500))
    source.run_command("delete", "--yes", "--prefix", "row/00001", "--timeout", "60s")
    last_ts = source.run_backup("--stop")["ts"]
    expected_export = hash_export(source, "--at", last_ts)

chunk_names, release, requested_names = bucket.list_names("chunk-"), threading.Event(), []
last_chunk = max(chunk_names, key=lambda name: len(bucket.objects[name]))
generator = random.Random(1)


def delay_last_chunk(request):
    requested_names.append(request.name)
    if request.name == last_chunk:
        release.wait()
    return (503, {}, b"") if generator.random() < 0.2 else None


def has_loaded_replicas(index):
    """The files of the changes have less than 5 MB."""
    words = target.read_readiness(index)[1].partition("backup: ")[2].split()
    return words and int(words[0]) > 15_000_000


bucket.intercept = delay_last_chunk
with BlankNodes() as target:
    target.start_stores()
    command = target.start_restore(URL)
    assert wait_until(lambda: all(map(has_loaded_replicas, target.store_indexes)), 120)
    assert command.poll() is None, "the command has ended before a chunk was loaded"
    command.kill()
    assert "Restoring: " in command.communicate()[1]
    for index in range(6):
        target.kill_process(index)
    requested_names.clear()
    release.set()
    for index in range(LATE_STORE):
        target.start_process(index)
    assert wait_until(lambda: target.run_command("scan", "--limit", 1, check=False), 120)

    _, errors = target.try_command("init", "--restore", URL, "--rows-only")
    assert "differs from that one" in errors, errors
    summary, errors = target.try_command("init", "--restore", URL)
    assert summary and (summary["resumed"], summary["ts"]) == (True, last_ts), errors
    assert summary["feeds"] == {"billing": "restored"} and "two replicas" in errors, errors
    assert "already exists" in target.try_command("init", "--restore", URL)[1]
    assert any(name not in requested_names for name in chunk_names), "every chunk was read again"
    assert hash_export(target) == expected_export

    target.run_command("split", "row/000500", "--timeout", "60s")
    target.run_command("delete", "--yes", "--prefix", "row/00002", "--timeout", "60s")
    bench = target.start_bench(6, 500)
    for _ in range(4):
        target.start_process(LATE_STORE)
        time.sleep(generator.random())
        target.kill_process(LATE_STORE)
    target.start_process(LATE_STORE)
    violation_count = read_bench_report(bench)["violations"]
    target.check_replicas(hash_export(target))
finish(violation_count == 0, f"expected: 0 violations; actual: {violation_count}")
