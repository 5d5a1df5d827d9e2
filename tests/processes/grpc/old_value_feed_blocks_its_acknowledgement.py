"""A Feed call with old values takes its connection's whole memory share, so the consumer's other calls fail."""

import time

import grpc
from support import (
    call_unary,
    commit_puts,
    encode_field,
    get_timestamp,
    open_channel,
    open_feed,
    run_with_cluster,
)


def check_cluster(addresses):
    writer, keys = open_channel(addresses[1]), [b"charge/%04d" % index for index in range(1000)]
    commit_puts(writer, keys, b"a" * 6000)
    call_unary(
        writer, "CreateFeed", encode_field(1, b"billing") + encode_field(11, get_timestamp(writer))
    )
    for _ in range(8):
        commit_puts(writer, keys, b"b" * 6000)  # 6 MB, within the limit of 8 MiB.
    until_ts = get_timestamp(writer)

    # The consumer reads up to a checkpoint, processes for 0.5 s, and acknowledges it.
    consumer, actual, acknowledged_count = open_channel(addresses[0]), "ok", 0
    request = encode_field(10, b"billing") + encode_field(8, 1) + encode_field(5, until_ts)
    request += encode_field(16, get_timestamp(consumer))
    feed = open_feed(consumer, request, timeout=120)
    for message in feed:
        if (start := message.rfind(b"cp1-")) < 0:
            continue
        time.sleep(0.5)
        checkpoint, start_time = message[start : start + message[start - 1]], time.monotonic()
        while time.monotonic() - start_time < 25:
            try:
                call_unary(
                    consumer,
                    "AcknowledgeFeed",
                    encode_field(1, b"billing") + encode_field(2, checkpoint),
                )
                actual = "ok"
                break
            except grpc.RpcError as error:
                actual = f"refused for 25 s with {error.details()!r}"
                time.sleep(0.25)
        if actual != "ok":
            break
        acknowledged_count += 1
    feed.cancel()
    return actual != "ok", (
        f"expected every AcknowledgeFeed on the consumer's connection to succeed on an idle "
        f"cluster; actual after {acknowledged_count} acknowledgements: {actual}"
    )


run_with_cluster(["--memory=2GiB", "--workers=1"], check_cluster)
