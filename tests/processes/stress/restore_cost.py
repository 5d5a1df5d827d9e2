"""`init --restore` of rows that the Remora mix has written costs little CPU time, and the command none per transaction."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY, enter_network_namespace, finish

SCRIPT = Path(__file__).parents[3] / "scripts/measure-restore.py"
MAX_CPU_S_PER_GB, MAX_COMMAND_US_PER_TXN = 25, 1.0


def measure_restore(*options):
    with tempfile.TemporaryDirectory(prefix="torpor-test-") as directory:
        command = [sys.executable, SCRIPT, directory, "--rate", "20000", *options]
        environment = os.environ | {"TORPOR_BINARY": str(BINARY)}
        output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=True).stdout
    return json.loads(output.splitlines()[-1].partition(b" ")[2])


enter_network_namespace()
cpu_s_per_gb = measure_restore("--gigabytes", "0.4")["cpu_s_per_gb"]
command_us = measure_restore("--gigabytes", "0.13", "--log")["command_us_per_txn"]
finish(
    cpu_s_per_gb <= MAX_CPU_S_PER_GB and command_us <= MAX_COMMAND_US_PER_TXN,
    f"expected: at most {MAX_CPU_S_PER_GB} s/GB and {MAX_COMMAND_US_PER_TXN} µs per transaction; "
    f"actual: {cpu_s_per_gb} and {command_us}",
)
