"""A commit over 3,000 regions succeeds for a waiting gRPC caller whose round trip is 1.3 s.

The stores are 80 ms apart. --control gives the caller a round trip of 0.3 s.
"""

import asyncio
import contextlib
import sys
import tempfile
import threading
import time

import torpor
from harness import Cluster, enter_network_namespace, finish, format_key

round_trips_s = {"client": 0.0, "peer": 0.0}


async def forward_bytes(reader, writer, kind):
    queue = asyncio.Queue()

    async def send_bytes():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            if not writer.is_closing():
                writer.write(item[1])
        writer.close()

    task = asyncio.create_task(send_bytes())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            queue.put_nowait((time.monotonic() + round_trips_s[kind] / 2, data))
    queue.put_nowait((0, b""))
    await task


async def forward_connection(reader, writer):
    port = writer.get_extra_info("sockname")[1]
    kind = "client" if (port - 7400) % 3 == 0 else "peer"
    try:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    await asyncio.gather(
        forward_bytes(reader, node_writer, kind), forward_bytes(node_reader, writer, kind)
    )


async def run_proxy():
    servers = [
        await asyncio.start_server(forward_connection, "127.0.0.2", port)
        for port in range(7400, 7418)
    ]
    await servers[0].serve_forever()


def start_proxy():
    threading.Thread(target=asyncio.run, args=(run_proxy(),), daemon=True).start()


REGION_COUNT = 3000
enter_network_namespace()
start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config_file:
    config_file.write('advertise = "127.0.0.2"\n')
    config_file.flush()
    with Cluster(
        3, REGION_COUNT, ("--memory", "256MB", "--workers", "1", "--config", config_file.name)
    ):
        client = torpor.Client([f"127.0.0.2:{port}" for port in (7400, 7403, 7406)], timeout=36)
        writes = {format_key(index, "x"): "1" for index in range(REGION_COUNT)}
        client.commit(writes)
        round_trips_s.update(client=0.3 if "--control" in sys.argv else 1.3, peer=0.08)
        time.sleep(1)
        start_time, outcome = time.monotonic(), "committed"
        try:
            client.commit(writes)
        except torpor.TorporError as error:
            outcome = str(error)
        duration_s = time.monotonic() - start_time
finish(outcome == "committed", f"expected committed, actual after {duration_s:.1f} s: {outcome}")
