"""A repeated `init` counts stores that are down, reports success, and creates regions that never serve.

The first `init` times out with two of three stores. The operator reinstalls those two with empty
directories. --control lets them rejoin before the second `init`.
"""

import shutil
import subprocess
import sys
import tempfile
import time

from harness import BINARY, enter_network_namespace, finish

enter_network_namespace()
ENDPOINTS = ("--endpoints", "127.0.0.1:7400,127.0.0.1:7403,127.0.0.1:7406")
directory, processes = tempfile.mkdtemp(), {}


def start_node(index):
    port = 7400 + 3 * index
    role = ("placement",) if index < 3 else ("store", "--memory", "128MB", *ENDPOINTS)
    options = f"--data-dir {directory}/{index} --zone {'abc'[index % 3]} --listen 127.0.0.1:{port}"
    options += f" --peer-listen 127.0.0.1:{port + 1} --http-listen 127.0.0.1:{port + 2}"
    processes[index] = subprocess.Popen(
        [BINARY, *role, *options.split()], stderr=subprocess.DEVNULL
    )


def run_command(*arguments):
    return subprocess.run([BINARY, *arguments, *ENDPOINTS]).returncode


try:
    for index in range(5):
        start_node(index)
    assert run_command("init", "--stores", "3", "--timeout", "5s") == 1
    for index in (3, 4):
        processes[index].kill()
        processes[index].wait()
        shutil.rmtree(f"{directory}/{index}")
        if "--control" in sys.argv:
            start_node(index)
    start_node(5)
    time.sleep(3)
    init_status = run_command("init", "--stores", "3", "--timeout", "3s")
    if "--control" not in sys.argv:
        start_node(3)
        start_node(4)
    if init_status:
        init_status = run_command("init", "--stores", "3", "--timeout", "20s")
    put_status = run_command("put", "a", "1", "--timeout", "20s")
finally:
    for process in processes.values():
        process.kill()
        process.wait()
    shutil.rmtree(directory)
finish(
    put_status == 0,
    f"expected a cluster that serves; actual exit statuses: init {init_status}, put {put_status}",
)
