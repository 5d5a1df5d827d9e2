"""`backup --keep-history 0s` exits with 0 and no notice although it could not end the hold.

No fault: the caller has the read-only role. --control uses the admin role.
"""

import subprocess
import sys

from harness import BINARY, Cluster, finish

role = "admin" if "--control" in sys.argv else "read-only"
with Cluster(3, 1, ("--memory", "128MB", "--workers", "1", "--tls")) as cluster:
    cluster.env["TORPOR_TLS_DIR"] = str(cluster.data_dir / "tls/admin")
    backup, credentials = cluster.directory / "backup", cluster.directory / "credentials"
    subprocess.run(
        [
            BINARY,
            "cert",
            "client",
            credentials,
            "--ca",
            cluster.data_dir / "tls/ca",
            "--role",
            role,
        ],
        check=True,
    )
    cluster.run_command("backup", backup, "--keep-history", "30days")
    summary = cluster.run_command(
        "backup", backup, "--keep-history", "0s", "--tls-dir", credentials, check=False
    )
    hold_count = str(cluster.run_command("feed", "list")).count("torpor-hold-")
finish(
    summary is None or hold_count == 0,
    f"expected an error or no hold; actual success={summary is not None}, and {hold_count} holds",
)
