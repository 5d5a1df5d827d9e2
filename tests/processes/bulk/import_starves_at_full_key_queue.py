"""`put`, `import` and `delete --prefix` beside one key whose queue is full of reserving transactions.

No fault. --control contends for another key.
"""

import asyncio
import collections
import os
import sys
import time

import grpc
from harness import BINARY, Cluster, finish
from torpor.v1 import torpor_pb2 as messages
from torpor.v1 import torpor_pb2_grpc as services

CLIENT_COUNT, TIMEOUT_S = int(os.environ.get("CLIENT_COUNT", 150)), 20
HOT_KEY = b"other" if "--control" in sys.argv else b"k/5"
outcome_counts = collections.Counter()


async def run_transactions(stub):
    while True:
        first_try_ms = int(time.time() * 1000)
        while True:
            identity = messages.TxnIdentity(id=os.urandom(16), first_try_ms=first_try_ms)
            try:
                snapshot = await stub.MultiGet(
                    messages.MultiGetRequest(keys=[HOT_KEY], reserve_for=identity)
                )
                await asyncio.sleep(0.01)
                read_set = messages.ReadSet(read_ts=snapshot.read_ts, keys=[HOT_KEY])
                put = messages.Mutation(put=messages.Mutation.Put(key=HOT_KEY, value=b"x"))
                await stub.Commit(
                    messages.CommitRequest(mutations=[put], read_set=read_set, identity=identity)
                )
                outcome_counts["committed"] += 1
                break
            except grpc.RpcError as error:
                outcome_counts[error.details()[:12]] += 1
                await asyncio.sleep(0.2)


async def run_commands(cluster):
    stubs = [
        services.TorporStub(grpc.aio.insecure_channel(it))
        for it in cluster.read_manifest()["endpoints"]
    ]
    tasks = [
        asyncio.create_task(run_transactions(stubs[index % 3])) for index in range(CLIENT_COUNT)
    ]
    await asyncio.sleep(3)
    exit_statuses = []
    for arguments in [("put", "k/5", "v"), ("import", "-"), ("delete", "--prefix", "k/", "--yes")]:
        start_time = time.time()
        process = await asyncio.create_subprocess_exec(
            "timeout", str(TIMEOUT_S), BINARY, *arguments, env=cluster.env, stdin=-1
        )
        await process.communicate(
            b"key,value\n" + b"".join(b"k/%d,v\n" % index for index in range(100))
        )
        print(
            arguments[0],
            process.returncode,
            f"{time.time() - start_time:.1f} s",
            dict(outcome_counts),
        )
        exit_statuses.append(process.returncode)
    [task.cancel() for task in tasks]
    return exit_statuses


with Cluster(3, 1, ("--memory", "256MB", "--workers", "1")) as cluster:
    exit_statuses = asyncio.run(run_commands(cluster))
finish(
    exit_statuses == [0, 0, 0],
    f"expected the exit statuses [0, 0, 0]; actual {exit_statuses} (124 is a timeout)",
)
