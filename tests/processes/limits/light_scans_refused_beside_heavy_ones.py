"""A client's scans all succeed while another overloads the store with scans that pass many later rows."""

import threading
import time
from collections import Counter

import grpc
from support import Cluster, build_put, finish, get_error_code
from torpor.v1 import torpor_pb2 as pb

BATCH_COUNT, HEAVY_CALL_COUNT, DURATION_S = 10, 500, 6
REFUSAL_COUNTER = 'torpor_request_failures_total{code="overloaded"}'


def write_rows(prefix, row_count):
    puts = [build_put(b"%s%05d" % (prefix, index), b"v") for index in range(row_count)]
    return stub.Commit(pb.CommitRequest(mutations=puts), timeout=60).commit_ts


def send_heavy_scans(request):
    permits = threading.Semaphore(HEAVY_CALL_COUNT)

    def finish_scan(call):
        heavy_codes[call.code().name] += 1
        permits.release()

    while time.time() < end_time and permits.acquire():
        stub.Scan.future(request, timeout=10).add_done_callback(finish_scan)


def run_light_scan():
    try:
        light_stub.Scan(pb.ScanRequest(prefix=b"light/"), timeout=30)
        return "ok"
    except grpc.RpcError as error:
        return get_error_code(error)


with Cluster(memory="1GB") as cluster:
    stub = cluster.create_stub()
    light_stub = cluster.create_stub()
    options = pb.ReadOptions(at_ts=write_rows(b"light/", 20))
    for batch_index in range(BATCH_COUNT):
        write_rows(b"later/%02d" % batch_index, 10_000)
    earlier_refusal_count = cluster.sum_store_counter(REFUSAL_COUNTER)
    heavy_codes, light_codes, end_time = Counter(), Counter(), time.time() + DURATION_S
    request = pb.ScanRequest(prefix=b"later/", limit=1, options=options)
    threading.Thread(target=send_heavy_scans, args=(request,), daemon=True).start()
    while time.time() < end_time:
        light_codes[run_light_scan()] += 1
        time.sleep(0.05)
    # A refused scan waits for credit at its gateway, so the heavy client itself need not see an error.
    refusal_count = cluster.sum_store_counter(REFUSAL_COUNTER) - earlier_refusal_count
    finish(
        set(light_codes) != {"ok"} or not refusal_count,
        "stores that refuse scans, and no error for the light client",
        f"{refusal_count} refusals, light {dict(light_codes)}, heavy {dict(heavy_codes)}",
    )
