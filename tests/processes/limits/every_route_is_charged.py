"""Unfinished messages of the health, reflection and `Direct` services stay within the store's memory.

For each path, one connection sends the beginnings of many large messages, within flow control.
"""

import contextlib
import struct

from http2_client import DATA, RST_STREAM, SETTINGS, WINDOW_UPDATE, Connection, has_trailers
from support import MIB, Cluster, finish, pb

CALL_COUNT, FRAME_BYTES, FRAME_COUNT, INITIAL_WINDOW_SIZE = 150, 16_384, 250, 4
MAX_STORE_MIB, SILENCE_TIMEOUT_S = 400, 1
PATHS = (
    "/grpc.health.v1.Health/Check",
    "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
    "/torpor.v1.Direct/Bootstrap",
    "/torpor.v1.Direct/Exchange",
)
VERSION_HEADERS = {"torpor-protocol-version": "1", "torpor-max-protocol-version": "1000"}


def send_unfinished_messages(connection, path):
    """Returns once every frame is sent, or once the store has stopped reading."""
    settings = connection.read_until(lambda frame: frame.kind == SETTINGS).payload
    initial_bytes = dict(struct.iter_unpack(">HI", settings))[INITIAL_WINDOW_SIZE]
    connection.socket.settimeout(SILENCE_TIMEOUT_S)
    stream_ids = [connection.open_path(path, VERSION_HEADERS) for _ in range(CALL_COUNT)]
    windows = {0: 65_535, **dict.fromkeys(stream_ids, initial_bytes)}
    prefix = struct.pack(">BI", 0, FRAME_COUNT * FRAME_BYTES + 1)
    for data in (prefix, *[bytes(FRAME_BYTES)] * FRAME_COUNT):
        for stream_id in stream_ids:
            while stream_id in windows and min(windows[0], windows[stream_id]) < len(data):
                frame = connection.read_frame()
                if frame.kind == WINDOW_UPDATE and frame.stream_id in windows:
                    windows[frame.stream_id] += int.from_bytes(frame.payload)
                elif frame.kind == RST_STREAM or has_trailers(frame):
                    windows.pop(frame.stream_id, None)
            if stream_id in windows:
                windows[0] -= len(data)
                windows[stream_id] -= len(data)
                connection.send_frame(DATA, 0, stream_id, data)


with Cluster() as cluster:
    stub, peaks_mib = cluster.create_stub(), {}
    stub.Put(pb.PutRequest(key=b"key", value=bytes(MIB)), timeout=30, wait_for_ready=True)
    for path in PATHS:
        connection = Connection(cluster.list_nodes("store")[0]["address"])
        with contextlib.suppress(TimeoutError):
            send_unfinished_messages(connection, path)
        peaks_mib[path] = cluster.list_store_memory_mib()[0]
        connection.reader.close()
        connection.socket.close()
    stub.Get(pb.GetRequest(key=b"absent"), timeout=30)
    finish(max(peaks_mib.values()) > MAX_STORE_MIB, f"at most {MAX_STORE_MIB} MiB", peaks_mib)
