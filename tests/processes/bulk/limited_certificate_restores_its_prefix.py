"""A certificate that is limited to a prefix can restore into that prefix, and into no other."""

import subprocess

from harness import BINARY, Cluster, finish

with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--tls")) as cluster:
    backup, certificate = cluster.directory / "backup", cluster.directory / "limited"
    cluster.env["TORPOR_TLS_DIR"] = str(cluster.data_dir / "tls/admin")
    rights = ("--ca", cluster.data_dir / "tls/ca", "--role", "read-write", "--prefix", "own/")
    subprocess.run([BINARY, "cert", "client", certificate, *rights], check=True)
    for key in ("source/a", "source/z"):
        cluster.run_command("put", key, "1")
    cluster.run_command("split", "own/m", "--timeout", "60s")
    cluster.run_command("backup", backup)
    restore = ("restore", backup, "--prefix", "source/", "--tls-dir", certificate, "--into-prefix")
    actual = [
        (
            cluster.run_command(*restore, prefix, check=False) is not None,
            len(cluster.run_command("scan", "--prefix", prefix)),
        )
        for prefix in ("own/", "other/")
    ]
expected = [(True, 2), (False, 0)]
finish(actual == expected, f"expected successes and row counts: {expected}; actual: {actual}")
