"""A paused Feed call holds its store's catch-up turn, so every feed that is over 1 s behind stalls."""

import time

import grpc
from support import (
    CHANNEL_OPTIONS,
    commit_puts,
    encode_field,
    get_timestamp,
    open_channel,
    open_feed,
    run_with_cluster,
)


def check_cluster(addresses):
    client = open_channel(addresses[0])
    for txn_index in range(80):
        commit_puts(client, [b"k%03d-%03d" % (txn_index, row) for row in range(100)], b"v" * 2000)
    start_ts = get_timestamp(client)
    commit_puts(client, [b"probe"], b"v")
    end_ts = get_timestamp(client)
    time.sleep(1.5)

    def read_probe_feed(timeout):
        """Replays the one write of the key `probe` on another connection, and reads promptly."""
        request = encode_field(1, b"probe") + encode_field(3, start_ts) + encode_field(5, end_ts)
        start_time, message_count = time.monotonic(), 0
        try:
            for _ in open_feed(client, request, timeout):
                message_count += 1
            return True, f"complete after {time.monotonic() - start_time:.2f} s"
        except grpc.RpcError as error:
            return False, f"{error.code().name} after {timeout} s with {message_count} messages"

    # A slow consumer of an initial scan. It pauses after each message.
    # A fixed flow-control window only makes the position of the pause repeatable.
    slow_channel = grpc.insecure_channel(
        addresses[0], [*CHANNEL_OPTIONS, ("grpc.http2.bdp_probe", 0)]
    )
    slow_feed = open_feed(slow_channel, encode_field(1, b"k") + encode_field(7, 1))
    time.sleep(1.5)
    for _ in range(45):
        next(slow_feed)
        time.sleep(0.1)
        if not read_probe_feed(2)[0]:
            break
    is_complete, during = read_probe_feed(20)
    slow_feed.cancel()
    return not is_complete, (
        f"expected a prompt consumer to replay one write while another consumer is paused; "
        f"actual: {during}; after the paused call is closed: "
        f"{read_probe_feed(20)[1]}"
    )


# With 256 MB a store has one client thread, and so one turn, on any machine.
run_with_cluster(["--memory=256MB", "--workers=1"], check_cluster)
