"""`import` and `delete --prefix` with a round trip of 250 ms pass a key that is being overwritten.

No fault. --control uses 2 ms.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import threading
import time

import torpor
from harness import BINARY, Cluster, enter_network_namespace, finish

ROUND_TRIP_S = 0.002 if "--control" in sys.argv else float(os.environ.get("ROUND_TRIP_S", 0.25))
TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 90))


async def forward_bytes(reader, writer, delay_s):
    queue = asyncio.Queue()

    async def send_bytes():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    task = asyncio.create_task(send_bytes())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            queue.put_nowait((time.monotonic() + delay_s, data))
    queue.put_nowait((0, b""))
    await task


async def forward_connection(reader, writer):
    port = writer.get_extra_info("sockname")[1]
    # Only the client ports are delayed.
    delay_s = ROUND_TRIP_S / 2 if (port - 7400) % 3 == 0 else 0
    try:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    await asyncio.gather(
        forward_bytes(reader, node_writer, delay_s), forward_bytes(node_reader, writer, delay_s)
    )


async def run_proxy():
    servers = [
        await asyncio.start_server(forward_connection, "127.0.0.2", port)
        for port in range(7400, 7418)
    ]
    await servers[0].serve_forever()


def overwrite_key():
    with torpor.Client("127.0.0.1:7400") as client:
        while not stop_event.wait(0.01):
            with contextlib.suppress(torpor.TorporError):
                client.put("k/00005", "x")


enter_network_namespace()
threading.Thread(target=asyncio.run, args=(run_proxy(),), daemon=True).start()
stop_event = threading.Event()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config, contextlib.ExitStack() as stack:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    options = ("--memory", "256MB", "--workers", "1", "--config", config.name)
    cluster = stack.enter_context(Cluster(3, 1, options))
    cluster.run_command("put", "k/00005", "x")
    writer_thread, exit_statuses = threading.Thread(target=overwrite_key), []
    writer_thread.start()
    for arguments in [("import", "-"), ("delete", "--prefix", "k/", "--yes")]:
        command = [BINARY, *arguments, "--endpoints", "127.0.0.2:7400", "--timeout", "60s"]
        rows = b"key,value\nk/00004,v\nk/00005,v\n"
        exit_statuses.append(
            subprocess.run(["timeout", str(TIMEOUT_S), *command], input=rows).returncode
        )
    stop_event.set()
    writer_thread.join()
finish(exit_statuses == [0, 0], f"expected the exit statuses [0, 0]; actual {exit_statuses}")
