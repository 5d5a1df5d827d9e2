"""An interrupted prefix restore fails once another restore has written to its prefix.

Trigger: the restore of `source/` from the first backup is killed after `a` and `b/1`. The operator deletes `target/b/`,
and restores that part from the second backup, in which `b/1` differs and `b/2` is absent. The first command then runs again.
With `--control`, there is no other restore.
"""

import asyncio
import subprocess
import sys
import tempfile

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish, wait_until
from torpor import Client

VALUES = {"a": b"first", "b/1": b"first", "b/2": b"long value of the first backup"}


async def hold_last_row(request):
    if VALUES["b/2"] in request:
        await asyncio.sleep(3600)


def build_command(location, suffix=""):
    options = ("--prefix", f"source/{suffix}", "--into-prefix", f"target/{suffix}")
    return [BINARY, "restore", cluster.directory / location, *options, "--timeout", "60s"]


def read_rows():
    return {key: client.get(f"target/{key}") for key in VALUES}


enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        endpoints = cluster.env["TORPOR_ENDPOINTS"]
        client = Client(endpoints, timeout=60)
        cluster.run_command("settings", "--merging", "off")
        client.commit({f"source/{key}": value for key, value in VALUES.items()})
        cluster.run_command("backup", cluster.directory / "first")
        client.put("source/b/1", "second")
        client.delete("source/b/2")
        cluster.run_command("backup", cluster.directory / "second")
        cluster.run_command("split", "target/m")
        proxy_environment = {**cluster.env, "TORPOR_ENDPOINTS": endpoints.replace(".0.1:", ".0.2:")}
        delay_proxy.request_hooks.append(hold_last_row)
        # Each run commits its smallest row alone.
        for key in ("target/a", "target/b/1"):
            with subprocess.Popen(build_command("first"), env=proxy_environment) as process:
                has_row = wait_until(lambda key=key: client.get(key), 40)
                process.kill()
            assert has_row and client.get("target/b/2") is None
        delay_proxy.request_hooks.clear()
        if "--control" not in sys.argv:
            client.delete("target/b/1")
            subprocess.run(build_command("second", "b/"), env=cluster.env, check=True)
        previous_rows = read_rows()
        result = subprocess.run(
            build_command("first"), env=cluster.env, capture_output=True, text=True
        )
        rows = read_rows()
finish(
    rows == (VALUES if result.returncode == 0 else previous_rows),
    f"expected: the first backup's rows, or a refusal without a write; actual: status {result.returncode}, {rows}, "
    f"{result.stdout + result.stderr!r}",
)
