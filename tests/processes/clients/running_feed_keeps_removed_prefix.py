"""A running feed must end with permission_denied once its renewed certificate lacks its prefix."""

import subprocess
import sys
import time

from harness import BINARY, Cluster, finish, wait_until

is_control = "--control" in sys.argv
with Cluster(regions=1, options=("--tls", "--memory", "128MB")) as cluster:
    cluster.env["TORPOR_TLS_DIR"] = str(cluster.data_dir / "tls/admin")
    tls_directory, output_path = cluster.directory / "client", cluster.directory / "feed.out"

    def issue_certificate(*prefixes):
        command = [
            BINARY,
            "cert",
            "client",
            tls_directory,
            "--ca",
            cluster.data_dir / "tls/ca",
            "--role",
            "read-only",
        ]
        subprocess.run([*command, *(f"--prefix={prefix}" for prefix in prefixes)], check=True)

    issue_certificate("k")
    with open(output_path, "w") as output:
        feed = subprocess.Popen(
            [BINARY, "feed", "--prefix", "k", "--tls-dir", tls_directory],
            env=cluster.env,
            stdout=output,
            stderr=output,
        )
    try:
        assert wait_until(lambda: "resolved" in output_path.read_text(), 30)
        issue_certificate(*(["k", "z"] if is_control else ["z"]))
        time.sleep(4)
        cluster.run_command("put", "k1", "after-renewal")
        wait_until(
            lambda: feed.poll() is not None or "after-renewal" in output_path.read_text(), 20
        )
        text = output_path.read_text()
        actual = (
            "delivered"
            if "after-renewal" in text
            else "permission_denied"
            if "permission_denied" in text
            else f"no change and no error for 24 s, exit status {feed.poll()}"
        )
    finally:
        feed.kill()
    expected = "delivered" if is_control else "permission_denied"
    print(text.count("resolved"), "resolved lines;", text[-200:])
    finish(actual == expected, f"expected {expected}, actual {actual}")
