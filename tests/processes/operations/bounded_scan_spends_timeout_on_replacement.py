"""A bounded scan with a limit returns the page that it has read, also if two regions have no majority.

Trigger: a1 is down. c3 and then c2 fail, so two of 12 regions have no majority. The scans have a limit.
With `--control`, they have none.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from grpc_caller import create_stub
from support import IS_CONTROL, Cluster, log_message, report_result
from torpor.v1 import torpor_pb2

KEYS = [f"key{index:02d}" for index in range(12)]
LIMIT, TIMEOUT_S = 1000 if IS_CONTROL else 11, 5

with Cluster(("a1", "b1", "c1", "c2", "c3"), split_keys=KEYS[1:]) as cluster:
    cluster.run_command("settings", "--balancing", "off", "--merging", "off", check=True)
    cluster.import_rows([(key, "1") for key in KEYS])
    for key in KEYS:
        name = {KEYS[1]: "c2", KEYS[10]: "c3"}.get(key, "c1")
        cluster.run_command("move", key, "--to", cluster[name].id, check=True)
        cluster.run_command("transfer-leader", key, "--to", cluster["b1"].id, check=True)
    time.sleep(3)
    for name in ("a1", "c3"):
        cluster[name].stop_process()
    time.sleep(1)
    cluster["c2"].stop_process()
    time.sleep(8)

    def run_cli_scan(*options):
        start_time = time.monotonic()
        options = ("--max-staleness", "5m", "--zone", "b", "--limit", LIMIT, *options)
        result = cluster.run_command(
            "scan", *options, "--timeout", f"{TIMEOUT_S}s", endpoints=cluster["b1"].address
        )
        log_message(
            options[6:],
            f"{time.monotonic() - start_time:.1f} s",
            len(result.stdout.splitlines()),
            result.stderr[:160],
        )
        return result.returncode == 0

    def run_grpc_scan():
        start_time = time.monotonic()
        request = torpor_pb2.ScanRequest(limit=LIMIT, options={"max_staleness_ms": 300_000})
        try:
            row_count = len(
                create_stub(cluster["b1"].address).Scan(request, timeout=TIMEOUT_S).rows
            )
        except grpc.RpcError as error:
            row_count = error.code()
        log_message("gRPC", f"{time.monotonic() - start_time:.1f} s", row_count)
        return row_count == min(LIMIT, len(KEYS))

    with ThreadPoolExecutor() as pool:
        futures = {
            "cli": pool.submit(run_cli_scan),
            "checkpoint": pool.submit(run_cli_scan, "--checkpoint"),
            "grpc": pool.submit(run_grpc_scan),
        }
    failed = [name for name, future in futures.items() if not future.result()]
    report_result(bool(failed), "every scan succeeds", f"failed: {failed}")
