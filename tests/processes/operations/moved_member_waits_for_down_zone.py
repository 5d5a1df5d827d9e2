"""A member whose current directory was moved stops the cluster while one zone is down.

Member pa is stopped cleanly and its directory is moved to another volume (cp -a). Zone c fails
meanwhile. --control restarts pa without the move.
"""

import signal

from support import IS_CONTROL, Cluster, log_message, report_result, wait_until

with Cluster() as cluster:
    pa = cluster["pa"]
    cluster.run_command("put", "key", "1", check=True)
    pa.stop_process(signal.SIGTERM)
    if not IS_CONTROL:
        pa.copy_data()
        pa.restore_data()
    for name in ("pc", "c1"):
        cluster[name].stop_process()
    pa.start_process()
    has_committed = wait_until(
        lambda: cluster.run_command("put", "key", "2", "--timeout", "3s").returncode == 0, 40
    )
    log_message("/readyz of pa:", pa.fetch_readiness())
report_result(
    not has_committed,
    "a commit within 40 s, since zones a and b run with current disks",
    "a commit" if has_committed else "no commit",
)
