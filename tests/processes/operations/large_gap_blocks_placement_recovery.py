"""`recover --placement` completes although an earlier gap has more boundaries than fit into a request.

A real gap of that size takes minutes, so one store's file `losses` gets one. `--control` uses short keys.
"""

import json
import zlib

from support import IS_CONTROL, Cluster, report_result

SPAN_COUNT, KEY_LENGTH = 9000, 40 if IS_CONTROL else 4000


def build_span(index):
    start, end = (f"{index:05d}".ljust(KEY_LENGTH, fill) for fill in "ab")
    return {"range": {"start": start, "end": end}, "from_ts": 1}


with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    gap = {"spans": [build_span(index) for index in range(SPAN_COUNT)], "to_ts": 2}
    content = json.dumps({"gaps": [gap], "pending_from_ts": None}).encode()
    header = f"torpor 1 {zlib.crc32(content):08x}\n".encode()
    (cluster.directory / "a1" / "losses").write_bytes(header + content)

    members = [cluster[name] for name in ("pa", "pb", "pc")]
    for member in members:
        member.delete_data()
    for member in members:
        member.start_process()
    addresses = ",".join(member.address for member in members)
    result = cluster.run_logged_command(
        "recover", "--placement", addresses, "--yes", "--timeout", "30s"
    )
    if result.returncode:
        report_result(True, "a recovery", result.stderr)
    cluster.run_command("put", "key", "later", "--timeout", "60s", check=True)

    record = json.loads((cluster.directory / "b1" / "losses").read_text().partition("\n")[2])
    ranges = [span["range"] for span in record["gaps"][0]["spans"]]
    bounds = bytes(ranges[0]["start"])[:6], bytes(ranges[-1]["end"])[:6]
    expected_bounds = b"00000a", b"08999b"
    report_result(bounds != expected_bounds, f"a gap over {expected_bounds}", f"one over {bounds}")
