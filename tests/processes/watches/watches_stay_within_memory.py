"""One large change reaches many calls, and then many calls leave their snapshots unread, within `--memory`."""

import asyncio
import os

import grpc
from harness import Cluster, finish
from support import MIB, open_stub, read_peak_mib
from torpor.v1 import torpor_pb2 as pb

MEMORY_MIB, READING_CALL_COUNT, PAUSED_CALL_COUNT = 384, 700, 100
PREFIXES = [b"port/%d/" % index for index in range(8)]


async def count_rows(call, last_kind, last_count=1):
    """Reads until `last_count` events of `last_kind`, and returns the number of rows."""
    kinds = []
    while kinds.count(last_kind) < last_count:
        kinds += [event.WhichOneof("event") for event in (await call.read()).events]
    return kinds.count("row")


async def run_scenario(store):
    stubs = [open_stub(store, grpc.aio) for _ in range(10)]
    request = pb.WatchRequest(add_prefixes=[b"config/"])
    calls = [stubs[index % len(stubs)].Watch([request]) for index in range(READING_CALL_COUNT)]
    await asyncio.gather(*(count_rows(call, "synced") for call in calls))
    changes = asyncio.gather(*(count_rows(call, "txn") for call in calls))
    await stubs[0].Put(pb.PutRequest(key=b"config/routes", value=os.urandom(MIB)), timeout=30)
    await changes
    peaks_mib = [read_peak_mib(store)]

    for prefix in PREFIXES:
        puts = [{"put": {"key": prefix + b"%d" % it, "value": bytes(4000)}} for it in range(500)]
        await stubs[0].Commit(pb.CommitRequest(mutations=puts), timeout=30)
    paused_stub = open_stub(store, options=[("grpc.http2.bdp_probe", 0)])
    request = pb.WatchRequest(add_prefixes=PREFIXES)
    paused_calls = [paused_stub.Watch(iter([request])) for _ in range(PAUSED_CALL_COUNT)]
    await asyncio.sleep(4)
    row_count = await count_rows(stubs[0].Watch([request]), "synced", len(PREFIXES))
    for call in paused_calls:
        call.cancel()
    return [*peaks_mib, read_peak_mib(store)], row_count


with Cluster(regions=1, options=["--memory", f"{MEMORY_MIB}MiB", "--workers", "2"]) as cluster:
    scenario = run_scenario(cluster.list_nodes("store")[0])
    peaks_mib, row_count = asyncio.run(asyncio.wait_for(scenario, 200))
    finish(
        max(peaks_mib) <= MEMORY_MIB and row_count == 4000,
        f"expected: 4000 rows within {MEMORY_MIB} MiB; actual: {row_count}, {peaks_mib} MiB",
    )
