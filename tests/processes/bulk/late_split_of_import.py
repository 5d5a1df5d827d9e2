"""A copy of an import's request for a split does not act once the import has ended.

A proxy records the import's requests, and delivers them again after an operator's merge.
--control delivers nothing.
"""

import asyncio
import contextlib
import socket
import sys
import tempfile
import threading
import time

from harness import Cluster, enter_network_namespace, finish

FIRST_KEY = "k/0000"
recordings = []


async def forward_bytes(reader, writer, recording):
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 18):
            recording += data
            writer.write(data)
    writer.close()


async def forward_connection(reader, writer):
    port, recording = writer.get_extra_info("sockname")[1], bytearray()
    try:
        node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    recordings.append((port, recording))
    await asyncio.gather(
        forward_bytes(reader, node_writer, recording),
        forward_bytes(node_reader, writer, bytearray()),
    )


async def run_proxy():
    for port in range(7400, 7418):
        server = await asyncio.start_server(forward_connection, "127.0.0.2", port)
    await server.serve_forever()


def has_boundary(cluster):
    return cluster.run_command("region", FIRST_KEY)[0]["start"] == FIRST_KEY


enter_network_namespace()
threading.Thread(target=asyncio.run, args=(run_proxy(),), daemon=True).start()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config, contextlib.ExitStack() as stack:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    options = ("--memory", "256MB", "--workers", "1", "--config", config.name)
    cluster = stack.enter_context(Cluster(3, 1, options))
    member_ports = [int(it["address"].split(":")[1]) for it in cluster.list_nodes("placement")]
    rows = "key,value\n" + "".join(f"k/{index:04},{'v' * 10_000}\n" for index in range(850))
    # An import gives up its split after 2 s.
    for _ in range(5):
        recordings.clear()
        cluster.run_command("import", "-", stdin=rows)
        requests = [(port, bytes(data)) for port, data in recordings if port in member_ports]
        if has_boundary(cluster):
            break
    assert has_boundary(cluster) and any(FIRST_KEY.encode() in data for _, data in requests)
    cluster.run_command("merge", FIRST_KEY, "--timeout", "60s")
    for port, data in [] if "--control" in sys.argv else requests:
        stack.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(data)
    time.sleep(3)
    is_split = has_boundary(cluster)
finish(not is_split, f"expected no boundary at {FIRST_KEY}; actual: is_split is {is_split}")
