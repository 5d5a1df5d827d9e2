"""On a slow link, a prefix restore succeeds although an application has written to the prefix once.

A proxy delays each upload of the only row beyond its deadline of 5 s, unless its transaction reads the whole prefix.
The application writes during the first upload. With `--control`, it does not.
"""

import asyncio
import subprocess
import sys
import tempfile
import threading
import time

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish
from torpor import Client

VALUE, PREFIX_END, UPLOAD_DURATION_S = b"value of the slow row", b"target0", 7
has_upload, release_time = threading.Event(), None


async def delay_upload(request):
    global release_time
    if VALUE in request and PREFIX_END in request:
        release_time = None
    elif VALUE in request:
        has_upload.set()
        # The client repeats a silent request after 5 s, so the copies share one release.
        release_time = release_time or time.monotonic() + UPLOAD_DURATION_S
        await asyncio.sleep(release_time - time.monotonic())


enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        client, location = (
            Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60),
            cluster.directory / "backup",
        )
        cluster.run_command("settings", "--merging", "off", "--timeout", "60s")
        cluster.run_command("split", "target/m", "--timeout", "60s")
        client.put("source/a", VALUE)
        cluster.run_command("backup", location, "--timeout", "60s")
        cluster.env["TORPOR_ENDPOINTS"] = cluster.env["TORPOR_ENDPOINTS"].replace(".0.1:", ".0.2:")
        delay_proxy.request_hooks.append(delay_upload)
        options = ("--prefix", "source/", "--into-prefix", "target/", "--timeout", "40s")
        restore = subprocess.Popen(
            [BINARY, "restore", location, *options],
            env=cluster.env,
            stderr=subprocess.PIPE,
            text=True,
        )
        assert has_upload.wait(60)
        if "--control" not in sys.argv:
            client.put("target/z", "application")
        errors = restore.communicate()[1]
        value = client.get("target/a")
finish(
    restore.returncode == 0 and value == VALUE,
    f"expected: status 0 and the row; actual: status {restore.returncode}, {value}, {errors[-300:]!r}",
)
