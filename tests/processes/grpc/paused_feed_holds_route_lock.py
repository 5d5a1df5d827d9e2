"""A paused Feed call holds a route load lock of its store, so other clients' requests time out."""

import time

import grpc
from support import (
    call_unary,
    commit_puts,
    encode_field,
    open_channel,
    open_feed,
    run_with_cluster,
)


def check_cluster(addresses):
    # The rows are written through store 2, so the route cache of store 1 stays empty.
    writer = open_channel(addresses[1])
    prefixes = [b"bench/%010d/" % (300 * index + 1) for index in range(38)]
    for prefix in prefixes:
        commit_puts(writer, [prefix + b"%03d" % row for row in range(100)], b"v" * 19_000)
    # Initial scan of 38 prefixes with 1.9 MB each. The consumer reads one message and pauses.
    request = b"".join(encode_field(1, prefix) for prefix in prefixes) + encode_field(7, 1)
    feed = open_feed(open_channel(addresses[0]), request)
    next(feed)
    time.sleep(3)

    client = open_channel(addresses[0])

    def try_request(method, request):
        try:
            call_unary(client, method, request, timeout=5)
            return "ok"
        except grpc.RpcError as error:
            return error.details()

    key = encode_field(1, b"bench/0000011990/unrelated")
    requests = [("Get", key), ("Put", key + encode_field(2, b"v")), ("Get", key)]
    during = [try_request(*request) for request in requests]
    feed.cancel()
    after = [try_request(*request) for request in requests]
    return during != ["ok"] * 3, (
        f"expected Get, Put, Get of another client to succeed while a consumer is paused; "
        f"actual: {during}; after the consumer has closed its call: {after}"
    )


run_with_cluster(["--regions=12000", "--memory=512MB", "--workers=1"], check_cluster)
