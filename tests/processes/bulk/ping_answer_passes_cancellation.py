"""A canceled `DeletePrefix` keeps a later write, although a PING's answer passes the cancellation.

HTTP/2 lets a client send that answer ahead of the frames that have queued up during a pause.
"""

import struct
import time

import torpor
from harness import Cluster, finish
from http2_client import ACK, CANCEL, PING, RST_STREAM, Connection
from torpor.v1 import torpor_pb2 as pb

with Cluster(3, 1, ("--memory", "128MB", "--workers", "1")) as cluster:
    address = cluster.read_manifest()["endpoints"][0]
    client, connection = torpor.Client(address), Connection(address)
    request_ts = client.commit({"prefix/key": "old"}).commit_ts
    request = pb.DeletePrefixRequest(prefix=b"prefix/", request_ts=request_ts)
    # The caller has sent and canceled `request` by now, and the store has read neither.
    client.commit({"prefix/key": "new"})

    stream_id = connection.start_call("DeletePrefix", request)
    ping = connection.read_until(lambda frame: frame.kind == PING)
    connection.send_frame(PING, ACK, 0, ping.payload)
    time.sleep(2)
    connection.send_frame(RST_STREAM, 0, stream_id, struct.pack(">I", CANCEL))
    values = [row.value for row in client.scan()]
    client.close()
finish(values == [b"new"], f"expected: [b'new']; actual: {values}")
