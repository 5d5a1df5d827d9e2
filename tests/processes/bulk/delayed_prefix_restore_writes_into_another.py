"""The delayed first transaction of a prefix restore adds no row to another restore of that prefix.

A proxy holds the transaction. The two rows are in different regions, and with --control in the same one.
The proxy releases it after the second restore, and in another prefix 1 s after that restore's write.
"""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
import threading
import time

from harness import BINARY, Cluster, enter_network_namespace, finish, wait_until
from torpor import Client

DELAYED_KEY = b"target/a-delayed"
DELAYED_VALUE = b"value of the first restore"
has_held_request, is_released = threading.Event(), threading.Event()


async def forward_bytes(reader, writer):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            while DELAYED_KEY in data and DELAYED_VALUE in data and not is_released.is_set():
                has_held_request.set()
                await asyncio.sleep(0.05)
            writer.write(data)
    writer.close()


async def forward_connection(reader, writer):
    port = writer.get_extra_info("sockname")[1]
    try:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    await asyncio.gather(forward_bytes(reader, node_writer), forward_bytes(node_reader, writer))


async def run_proxy():
    for port in range(7400, 7418):
        server = await asyncio.start_server(forward_connection, "127.0.0.2", port)
    await server.serve_forever()


def start_restore(source, target):
    arguments = (backup, "--prefix", source, "--into-prefix", target, "--timeout", "60s")
    process = subprocess.Popen(
        [BINARY, "restore", *arguments], env=cluster.env, stderr=subprocess.PIPE, text=True
    )
    stack.callback(process.kill)
    return process


def run_restores(target, is_released_early):
    """Returns the exit status of the second restore, the row count, and whether it names the other's row."""
    if "--control" not in sys.argv:
        cluster.run_command("split", f"{target}m", "--timeout", "60s")
    has_held_request.clear()
    is_released.clear()
    first = start_restore("first/", target)
    assert has_held_request.wait(60)
    second = start_restore("second/", target)
    if is_released_early:
        assert wait_until(lambda: client.get(f"{target}z"), 60)
        time.sleep(1)
    else:
        second.wait(120)
    is_released.set()
    first.wait(120)
    errors = second.communicate(timeout=120)[1]
    names_row = f'another restore has written the key "{target}a-delayed"' in errors
    return second.returncode, len(list(client.scan(prefix=target))), names_row


enter_network_namespace()
threading.Thread(target=asyncio.run, args=(run_proxy(),), daemon=True).start()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config, contextlib.ExitStack() as stack:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    options = ("--memory", "256MB", "--workers", "1", "--config", config.name)
    cluster = stack.enter_context(Cluster(3, 1, options))
    client = Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    backup = cluster.directory / "backup"
    client.commit({"first/a-delayed": DELAYED_VALUE, "second/z": "1"})
    cluster.run_command("backup", backup)
    cluster.run_command("settings", "--merging", "off")
    late, early = run_restores("target/", False), run_restores("early-target/", True)
finish(
    late == (0, 1, False) and early in ((0, 1, False), (1, 2, True)),
    f"expected: only its own row, or a failure that names the other; actual: {late}, {early}",
)
