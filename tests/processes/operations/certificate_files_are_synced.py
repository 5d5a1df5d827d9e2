"""`cert` syncs each file before its rename, and the directory after it, so a power loss leaves no empty one."""

import re
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY, finish

RENAME_PATTERN = r'rename\w*\(.*?"([^"]+)".*?"([^"]+)"'

with tempfile.TemporaryDirectory() as name:
    directory, is_synced = Path(name).resolve(), {}
    authority, client, trace_path = (directory / it for it in ("ca", "client", "trace"))
    for arguments in [
        ["ca", authority],
        ["client", client, "--ca", authority, "--role", "admin"],
        ["revoke", client, "--ca", authority],
    ]:
        strace = ["strace", "-fy", "-o", trace_path, "-e", "trace=fsync,/^rename"]
        subprocess.run([*strace, BINARY, "cert", *arguments], check=True, capture_output=True)
        trace = trace_path.read_text()
        for rename in re.finditer(RENAME_PATTERN, trace):
            source, target = map(Path, rename.groups())
            is_synced[str(target.relative_to(directory))] = (
                f"<{source}>" in trace[: rename.start()]
                and f"<{target.parent}>" in trace[rename.end() :]
            )
names = ["ca/ca.key", "ca/ca.crt", "client/ca.crt", "client/tls.key", "client/tls.crt", "ca/ca.crl"]
expected = dict.fromkeys(names, True)
finish(is_synced == expected, f"expected {expected}; actual {is_synced}")
