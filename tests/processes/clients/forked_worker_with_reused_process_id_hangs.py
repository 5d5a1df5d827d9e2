"""A forked worker hangs for ever if it gets the process ID of the ancestor that created a client.

Promise: after `fork` a client connects again, and a call raises once `timeout` has passed
(clients/python/README.md).
Trigger: a program creates a client and daemonizes, so its first process exits. The daemon forks one
worker for each job. Once the process IDs wrap, which takes 32,768 forks on the whole machine with the
kernel's default `pid_max`, a worker gets the ID of the first process. To save that time, the test runs
in a PID namespace of its own and sets its last ID. `--control` leaves the IDs alone.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import harness
import torpor

IS_CONTROL = "--control" in sys.argv
TIMEOUT_S, WAIT_S = 3, 12


def run_worker(function):
    """Forks a worker that calls `function`, and returns whether it has ended within `WAIT_S`."""
    if (worker_id := os.fork()) == 0:
        try:
            function()
        finally:
            os._exit(0)
    if harness.wait_until(lambda: os.waitpid(worker_id, os.WNOHANG)[0], WAIT_S):
        return True
    os.kill(worker_id, 9)
    os.waitpid(worker_id, 0)
    return False


def run_service(endpoints):
    client, first_process_id = torpor.Client(endpoints, timeout=TIMEOUT_S), os.getpid()
    client.put("jobs/done", "0")
    if os.fork() != 0:
        os._exit(0)
    while Path(f"/proc/{first_process_id}").exists():
        time.sleep(0.01)
    for get_client in (lambda: client, lambda: torpor.Client(endpoints, timeout=TIMEOUT_S)):
        if not IS_CONTROL:
            Path("/proc/sys/kernel/ns_last_pid").write_text(str(first_process_id - 1))
        has_ended = run_worker(lambda get_client=get_client: get_client().add("jobs/done", 1))
        print("ended" if has_ended else "hung", flush=True)
    os._exit(0)


if "--service" in sys.argv:
    assert os.getpid() == 1, "the service must run in a PID namespace of its own"
    if os.fork() == 0:
        run_service(os.environ["TORPOR_ENDPOINTS"])
    os.wait()
    os.wait()
    sys.exit()

with harness.Cluster(regions=1) as cluster:
    command = ["unshare", "--pid", "--kill-child", "--mount-proc", sys.executable, *sys.argv]
    results = subprocess.check_output([*command, "--service"], env=cluster.env, text=True).split()
    job_count = cluster.run_command("get", "jobs/done")[0]["value"]
    harness.finish(
        (results, job_count) == (["ended", "ended"], "2"),
        f"expected: the workers with the inherited and a new client end, and do 2 jobs; "
        f"actual after {WAIT_S} s with timeout={TIMEOUT_S}: {results}, {job_count} jobs",
    )
