"""The `synced` lines of `torpor watch` do not delay its changes so much that the views are marked again.

Trigger: after a backlog, the reader of the pipe needs 0.2 s for each line, for 8 s. With `--control`, it stays fast.
"""

import fcntl
import os
import subprocess
import sys
import threading
import time

from harness import BINARY, Cluster, finish
from torpor import Client

LINE_DURATION_S, PIPE_BYTES = 0 if "--control" in sys.argv else 0.2, 4096
PREFIXES = [f"shipment/{index:04d}" for index in range(1000)]


def write_changes():
    while not is_done.wait(0.2):
        client.put(PREFIXES[0], "1")


def read_output():
    chunk = os.read(process.stdout.fileno(), PIPE_BYTES)
    assert chunk, "the command has ended"
    output.extend(chunk)
    return chunk


with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    is_done, output, command = threading.Event(), bytearray(), [BINARY, "watch", *PREFIXES]
    writer = threading.Thread(target=write_changes, daemon=True)
    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE) as process:
        try:
            fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
            while output.count(b'"synced"') < len(PREFIXES):
                read_output()
            output.clear()
            # The first change fills the pipe, so the later ones are late.
            client.put(PREFIXES[0], "x" * 4 * PIPE_BYTES)
            writer.start()
            time.sleep(6)
            while b'"synced"' not in output:
                read_output()
            end_time = time.time() + 8
            while time.time() < end_time:
                time.sleep(min(read_output().count(b"\n") * LINE_DURATION_S, 8))
            while output.count(b'"synced"') < len(PREFIXES):
                read_output()
        finally:
            process.kill()
    is_done.set()
    writer.join()
mark_count = output.count(b'"stalled"')
finish(
    mark_count == len(PREFIXES),
    f"expected: {len(PREFIXES)} marks; actual: {mark_count - len(PREFIXES)} repeated marks",
)
