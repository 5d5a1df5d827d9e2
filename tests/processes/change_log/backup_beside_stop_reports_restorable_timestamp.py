"""In either order of `backup` and `backup --stop`, a reported timestamp can be restored, and no feed
remains. A stop that is killed after its save leaves no feed beyond the next backup."""

import threading

from harness import finish
from support import STORE_PORTS, URL, BackupCluster, Bucket, wait_for_command


def start_held_command(options, is_held, is_applied=False):
    """Returns the command once it waits for a request that `is_held`, and the event that releases it."""
    is_waiting, may_continue = threading.Event(), threading.Event()

    def hold_request(request):
        if request.port == STORE_PORTS[0] and is_held(request):
            response = is_applied and bucket.serve_request(request)
            is_waiting.set()
            may_continue.wait()
            return response

    bucket.intercept = hold_request
    endpoint = f"http://127.0.0.1:{STORE_PORTS[0]}"
    process = cluster.start_command(
        "backup", URL, "--timeout=60s", *options, AWS_ENDPOINT_URL=endpoint
    )
    assert is_waiting.wait(60), "the command has not sent the request"
    return process, may_continue


def check_outcome(case, summary):
    restorable_ts, feeds = cluster.read_restorable_ts(), cluster.list_feeds()
    if feeds or (summary and int(summary["ts"]) > restorable_ts):
        failures.append(f"{case}: {summary}, {restorable_ts=}, {feeds=}")


bucket, failures = Bucket(), []
with BackupCluster() as cluster:
    cluster.run_backup("--continuous")
    backup, may_continue = start_held_command([], lambda request: "/log-" in request.name)
    cluster.run_backup("--stop")
    may_continue.set()
    check_outcome("the stop is first", wait_for_command(backup)[0])

    cluster.run_backup("--continuous")
    stop, may_continue = start_held_command(["--stop"], lambda request: request.command == "PUT")
    summary = cluster.run_backup()
    may_continue.set()
    assert wait_for_command(stop)[0], "the stop has failed"
    check_outcome("the backup is first", summary)

    cluster.run_backup("--continuous")
    stop, _ = start_held_command(["--stop"], lambda request: request.command == "PUT", True)
    stop.kill()
    check_outcome("the stop is killed", cluster.run_backup())
finish(not failures, f"expected restorable timestamps and no feed; actual {failures}")
