"""A start that is refused for another cluster's endpoints still raises a 0.1.0 directory's format.

--control makes the start fail for a wrong zone instead.
"""

import os
import subprocess

from operations.support import BINARY, IS_CONTROL, Cluster, log_message, report_result, run_tool

with Cluster() as cluster:
    fixture_path = f"{os.environ['TORPOR_SOURCE']}/crates/torpor/tests/fixtures/torpor-0.1.0.tar.gz"
    run_tool("tar", "-xzf", fixture_path, "-C", cluster.directory, "./store-a")
    identity_path = cluster.directory / "store-a/identity"
    expected = identity_path.read_text()
    command = [
        BINARY,
        "store",
        "--data-dir",
        identity_path.parent,
        "--zone",
        "b" if IS_CONTROL else "a",
        "--listen",
        "127.0.0.1:7400",
        "--endpoints",
        cluster.format_endpoints(),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=20)
    log_message(result.stderr.strip())
    assert result.returncode != 0 and ("zone" if IS_CONTROL else "another cluster") in result.stderr
    actual = identity_path.read_text()
report_result(actual != expected, f"an unchanged identity file, {expected[:8]!r}", repr(actual[:8]))
