"""`recover --restored` completes although a member retires after the survey, and restarts before its adoption.

A full pipe as its standard output blocks the command at its next line. `--control` leaves the retirement out.
"""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

PIPE_BYTES = 4096


def fill_pipe():
    os.write(write_fd, b"\n" * PIPE_BYTES)


def is_blocked_in_output():
    try:
        paths = Path(f"/proc/{command.pid}/task").glob("*/wchan")
        return any("pipe_write" in path.read_text() for path in paths)
    except OSError:
        return False


def wait_for_blocked_output():
    wait_until(lambda: command.poll() is not None or is_blocked_in_output(), 60, "a line of output")


def unblock_output():
    """Reads the padding and the blocked line."""
    output = b""
    while command.poll() is None and not (output.strip() and output.endswith(b"\n")):
        output += os.read(read_fd, PIPE_BYTES)


with Cluster() as cluster:
    stores = [cluster[name] for name in ("a1", "b1", "c1")]
    old_member = cluster["pa"]
    cluster.run_command("put", "key", "old", check=True)
    for node in [*stores, old_member]:
        node.copy_data()
    cluster.run_command("settings", "--history-retention", "2h", check=True)
    # A node's start certifies its stamp, so the members then know that its copy is old.
    for node in [*stores, old_member]:
        node.stop_process()
        node.start_process().wait_until_ready()
    for node in [*stores, old_member]:
        node.stop_process()
    cluster.set_partitions((["pa"], ["pb", "pc", "a1", "b1", "c1"]))
    for node in [*stores, old_member]:
        node.restore_data()
        node.start_process()
    for node in stores:
        wait_until(lambda it=node: "old" in it.fetch_readiness()[1], 30, "the refusal of a disk")

    read_fd, write_fd = os.pipe()
    fcntl.fcntl(write_fd, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
    fill_pipe()
    command = cluster.start_command(
        "recover",
        "--restored",
        "--yes",
        "--timeout",
        "20s",
        stdout=write_fd,
        stderr=subprocess.PIPE,
    )
    wait_for_blocked_output()
    if not IS_CONTROL:
        cluster.set_partitions()
        wait_until(
            lambda: "the old files are in" in old_member.log_path.read_text(), 60, "the retirement"
        )
    log_message("the member after the survey:", old_member.fetch_readiness())

    # The paused store holds the command back until the pipe is full again.
    stores[0].send_signal(signal.SIGSTOP)
    unblock_output()
    if command.poll() is None:
        fill_pipe()
    stores[0].send_signal(signal.SIGCONT)
    wait_for_blocked_output()

    # The command stages the log on `pa`, and then waits for `pc`.
    cluster["pc"].send_signal(signal.SIGSTOP)
    unblock_output()
    time.sleep(2)
    old_member.stop_process()
    old_member.start_process()
    cluster.set_partitions()
    cluster["pc"].send_signal(signal.SIGCONT)
    error = command.communicate(timeout=120)[1].strip()
    if command.returncode:
        report_result(True, "a complete recovery", " ".join(error.splitlines()))

    wait_until(lambda: cluster.get_value("key") == "old", 30, "the restored value")
    cluster.wait_until_healthy()
    retention_ms = cluster.run_json_command("settings")[0]["history_retention_ms"]
    report_result(
        retention_ms != 7_200_000, "the newest member's retention of 7200000 ms", retention_ms
    )
