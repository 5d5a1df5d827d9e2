"""An interrupted prefix restore must resume while an application keeps putting and deleting a restored row.

The restore commits the smallest row of its first batch alone. A proxy holds the upload of that batch's other rows, and the
command is killed. After two such runs, the second row is put and deleted again every 100 ms, like a lock,
and an upload takes 300 ms. `--control` does that once.
"""

import asyncio
import subprocess
import sys
import tempfile
import time

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish, wait_until
from torpor import Client

VALUES = {f"{prefix}{index:02d}": b"long value of row" for prefix in "ac" for index in range(50)}
VALUES |= {"0": b"1", "b": b"short"}


async def hold_long_rows(request):
    if b"long value of row" in request:
        await asyncio.sleep(upload_delay_s)


upload_delay_s = 3600
enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        endpoints, location = cluster.env["TORPOR_ENDPOINTS"], cluster.directory / "backup"
        client = Client(endpoints, timeout=60)
        client.commit({f"source/{key}": value for key, value in VALUES.items()})
        cluster.run_command("backup", location, "--timeout", "60s")
        cluster.run_command("split", "target/m", "--timeout", "60s")
        options = ("--prefix", "source/", "--into-prefix", "target/", "--timeout", "60s")
        command = [BINARY, "restore", location, *options]
        delay_proxy.request_hooks.append(hold_long_rows)
        proxy_environment = {**cluster.env, "TORPOR_ENDPOINTS": endpoints.replace(".0.1:", ".0.2:")}
        for key in ("target/0", "target/b"):
            with subprocess.Popen(command, env=proxy_environment) as process:
                has_row = wait_until(lambda key=key: client.get(key), 60)
                process.kill()
            assert has_row
        upload_delay_s = 0.3
        client.put("target/b", "updated")
        client.delete("target/b")
        with subprocess.Popen(
            command, env=proxy_environment, stderr=subprocess.PIPE, text=True
        ) as process:
            while process.poll() is None:
                time.sleep(0.1)
                if "--control" not in sys.argv:
                    client.put("target/b", "updated")
                    client.delete("target/b")
            error = process.stderr.read()
        row_count = len(list(client.scan(prefix="target/")))
finish(
    process.returncode == 0 and row_count == len(VALUES) - 1,
    f"expected: status 0, and {len(VALUES) - 1} rows; actual: status {process.returncode}, {row_count} rows, {error[:300]!r}",
)
