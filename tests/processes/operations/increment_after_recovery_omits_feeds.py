"""A restore has the named feeds and the settings of its timestamp, or it is refused.

Trigger: all three members are lost and recovered between that timestamp and the next incremental backup.
With --control one member survives.
"""

import subprocess
import time

from support import BINARY, IS_CONTROL, Cluster, parse_json_lines, report_result

with Cluster() as cluster:
    location = cluster.directory / "backup"
    cluster.run_command("feed", "create", "billing", check=True)
    cluster.run_command("backup", location, check=True)
    timestamp = cluster.run_json_command("put", "charge", "1")[0]["commit_ts"]
    time.sleep(2)
    members = [cluster[name] for name in ("pa", "pb", "pc")]
    lost_members = members[:2] if IS_CONTROL else members
    for member in lost_members:
        member.delete_data()
    for member in lost_members:
        member.start_process()
    addresses = ",".join(member.address for member in members)
    cluster.run_command(
        "recover", "--placement", addresses, "--yes", "--timeout", "60s", check=True
    )
    cluster.run_command("backup", location, "--timeout", "60s", check=True)
    command = [BINARY, "restore", location, "--at", timestamp, "--dry-run", "--json"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode:
        assert "has no record of the feeds" in result.stderr, result.stderr
        command.append("--accept-uncertain-feeds")
        result = subprocess.run(command, capture_output=True, text=True, check=True)
feeds = parse_json_lines(result.stdout)[0]["feeds"]
report_result("billing" not in feeds, "the feed billing, at least as an estimate", f"{feeds}")
