"""A committed write gets its response, although the store ends the connection's unread reads.

Those reads have used up the connection's receive window, so the response waits for over 10 s.
"""

import struct
import time

from http2_client import DATA, HEADERS, WINDOW_UPDATE, Connection, has_trailers
from support import MIB, Cluster, build_put, finish, pb


def execute_call(connection, method, request):
    """Returns the response's first frame, which follows the execution."""
    stream_id = connection.start_call(method, request)
    return connection.read_until(lambda it: it.stream_id == stream_id and it.kind == HEADERS)


with Cluster() as cluster:
    cluster.write_large_rows(1)
    read_request = pb.GetRequest(key=b"large/0")
    connection = Connection(cluster.endpoints[0])
    connection.start_call("Get", read_request)
    window_bytes = 65_535
    while window_bytes:
        window_bytes -= len(connection.read_until(lambda it: it.kind == DATA).payload)
    methods = {}
    for method, request in {
        "Put": pb.PutRequest(key=b"a", value=b"1"),
        "Delete": pb.DeleteRequest(key=b"a"),
        "Commit": pb.CommitRequest(mutations=[build_put(b"b", b"1")]),
    }.items():
        frame = execute_call(connection, method, request)
        assert not has_trailers(frame), f"{method} has failed"
        methods[frame.stream_id] = method
    later_read = execute_call(connection, "Get", read_request)
    assert not has_trailers(later_read), "the second read has failed"

    other_connections = [Connection(cluster.endpoints[0]) for _ in range(6)]
    for other_connection in other_connections:
        while not has_trailers(execute_call(other_connection, "Get", read_request)):
            pass

    answered_methods, ended_stream_ids = [], set()
    while not ended_stream_ids >= {*methods, later_read.stream_id}:
        frame = connection.read_frame()
        if frame.kind == DATA and frame.stream_id in methods:
            answered_methods.append(methods[frame.stream_id])
        elif has_trailers(frame):
            ended_stream_ids.add(frame.stream_id)
            if frame.stream_id == later_read.stream_id:
                time.sleep(1)
                connection.send_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", MIB))
    expected, actual = sorted(methods.values()), sorted(answered_methods)
    finish(actual != expected, f"responses to {expected}", actual)
