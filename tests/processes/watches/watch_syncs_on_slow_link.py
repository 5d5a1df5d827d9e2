"""A watch completes its snapshot on a link on which one HTTP/2 frame takes longer than the ping interval,
and the answer to a ping waits longer than its timeout."""

import contextlib
import json
import socket
import subprocess
import threading
import time

import torpor
from harness import BINARY, Cluster, finish

# 100 kbit/s, without the losses and retransmission timeouts of a shaped link.
CHUNK_BYTES, CHUNK_INTERVAL_S, ROW_COUNT = 1250, 0.1, 100
PROXY_PORT, GROUP_ID = 9000, 777


def copy_bytes(source, target, interval_s):
    with contextlib.suppress(OSError):
        while chunk := source.recv(CHUNK_BYTES):
            target.sendall(chunk)
            time.sleep(interval_s)


def run_proxy(listener, port):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", port))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for arguments in ((client, server, 0), (server, client, CHUNK_INTERVAL_S)):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


def redirect_new_connections(stores):
    rules = ""
    for proxy_port, store in enumerate(stores, PROXY_PORT):
        port = int(store["address"].rsplit(":", 1)[1])
        listener = socket.create_server(("127.0.0.1", proxy_port))
        threading.Thread(target=run_proxy, args=(listener, port), daemon=True).start()
        rules += f"meta skgid {GROUP_ID} "
        rules += f"tcp dport {port} redirect to :{proxy_port}\n"
    table = f"table ip link {{ chain output {{ type nat hook output priority -100;\n{rules}}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


with Cluster(regions=1) as cluster:
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], timeout=60)
    client.commit({f"hub/{index:05}": "x" * 1000 for index in range(ROW_COUNT)})
    redirect_new_connections(cluster.list_nodes("store"))
    command, start_time = [BINARY, "watch", "hub/", "--json"], time.monotonic()
    watch = subprocess.Popen(command, env=cluster.env, stdout=subprocess.PIPE, group=GROUP_ID)
    timer = threading.Timer(60, watch.kill)
    timer.start()
    is_synced = any(json.loads(line)["type"] == "synced" for line in watch.stdout)
    timer.cancel()
    watch.kill()
    duration_s = time.monotonic() - start_time
finish(
    is_synced and duration_s > 5,
    f"expected synced after over 5 s; actual is_synced {is_synced} after {duration_s:.1f} s",
)
