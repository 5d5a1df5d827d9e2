"""The systemd unit must not restart a removed store, whose every start fails.

The script runs no systemd. It applies the unit's settings to the exit status of such a start.
"""

import subprocess
from pathlib import Path

from harness import wait_until
from support import Cluster, finish

UNIT_PATH = Path(__file__).resolve().parents[3] / "deploy/systemd/torpor@.service"

with Cluster(options=["--stores", "4"]) as cluster:
    store = cluster.list_nodes("store")[3]
    cluster.run_command(
        "node", "remove", store["id"], "--yes", "--timeout", "50s"
    ).check_returncode()
    assert wait_until(lambda: not cluster.is_running(store), 30), "the removed store still runs"
    result = subprocess.run(store["command"], capture_output=True, text=True, timeout=30)
    assert "has been removed" in result.stderr, result
    settings = dict(line.partition("=")[::2] for line in UNIT_PATH.read_text().splitlines())
    final_statuses = ["0", *settings.get("RestartPreventExitStatus", "").split()]
    is_restarted = settings["Restart"] != "no" and str(result.returncode) not in final_statuses
    finish(is_restarted, "no restart", f"{is_restarted=} after exit status {result.returncode}")
