"""The delayed first transaction of a prefix restore adds no row to another restore of that prefix.

A proxy holds the transaction. The two rows are in different regions, and with --control in the same one.
"""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
import threading

from harness import BINARY, Cluster, enter_network_namespace, finish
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
    if "--control" not in sys.argv:
        cluster.run_command("settings", "--merging", "off")
        cluster.run_command("split", "target/m", "--timeout", "60s")
    arguments = ("restore", backup, "--into-prefix", "target/", "--timeout", "60s", "--prefix")
    process = subprocess.Popen([BINARY, *arguments, "first/"], env=cluster.env)
    stack.callback(process.kill)
    assert has_held_request.wait(60)
    cluster.run_command(*arguments, "second/")
    is_released.set()
    process.wait(120)
    row_count = len(list(client.scan(prefix="target/")))
finish(row_count == 1, f"expected: only the row of the second restore; actual: {row_count} rows")
