"""A connection outlasts any number of refused streams, unless its client reads none of the resets."""

import contextlib

from harness import Cluster, finish
from http2_client import DATA, GOAWAY, RST_STREAM, Connection
from torpor.v1 import torpor_pb2 as pb

# A store runs 1,280 calls of one connection. By default, h2 closes it after 1,024 resets.
MAX_STREAMS, REFUSED_COUNT = 1280, 3000
# Their resets exceed the buffers of both sockets.
UNREAD_RESET_COUNT = 3_000_000


def count_refused_calls(address):
    connection, refused_ids = Connection(address), set()
    with contextlib.suppress(OSError):
        for _ in range(MAX_STREAMS):
            connection.open_stream("GetTimestamp")
        for _ in range(REFUSED_COUNT):
            stream_id = connection.start_call("GetTimestamp", pb.GetTimestampRequest())
            while stream_id not in refused_ids:
                frame = connection.read_until(lambda it: it.kind in (RST_STREAM, GOAWAY))
                if frame.kind == GOAWAY:
                    return len(refused_ids)
                refused_ids.add(frame.stream_id)
    return len(refused_ids)


def is_closed_for_unread_resets(address):
    """Each frame names a closed stream, so the store queues a reset."""
    connection = Connection(address)
    connection.last_stream_id += 2 * UNREAD_RESET_COUNT
    last_stream_id = connection.open_stream("GetTimestamp")
    try:
        for stream_id in range(1, last_stream_id, 2):
            connection.send_frame(DATA, 0, stream_id, b"x")
    except ConnectionError:
        print(f"closed after {stream_id // 2} frames")
        return True
    return False


with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    address = cluster.read_manifest()["endpoints"][0]
    actual = count_refused_calls(address), is_closed_for_unread_resets(address)
finish(actual == (REFUSED_COUNT, True), f"expected: {(REFUSED_COUNT, True)}; actual: {actual}")
