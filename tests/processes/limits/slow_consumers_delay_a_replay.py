"""Forty-eight consumers that replay at 100 KB/s do not slow down the replay of another one.

With --control there are twelve of them.
"""

import contextlib
import os
import threading
import time

import grpc
from support import IS_CONTROL, Cluster, finish, pb

with Cluster(memory="256MB") as cluster:
    stub = cluster.create_stub()
    timestamps = [
        stub.Put(pb.PutRequest(key=b"d/%d" % index, value=os.urandom(100_000))).commit_ts
        for index in range(600)
    ]
    request = pb.FeedRequest(from_ts=timestamps[0], until_ts=timestamps[-1])
    time.sleep(3.5)

    def measure_replay_s():
        start_time = time.time()
        call = cluster.create_stub().Feed(request, timeout=60)
        commits = [
            event.txn.commit_ts for it in call for event in it.events if event.HasField("txn")
        ]
        assert commits == timestamps[1:], "the shortened frames have other transactions"
        return time.time() - start_time

    def read_slowly():
        with contextlib.suppress(grpc.RpcError):
            for response in cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)]).Feed(
                request
            ):
                time.sleep(response.ByteSize() / 100_000)

    alone_s = measure_replay_s()
    for _ in range(12 if IS_CONTROL else 48):
        threading.Thread(target=read_slowly, daemon=True).start()
        time.sleep(0.1)
    time.sleep(12)
    shared_s = measure_replay_s()
    finish(
        shared_s > 5,
        f"a replay of 60 MB in under 5 s (alone: {alone_s:.1f} s)",
        f"{shared_s:.1f} s",
    )
