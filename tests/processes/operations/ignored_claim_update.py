"""A lagging follower must apply every update of a claim that it holds.

The regions move from a1 to a2 and back while the Raft connections to c1 are slow, and a1 then leads.
A proxy only delays those bytes, in order. `--control` leaves out the two moves.
"""

import contextlib
import queue
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, log_message, parse_json_lines, report_result

KEYS = [f"k{index}" for index in range(4)]
INTERACTIVE_LANE = b"\0"
PROXY_PORT = 7501
delay_by_link_s = {}


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def send_chunks(chunks, destination):
    with contextlib.suppress(OSError):
        while chunk := chunks.get():
            time.sleep(max(0, chunk[0] - time.monotonic()))
            destination.sendall(chunk[1])
        destination.shutdown(socket.SHUT_RDWR)


def forward_bytes(source, destination, link):
    chunks = queue.SimpleQueue()
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    start_thread(send_chunks, chunks, destination)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic() + delay_by_link_s.get(link, 0), data))
    chunks.put(None)


def serve_connection(dialer, dialer_host, host):
    try:
        header = dialer.recv(8, socket.MSG_WAITALL)
        hello = dialer.recv(int.from_bytes(header[:4], "little"), socket.MSG_WAITALL)
        # The last two varints of a hello are its lane and its generation.
        lane = re.findall(rb"[\x80-\xff]*[\x00-\x7f]", hello)[-2]
        acceptor = socket.create_connection((host, 7401))
        acceptor.sendall(header + hello)
    except (OSError, IndexError):
        return dialer.close()
    start_thread(forward_bytes, dialer, acceptor, (dialer_host, host, lane))
    forward_bytes(acceptor, dialer, (host, dialer_host, lane))


def accept_connections(listener, host):
    while True:
        dialer, (dialer_host, _) = listener.accept()
        start_thread(serve_connection, dialer, dialer_host, host)


class ProxiedCluster(Cluster):
    def add_node(self, name, role, zone, options=()):
        node = super().add_node(name, role, zone, options)
        if role == "store":
            router_host = node.host.removesuffix("2") + "1"
            listener = socket.create_server((router_host, PROXY_PORT))
            start_thread(accept_connections, listener, node.host)
            node.options += ["--advertise", f"peer={router_host}:{PROXY_PORT}"]
        return node


with ProxiedCluster(["a1", "a2", "b1", "c1"], KEYS[1:]) as cluster, ThreadPoolExecutor(4) as pool:
    a1, a2, b1, c1 = (cluster[name] for name in cluster.store_names)

    def run_for_keys(command, *options):
        return list(pool.map(lambda key: cluster.run_json_command(command, key, *options), KEYS))

    cluster.run_command("settings", "--balancing", "off", "--merging", "off", check=True)
    time.sleep(6)
    run_for_keys("move", "--to", a1.id)
    run_for_keys("transfer-leader", "--to", b1.id)
    run_for_keys("put", "old")
    feed_path = cluster.directory / "feed.jsonl"
    with feed_path.open("w") as feed_file:
        cluster.start_command("feed", "--json", "--zone", "c", stdout=feed_file)
    time.sleep(1.5)

    delay_by_link_s[b1.host, c1.host, INTERACTIVE_LANE] = 6
    delay_by_link_s[a1.host, c1.host, INTERACTIVE_LANE] = 1
    if not IS_CONTROL:
        run_for_keys("move", "--to", a2.id)
        run_for_keys("move", "--to", a1.id)
    log_message("transferring the leaderships")
    run_for_keys("transfer-leader", "--to", a1.id)
    # c1 then has the vote request, and does not have the snapshot offer yet.
    time.sleep(1.3)
    commit_timestamps = [int(lines[0]["commit_ts"]) for lines in run_for_keys("put", "new")]
    log_message("the writes are acknowledged")

    def read_snapshot(key, commit_ts):
        return cluster.get_value(key, "--store", c1.id, "--zone", "c", "--at", commit_ts)

    time.sleep(0.8)
    values = list(pool.map(read_snapshot, KEYS, commit_timestamps))
    time.sleep(7)
    events = parse_json_lines(feed_path.read_text())
    resolved_ts = max(int(event["ts"]) for event in events if event["type"] == "resolved")
    assert resolved_ts > max(commit_timestamps), f"the feed has stalled at {resolved_ts}"
    delivered_count = sum(len(event["changes"]) for event in events if event["type"] == "txn")
    if not c1.is_running():
        log_message(f"c1 has exited: {c1.log_path.read_text()[-600:]}")
    report_result(
        set(values) != {"new"} or not c1.is_running() or delivered_count != len(KEYS),
        f"c1 reads 'new' at each commit timestamp, and the feed has {len(KEYS)} writes",
        f"c1 reads {values}, the feed has {delivered_count} writes, c1 runs: {c1.is_running()}",
    )
