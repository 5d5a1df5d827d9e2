"""A proxy on 127.0.0.2 that delays the traffic of a six-node cluster, which advertises that address."""

import asyncio
import contextlib
import multiprocessing
import os
import threading
import time

# For the nodes' client ports, and for their other ports. A script can change them at any time.
round_trips_s = {"client": 0.0, "peer": 0.0}
PORTS = range(7400, 7418)
# Coroutine functions that get the bytes for a client port, before those are forwarded.
request_hooks = []


async def forward_bytes(reader, writer, kind, hooks=()):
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
            for hook in hooks:
                await hook(data)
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
    hooks = request_hooks if kind == "client" else ()
    await asyncio.gather(
        forward_bytes(reader, node_writer, kind, hooks), forward_bytes(node_reader, writer, kind)
    )


async def run_proxy(ports=PORTS):
    servers = [await asyncio.start_server(forward_connection, "127.0.0.2", port) for port in ports]
    await servers[0].serve_forever()


def start_proxy():
    threading.Thread(target=asyncio.run, args=(run_proxy(),), daemon=True).start()


def start_proxy_processes():
    """Runs one process for each port, and returns a function that sets the round trip between nodes.

    Under heavy traffic, the single thread of `start_proxy` adds its own queue to the round trip.
    """
    peer_round_trip_s = multiprocessing.RawValue("d")

    async def serve_port(port):
        loop = asyncio.get_running_loop()
        loop.add_reader(multiprocessing.parent_process().sentinel, os._exit, 0)
        proxy = asyncio.create_task(run_proxy([port]))
        while not proxy.done():
            round_trips_s["peer"] = peer_round_trip_s.value
            await asyncio.sleep(0.05)
        await proxy

    context = multiprocessing.get_context("fork")
    for port in PORTS:
        context.Process(
            target=lambda it: asyncio.run(serve_port(it)), args=(port,), daemon=True
        ).start()
    return lambda round_trip_s: setattr(peer_round_trip_s, "value", round_trip_s)
