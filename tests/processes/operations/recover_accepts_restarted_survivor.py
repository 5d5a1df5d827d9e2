"""`recover --placement` uses a surviving member that has restarted since the loss.

Zones b and c are lost, so no witnesses can confirm the member of zone a. --control omits its restart.
"""

import time

from support import IS_CONTROL, Cluster, report_result

with Cluster() as cluster:
    cluster.run_command("feed", "create", "billing", check=True)
    time.sleep(2)
    for name in ("pb", "pc", "b1", "c1"):
        cluster[name].delete_data()
    if not IS_CONTROL:
        cluster["pa"].stop_process()
        cluster["pa"].start_process()
    for name in ("pb", "pc"):
        cluster[name].start_process()
    addresses = ",".join(cluster[name].address for name in ("pa", "pb", "pc"))
    lost_ids = f"{cluster['b1'].id},{cluster['c1'].id}"
    result = cluster.run_logged_command(
        "recover", "--placement", addresses, "--lost", lost_ids, "--yes", "--timeout", "30s"
    )
    has_feed = result.returncode == 0 and "billing" in cluster.run_command("feed", "list").stdout
report_result(not has_feed, "the feed `billing`", "that feed" if has_feed else result.stderr)
