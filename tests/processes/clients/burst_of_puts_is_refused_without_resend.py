"""Concurrent puts to an idle cluster raise `OverloadedError` within milliseconds of a 10 s timeout.

Promise: both clients resend until their timeout (docs/api.md#retries), and `OverloadedError` means that
"a store's queue was full until the timeout". Only `ContendedError` is documented as raised without a
resend (clients/python/README.md#failover-and-errors).
Trigger: `asyncio.gather` of 100 puts of 1 MiB, which the cluster commits in about a second. `--control`
runs 16 at a time.
"""

import asyncio
import sys
import time

import harness
import torpor

PUT_COUNT, VALUE, TIMEOUT_S = 100, bytes(1 << 20), 10
CONCURRENCY = 16 if "--control" in sys.argv else PUT_COUNT


async def list_early_errors(endpoints):
    client, errors = torpor.aio.Client(endpoints, timeout=TIMEOUT_S), []
    semaphore = asyncio.Semaphore(CONCURRENCY)
    await client.put("document/first", "")

    async def put_document(index):
        async with semaphore:
            start_time = time.monotonic()
            try:
                await client.put(f"document/{index}", VALUE)
            except torpor.OverloadedError as error:
                if (duration_s := time.monotonic() - start_time) < TIMEOUT_S / 20:
                    errors.append(f"after {duration_s * 1000:.0f} ms: {error}")

    await asyncio.gather(*map(put_document, range(PUT_COUNT)))
    return errors


with harness.Cluster(regions=1) as cluster:
    errors = asyncio.run(list_early_errors(cluster.env["TORPOR_ENDPOINTS"]))
    harness.finish(
        not errors,
        f"expected: no put fails within {TIMEOUT_S / 20} s; actual: {len(errors)} of {PUT_COUNT} "
        f"{errors[-1:]}",
    )
