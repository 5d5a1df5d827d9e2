"""A cluster of the previous release serves the Remora mix through rolling restarts and a finalization.

This is the short form of `make release-upgrade-test`. It has only this release's binary, which writes the
previous cluster version until the finalization. Each node then replays records of both versions.
"""

import signal

from fixture_cluster import NODE_NAMES, FixtureCluster
from harness import finish, read_bench_report, wait_until

PREVIOUS_RELEASE = "0.4.0"


def get_upgrade_status():
    return (cluster.run_command("upgrade", "status", check=False) or [{}])[0]


def restart_nodes(signal_number):
    for index in range(len(NODE_NAMES)):
        check = ("node", "ok-to-stop", index + 1)
        assert wait_until(lambda check=check: cluster.run_command(*check, check=False), 60)
        cluster.processes[index].send_signal(signal_number)
        cluster.processes[index].wait(60)
        cluster.start_process(index)
    assert wait_until(lambda: cluster.run_command("node", "ok-to-stop", 1, check=False), 60)


def wait_for_load():
    """Returns once the load has committed a further transaction."""
    feed = ("feed", "--prefix", "bench/", "--from")
    start_ts = cluster.run_command("put", "mark", "1")[0]["commit_ts"]

    def has_commit():
        end_ts = cluster.run_command("put", "mark", "2")[0]["commit_ts"]
        return any(
            "changes" in it for it in cluster.run_command(*feed, start_ts, "--until", end_ts)
        )

    assert wait_until(has_commit, 60), "the load has ended early"


with FixtureCluster(PREVIOUS_RELEASE) as cluster:
    for index in range(10, 100, 10):
        cluster.run_command("split", f"bench/{index:010d}/")
    bench = cluster.start_bench(40, 1100, "--ranges", 100, "--timeout", "60s")
    try:
        wait_for_load()
        restart_nodes(signal.SIGTERM)
        assert wait_until(lambda: get_upgrade_status().get("phase") == "ready", 60)
        previous_version = get_upgrade_status()["active_version"]
        wait_for_load()
        cluster.run_command("upgrade", "finalize", "--timeout", "60s")
        wait_for_load()
        restart_nodes(signal.SIGKILL)
        report = read_bench_report(bench)
    finally:
        bench.kill()
    cluster.run_command("verify", "--timeout", "60s")
    step_count = get_upgrade_status()["active_version"] - previous_version
actual = (step_count, report["errors"], report["violations"])
finish(actual == (1, 0, 0), f"expected: one version more, no error, no violation; actual: {actual}")
