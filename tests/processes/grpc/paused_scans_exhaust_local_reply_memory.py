"""Paused initial scans keep their prefetched pages charged, so an idle store refuses other clients' reads."""

import time

import grpc
from support import (
    CHANNEL_OPTIONS,
    call_unary,
    commit_puts,
    encode_field,
    open_channel,
    open_feed,
    run_with_cluster,
)


def check_cluster(addresses):
    client = open_channel(addresses[0])
    for txn_index in range(10):
        commit_puts(client, [b"k%03d-%03d" % (txn_index, row) for row in range(100)], b"v" * 10_000)

    def count_failed_gets():
        failures = []
        for _ in range(300):
            try:
                call_unary(client, "Get", encode_field(1, b"k000-000"), timeout=3)
            except grpc.RpcError as error:
                failures.append(error.details())
        return failures

    before_count, feeds = len(count_failed_gets()), []
    for _ in range(24):
        # A fixed flow-control window only keeps the test data small.
        channel = grpc.insecure_channel(
            addresses[0], [*CHANNEL_OPTIONS, ("grpc.http2.bdp_probe", 0)]
        )
        feeds.append((channel, open_feed(channel, encode_field(1, b"k") + encode_field(7, 1))))
        time.sleep(0.15)
    time.sleep(25)  # Longer than the 10 to 20 s after which a stalled connection is closed.
    failures = count_failed_gets()
    for _, feed in feeds:
        feed.cancel()
    time.sleep(1)
    return bool(failures), (
        f"expected 0 of 300 sequential gets of a 10 KB value to fail while 24 consumers are paused; "
        f"actual: {len(failures)} ({failures[:1]}); before: {before_count}; after: {len(count_failed_gets())}"
    )


run_with_cluster(["--memory=512MB", "--workers=1"], check_cluster)
