"""Feed calls that pause within large transactions of several regions continue once they are read.

A call that waited to read a released transaction again kept a permit that this read needed.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from support import Cluster, build_put, finish, get_error_code, pb

CALL_COUNT, REGION_COUNT, KEY_COUNT = 40, 4, 1000


def count_changes(call):
    try:
        return sum(len(event.txn.changes) for response in call for event in response.events)
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster() as cluster, ThreadPoolExecutor(CALL_COUNT) as pool:
    stub = cluster.create_stub(options=[("grpc.http2.bdp_probe", 0)])
    for index in range(1, REGION_COUNT):
        cluster.run_command("split", index).check_returncode()
    commit_timestamps = []
    for region_index in range(REGION_COUNT):
        keys = ((b"%d/%d" % (region_index, index)).ljust(4000) for index in range(KEY_COUNT))
        request = pb.CommitRequest(mutations=[build_put(key, b"") for key in keys])
        commit_timestamps.append(stub.Commit(request, timeout=30).commit_ts)
    time.sleep(3.5)
    request = pb.FeedRequest(from_ts=commit_timestamps[0] - 1, until_ts=commit_timestamps[-1])
    calls = [stub.Feed(request, timeout=120) for _ in range(CALL_COUNT)]
    time.sleep(4)
    expected, actual = {REGION_COUNT * KEY_COUNT}, set(pool.map(count_changes, calls))
    finish(actual != expected, f"{expected} changes in each call", actual)
