"""A running log has a feed at every step of `backup --keep-history`, so it continues after a kill.
Concurrent commands all succeed and leave one feed, and `0s` does not shorten its hold."""

import signal
import time

from harness import finish
from support import URL, BackupCluster, Bucket, wait_for_command


def list_log_feeds():
    return [feed.name for feed in client.list_feeds() if feed.name.startswith("torpor-backup-")]


def list_holds():
    return [(feed["name"], int(feed["max_hold_ms"]) // 3_600_000) for feed in cluster.list_feeds()]


def start_backup(duration):
    return cluster.start_command("backup", URL, "--keep-history", duration, "--timeout", "60s")


def kill_during_replacement(process):
    """Steps `process` for at most 20 s, and kills it once the log's feeds differ from `[name]`."""
    deadline = time.monotonic() + 20
    while process.poll() is None and time.monotonic() < deadline:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        if list_log_feeds() != [name]:
            break
        process.send_signal(signal.SIGCONT)
        time.sleep(0.0003)
    process.kill()
    process.wait()


bucket = Bucket()
with BackupCluster() as cluster:
    client = cluster.connect_client()
    cluster.run_backup("--continuous")
    [name] = list_log_feeds()
    kill_during_replacement(start_backup("2h"))
    print("feeds after the kill:", list_log_feeds())
    assert list_log_feeds(), "the killed command has left the log without a feed"
    assert cluster.wait_for_backup_of(client.put("charge/1", "100"), 60), "the log has stopped"

    for process in [start_backup(duration) for duration in ("3h", "3h", "5h", "5h")]:
        summary, errors = wait_for_command(process)
        assert summary, errors
    holds = list_holds()
    assert holds in ([(name, 3)], [(name, 5)]), holds
    cluster.run_backup("--keep-history", "0s")
    assert list_holds() == holds, list_holds()

    kill_during_replacement(start_backup("7h"))
    commit_ts = client.put("charge/2", "100")
    stop_ts = int(cluster.run_backup("--stop")["ts"])
    holds = list_holds()
finish(
    stop_ts >= commit_ts and not holds,
    f"expected a stop after {commit_ts}, and no feed; actual {stop_ts}, {holds}",
)
