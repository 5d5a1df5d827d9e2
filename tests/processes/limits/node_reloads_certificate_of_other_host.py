"""A running node adopts a certificate that lacks its advertised host, which it refuses at its start.

With --control, the renewed certificate has the right host.
"""

import time

from support import IS_CONTROL, Cluster, finish

with Cluster(options=["--tls"]) as cluster:
    tls_dir = cluster.data_dir / "tls"
    result = cluster.run_command(
        "cert",
        "node",
        tls_dir / "node",
        "--ca",
        tls_dir / "ca",
        "--host",
        "127.0.0.1" if IS_CONTROL else "127.0.0.2",
    )
    assert result.returncode == 0, result.stderr
    time.sleep(3)
    result = cluster.run_command("get", "key", "--tls-dir", tls_dir / "admin")
    warning_count = len(cluster.list_log_lines("keeping the previous TLS credentials"))
    finish(
        result.returncode != 0,
        "a new client connects",
        f"{warning_count} warnings; {result.stderr.strip()[:150]}",
    )
