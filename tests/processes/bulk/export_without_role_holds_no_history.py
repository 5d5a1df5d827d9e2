"""The snapshot of a running export stays readable beyond the retention, with a `read-only` certificate too.

--control exports with the `admin` certificate.
"""

import subprocess
import sys

from harness import BINARY, Cluster, finish, wait_until

VALUE_BYTES = 100_000
ROW_COUNT = 100

with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--tls")) as cluster:
    admin_certificate = cluster.data_dir / "tls/admin"
    cluster.env["TORPOR_TLS_DIR"] = str(admin_certificate)
    certificate = cluster.directory / "reader"
    rights = ("--ca", cluster.data_dir / "tls/ca", "--role", "read-only")
    subprocess.run([BINARY, "cert", "client", certificate, *rights], check=True)
    rows = "".join(f"{index},{'v' * VALUE_BYTES}\n" for index in range(ROW_COUNT))
    cluster.run_command("import", "-", "--format", "csv", stdin=f"key,value\n{rows}")
    snapshot_ts = cluster.run_command("put", "last", "value")[0]["commit_ts"]
    if "--control" in sys.argv:
        certificate = admin_certificate
    command = [BINARY, "export", "--at", snapshot_ts, "--tls-dir", certificate]
    with subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE) as exporter:
        try:
            # The export then waits for the pipe.
            assert exporter.stdout.read(1)
            cluster.run_command("settings", "--history-retention", "2s")
            read = ("get", "last", "--at", snapshot_ts)
            is_collected = wait_until(lambda: not cluster.run_command(*read, check=False), 25)
            assert exporter.poll() is None
        finally:
            exporter.kill()
finish(
    not is_collected, f"expected a readable snapshot; actual: is_collected is {bool(is_collected)}"
)
