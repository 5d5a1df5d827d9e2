"""Promise: an overload causes no stale read and no lost update, also of a key that is hot for both.

Trigger: 360 clients send 60,000 operations a second of a very skewed Remora mix to three stores for
10 s, so that concurrent gets of one key can share a request. The benchmark checks every answer.
"""

from harness import finish
from overload_cluster import Load, run_cluster

WORKLOAD = """
transactions = { range_skew = 1.1, row_skew = 1.1, mix = { put = 90, read_modify_write = 5, transfer = 5 } }
reads = { skew = 1.6 }
"""

with (
    run_cluster() as cluster,
    Load(cluster, WORKLOAD, "--rate", 60_000, "--duration", "10s") as load,
):
    report = load.read_report()
if report is None:
    finish(False, f"expected: a report; actual: {load.process.progress[-2:]}")
finish(
    report["violations"] == 0 and not report["incomplete_checks"],
    f"expected: no violation, and complete checks; actual: {report['violations']} violations and"
    f" {len(report['incomplete_checks'])} incomplete checks in {report['reads']} reads and"
    f" {report['transactions']} transactions, with p50 {report['read_p50_ms']:.0f} and"
    f" {report['txn_p50_ms']:.0f} ms; errors {report['errors_by_code']}",
)
