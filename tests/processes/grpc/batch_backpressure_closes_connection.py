"""While a store does not read a Batch stream of small messages, h2 closes the whole connection."""

import threading
import time

import grpc
from support import (
    commit_puts,
    encode_field,
    open_channel,
    run_with_cluster,
)

OPERATION_COUNT = 30_000


def check_cluster(addresses):
    client = open_channel(addresses[0])
    commit_puts(client, [b"k"], b"v" * 2000)
    is_sent = threading.Event()

    def generate_requests():
        """One get in each BatchRequest."""
        for operation_id in range(1, OPERATION_COUNT + 1):
            yield encode_field(
                1, encode_field(1, operation_id) + encode_field(2, encode_field(1, b"k"))
            )
        is_sent.set()

    call = client.stream_stream("/torpor.v1.Torpor/Batch")(generate_requests(), timeout=120)
    # The client starts to read its results late, so the store applies its documented backpressure.
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline and not call.done() and not is_sent.wait(0.1):
        pass
    result_count, status = 0, "OK"
    try:
        for response in call:
            result_count += response.count(b"v" * 2000)
    except grpc.RpcError as error:
        status = f"{error.code().name} {error.details()!r}"
    return status != "OK", (
        f"expected {OPERATION_COUNT} results and the status OK; actual: {result_count} results and {status}"
    )


run_with_cluster(["--memory=512MB", "--workers=1"], check_cluster)
