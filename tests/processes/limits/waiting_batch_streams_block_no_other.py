"""Batch streams that wait for memory do not fill the window of the streams whose messages hold it.

The client shares its window evenly, so the waiting streams get as many bytes as the others. Their windows together
are three times the memory for unread bytes, and each message needs several windows.
"""

import struct

from http2_client import ACK, DATA, END_STREAM, SETTINGS, WINDOW_UPDATE, Connection, has_trailers
from support import MIB, Cluster, finish, pb

STREAM_COUNT, FRAME_BYTES, INITIAL_WINDOW_SIZE = 100, 16_384, 4
MAX_STORE_MIB = 256_000_000 // MIB

with Cluster() as cluster:
    # The key is above the limit, so that the operation takes no time.
    request = pb.BatchRequest(operations=[pb.Operation(get=pb.GetRequest(key=bytes(2 * MIB)))])
    message = struct.pack(">BI", 0, request.ByteSize()) + request.SerializeToString()
    connection = Connection(cluster.list_nodes("store")[0]["address"])
    offsets = {connection.open_stream("Batch"): 0 for _ in range(STREAM_COUNT)}
    # A window is its initial size plus its balance. Stream 0 is the connection.
    initial_bytes, balances = 65_535, dict.fromkeys([0, *offsets], 0)
    answered_ids, end_count = set(), 0

    def count_sendable_bytes(stream_id):
        window_bytes = min(65_535 + balances[0], initial_bytes + balances[stream_id])
        return min(FRAME_BYTES, len(message) - offsets[stream_id], window_bytes)

    while end_count < STREAM_COUNT:
        while ready_ids := [it for it in offsets if count_sendable_bytes(it) > 0]:
            stream_id = min(ready_ids, key=offsets.get)
            data = message[
                offsets[stream_id] : offsets[stream_id] + count_sendable_bytes(stream_id)
            ]
            offsets[stream_id] += len(data)
            balances[stream_id] -= len(data)
            balances[0] -= len(data)
            flags = END_STREAM if offsets[stream_id] == len(message) else 0
            connection.send_frame(DATA, flags, stream_id, data)
        frame = connection.read_frame()
        if frame.kind == WINDOW_UPDATE:
            balances[frame.stream_id] += int.from_bytes(frame.payload)
        elif frame.kind == SETTINGS and not frame.flags & ACK:
            settings = dict(struct.iter_unpack(">HI", frame.payload))
            initial_bytes = settings.get(INITIAL_WINDOW_SIZE, initial_bytes)
        elif frame.kind == DATA:
            answered_ids.add(frame.stream_id)
        end_count += has_trailers(frame)
    peak_mib = max(cluster.list_store_memory_mib())
    finish(
        len(answered_ids) < STREAM_COUNT or peak_mib > MAX_STORE_MIB,
        f"{STREAM_COUNT} answered streams, within {MAX_STORE_MIB} MiB",
        f"{len(answered_ids)}, {peak_mib} MiB",
    )
