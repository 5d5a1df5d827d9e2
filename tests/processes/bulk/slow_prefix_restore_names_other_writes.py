"""A prefix restore whose slow uploads all conflict with an application's writes fails with that cause, and resumes.

A proxy delays each upload of the second row beyond its deadline of 5 s, unless its transaction reads the whole prefix
or requires the first row. The application updates the first row during each of those uploads.
"""

import asyncio
import subprocess
import tempfile
import time

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish
from torpor import Client

VALUE, PREFIX_END, UPLOAD_DURATION_S, MAX_DURATION_S = (
    b"value of the slow row",
    b"target0",
    5.2,
    120,
)
release_time = None


async def delay_upload(request):
    global release_time
    if VALUE not in request:
        return
    if PREFIX_END in request or b"target/a" in request:
        release_time = None
        await asyncio.to_thread(update_first_row)
    else:
        # The client repeats a silent request after 5 s, so the copies share one release.
        release_time = release_time or time.monotonic() + UPLOAD_DURATION_S
        await asyncio.sleep(release_time - time.monotonic())


def update_first_row():
    if client.get("target/a"):
        client.put("target/a", "updated")


enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        endpoints, location = cluster.env["TORPOR_ENDPOINTS"], cluster.directory / "backup"
        client = Client(endpoints, timeout=60)
        cluster.run_command("settings", "--merging", "off", "--timeout", "60s")
        cluster.run_command("split", "target/m", "--timeout", "60s")
        client.commit({"source/a": "short", "source/b": VALUE})
        cluster.run_command("backup", location, "--timeout", "60s")
        delay_proxy.request_hooks.append(delay_upload)
        options = ("--prefix", "source/", "--into-prefix", "target/", "--timeout", "20s")
        command = [BINARY, "restore", location, *options]
        proxy_environment = {**cluster.env, "TORPOR_ENDPOINTS": endpoints.replace(".0.1:", ".0.2:")}
        errors = subprocess.run(
            command, env=proxy_environment, capture_output=True, text=True, timeout=MAX_DURATION_S
        ).stderr
        delay_proxy.request_hooks.clear()
        status = subprocess.run(command, env=cluster.env).returncode
        values = [client.get("target/a"), client.get("target/b")]
finish(
    "a prefix without other writes" in errors and status == 0 and values == [b"updated", VALUE],
    f"expected: the cause, and a resumption that keeps the update; actual: {errors!r}, status {status}, {values}",
)
