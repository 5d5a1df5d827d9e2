"""A backup succeeds although a feed is dropped between the list of the feeds and the read of its scan's keys.

A proxy holds that read, which is the first request with the feed's name. With `--control`, it drops no feed.
"""

import asyncio
import subprocess
import sys
import tempfile
import threading

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish
from torpor import Client

FEED_NAME = "temporary-feed"
first_request_lock = threading.Lock()


async def drop_feed(request):
    is_first = FEED_NAME.encode() in request and first_request_lock.acquire(blocking=False)
    if is_first and "--control" not in sys.argv:
        await asyncio.to_thread(cluster.run_command, "feed", "drop", FEED_NAME, "--timeout", "60s")


enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60).put("charge", "1")
        for name in (FEED_NAME, "billing"):
            cluster.run_command("feed", "create", name, "--initial-scan", "--timeout", "60s")
        cluster.env["TORPOR_ENDPOINTS"] = cluster.env["TORPOR_ENDPOINTS"].replace(".0.1:", ".0.2:")
        delay_proxy.request_hooks.append(drop_feed)
        location = cluster.directory / "backup"
        command = [BINARY, "backup", location, "--timeout", "60s"]
        result = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
        assert first_request_lock.locked(), "the backup has not read the feed"
        has_other_feed = (
            result.returncode == 0 and '"billing"' in (location / "manifest.json").read_text()
        )
finish(
    has_other_feed,
    f"expected: a backup with the other feed; actual: status {result.returncode}, {result.stderr[-200:]!r}",
)
