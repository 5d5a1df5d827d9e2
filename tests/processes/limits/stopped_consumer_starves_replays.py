"""A replay of large values finishes while other Rust consumers are stopped within their replays.

With --control, the other consumers are killed instead.
"""

import signal
import subprocess
import time

from harness import BINARY
from support import IS_CONTROL, Cluster, finish, pb

REGION_COUNT, ROUND_COUNT, TIMEOUT_S = 24, 6, 15

cluster = Cluster(memory="512MB")
cluster.options[cluster.options.index("--workers") + 1] = "8"
with cluster:
    stub = cluster.create_stub()
    for index in range(1, REGION_COUNT):
        cluster.run_command("split", f"k{index:02}").check_returncode()
    start_ts = stub.GetTimestamp(pb.GetTimestampRequest()).timestamp
    for round_index in range(ROUND_COUNT):
        for index in range(REGION_COUNT):
            request = pb.PutRequest(key=b"k%02d/%d" % (index, round_index), value=b"x" * 1_000_000)
            end_ts = stub.Put(request, timeout=30).commit_ts
    time.sleep(4)
    command = [BINARY, "feed", "--json", "--zone", cluster.list_nodes("store")[0]["zone"]]
    command += ["--from", str(start_ts), "--until", str(end_ts)]
    # One is sufficient if it stops between its first poll and the end of that frame.
    for index in range(6):
        consumer = subprocess.Popen(command, env=cluster.env, stdout=subprocess.DEVNULL)
        cluster.children.append(consumer)
        time.sleep(0.04 + 0.03 * index)
        consumer.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(1)
    try:
        output = subprocess.check_output(command, env=cluster.env, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired as error:
        output = error.stdout or b""
    expected, actual = REGION_COUNT * ROUND_COUNT, output.count(b'"txn"')
    finish(actual != expected, f"{expected} transactions within {TIMEOUT_S} s", actual)
