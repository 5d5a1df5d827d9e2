"""A backup succeeds although a feed is dropped between the list of the feeds and the read of its scan's keys.

A proxy holds that read, which is the first request with the feed's name. In the second backup it also holds the next
requests until it has created the feed again.
"""

import asyncio
import subprocess
import tempfile

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish
from torpor import Client

FEED_NAME = "temporary-feed"


def create_feed(name):
    cluster.run_command("feed", "create", name, "--initial-scan", "--timeout", "60s")


def run_backup(is_created_again):
    """Returns the error of the backup, if any."""
    backup_connections, drop, creation = set(), None, None

    async def change_feed(request):
        nonlocal drop, creation
        if drop is None:
            backup_connections.add(asyncio.current_task())
            if FEED_NAME.encode() in request:
                arguments = ("feed", "drop", FEED_NAME, "--timeout", "60s")
                await (
                    drop := asyncio.create_task(asyncio.to_thread(cluster.run_command, *arguments))
                )
        elif drop.done() and is_created_again and asyncio.current_task() in backup_connections:
            creation = creation or asyncio.create_task(asyncio.to_thread(create_feed, FEED_NAME))
            await creation

    create_feed(FEED_NAME)
    delay_proxy.request_hooks[:] = [change_feed]
    location = cluster.directory / f"backup-{is_created_again}"
    command = [BINARY, "backup", location, "--timeout", "60s"]
    result = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
    assert drop, "the backup has not read the feed"
    assert result.returncode != 0 or '"billing"' in (location / "manifest.json").read_text()
    return result.stderr[:100] if result.returncode else None


enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60).put("charge", "1")
        create_feed("billing")
        cluster.env["TORPOR_ENDPOINTS"] = cluster.env["TORPOR_ENDPOINTS"].replace(".0.1:", ".0.2:")
        errors = [run_backup(is_created_again) for is_created_again in (False, True)]
finish(errors == [None, None], f"expected: two backups without an error; actual: {errors}")
