"""A canceled `DeletePrefix` keeps a later write, although every PING's answer passes the cancellation.

HTTP/2 lets a client send that answer ahead of the frames that have queued up during a pause, and a
proxy answers by itself.
"""

import torpor
from harness import Cluster, finish
from http2_client import ACK, PING, Connection, has_trailers
from torpor.v1 import torpor_pb2 as pb

with Cluster(3, 1, ("--memory", "128MB", "--workers", "1")) as cluster:
    address = cluster.read_manifest()["endpoints"][0]
    client, connection = torpor.Client(address), Connection(address)
    request_ts = client.commit({"prefix/key": "old", "prefix/other": "old"}).commit_ts
    request = pb.DeletePrefixRequest(prefix=b"prefix/", request_ts=request_ts)
    # The caller has sent and canceled `request` by now, and the store has read neither.
    client.commit({"prefix/key": "new"})

    connection.start_call("DeletePrefix", request)
    while not has_trailers(frame := connection.read_frame()):
        if frame.kind == PING:
            connection.send_frame(PING, ACK, 0, frame.payload)
    values = [row.value for row in client.scan()]
    client.close()
finish(values == [b"new"], f"expected: [b'new']; actual: {values}")
