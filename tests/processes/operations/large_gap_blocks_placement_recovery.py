"""`recover --placement` completes after a gap that exceeds a request, and leaves small files.

A real gap of that size takes minutes, so one store's file `losses` gets one. `--control` uses short keys.
"""

import json
import zlib

from support import IS_CONTROL, Cluster, report_result

KEY_LENGTH = 40 if IS_CONTROL else 4000
MAX_FILE_BYTES = 8 << 20


def build_span(index):
    start, end = (f"{index:05d}".ljust(KEY_LENGTH, fill) for fill in "ab")
    return {"range": {"start": start, "end": end}, "from_ts": 1}


def recover_with_gap(cluster, span_count):
    """Returns the problem, if any."""
    gap = {"spans": [build_span(index) for index in range(span_count)], "to_ts": span_count}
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
        return result.stderr
    cluster.run_command("put", "key", "later", "--timeout", "60s", check=True)

    text = (cluster.directory / "b1" / "losses").read_text()
    if len(text) > MAX_FILE_BYTES:
        return f"a file of {len(text)} bytes"
    gaps = json.loads(text.partition("\n")[2])["gaps"]
    spans = next(it["spans"] for it in gaps if it["to_ts"] == span_count)
    bounds = bytes(spans[0]["range"]["start"])[:6], bytes(spans[-1]["range"]["end"])[:6]
    return None if bounds == (b"00000a", b"%05db" % (span_count - 1)) else f"a gap over {bounds}"


with Cluster() as cluster:
    cluster.run_command("put", "key", "value", check=True)
    problem = recover_with_gap(cluster, 400) or recover_with_gap(cluster, 9000)
    report_result(bool(problem), "recoveries that keep each gap in a small file", problem or "that")
