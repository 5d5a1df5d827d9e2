"""A call from a signal handler hangs for ever if the signal arrives during `fork`.

Promise: a client works across `fork`, and a call raises once `timeout` has passed
(clients/python/README.md).
Trigger: a supervisor starts workers with `multiprocessing`, and its SIGCHLD handler counts each exit in
Torpor. A handler for SIGTERM that releases a lease is affected in the same way. `--control` only notes
the signal in the handler, and makes the call from the main loop.
"""

import faulthandler
import logging
import multiprocessing
import os
import signal
import sys
import time

import harness
import torpor

IS_CONTROL = "--control" in sys.argv
WORKER_COUNT, TIMEOUT_S, WAIT_S = 300, 2, 12


def run_supervisor(endpoints, started_count):
    client, pending_signals = torpor.Client(endpoints, timeout=TIMEOUT_S), []
    client.put("workers/exits", "0")

    def handle_exit(signal_number, _frame):
        if IS_CONTROL:
            pending_signals.append(signal_number)
        else:
            client.add("workers/exits", 1)

    logging.info("starting %d workers", WORKER_COUNT)
    signal.signal(signal.SIGCHLD, handle_exit)
    for _ in range(WORKER_COUNT):
        multiprocessing.Process(target=time.sleep, args=(0.005,)).start()
        started_count.value += 1
        while pending_signals:
            pending_signals.pop()
            client.add("workers/exits", 1)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)


with harness.Cluster(regions=1) as cluster:
    started_count = multiprocessing.RawValue("i")
    faulthandler.register(signal.SIGUSR1, file=sys.stdout)
    arguments = (cluster.env["TORPOR_ENDPOINTS"], started_count)
    supervisor = multiprocessing.Process(target=run_supervisor, args=arguments)
    supervisor.start()
    previous_count = None
    while supervisor.is_alive() and started_count.value != previous_count:
        previous_count = started_count.value
        supervisor.join(WAIT_S)
    is_hung = supervisor.is_alive()
    if is_hung:
        os.kill(supervisor.pid, signal.SIGUSR1)
        time.sleep(0.2)
        supervisor.kill()
    harness.finish(
        not is_hung,
        f"expected: the supervisor starts {WORKER_COUNT} workers, or a call raises within "
        f"{TIMEOUT_S} s; actual: {started_count.value} workers, hung for {WAIT_S} s: {is_hung}",
    )
