"""A proxy on 127.0.0.2 that delays the traffic of a six-node cluster, which advertises that address."""

import asyncio
import contextlib
import threading
import time

# For the nodes' client ports, and for their other ports. A script can change them at any time.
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
