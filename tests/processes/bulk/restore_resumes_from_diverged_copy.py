"""A restore that resumes from another copy of a backup skips rows, and exits with 0.

An interrupted backup is copied, and both directories are completed. Each is valid and has the same ID and
timestamp, but their chunks have other boundaries. The first becomes unreadable during a restore, so the
operator repeats the restore from the second. --control copies the directory only once it is complete.
"""

import os
import shutil
import subprocess
import sys

from harness import BINARY, Cluster, finish, format_key

OPTIONS = ("--memory", "256MB", "--workers", "1")
REGION_COUNT, ROWS_PER_REGION = 8, 4000
keys = [format_key(region, row) for region in range(REGION_COUNT) for row in range(ROWS_PER_REGION)]


def replace_with_pipe(path):
    path.unlink()
    os.mkfifo(path)


with (
    Cluster(3, REGION_COUNT, OPTIONS) as source,
    Cluster(3, 1, (*OPTIONS, "--base-port", "8400")) as target,
):
    original, copy = source.directory / "original", source.directory / "copy"
    source.run_command(
        "import", "-", stdin="key,value\n" + "".join(f"{key},{'v' * 1000}\n" for key in keys)
    )
    backup = subprocess.Popen([BINARY, "backup", original], env=source.env)
    while not (original / "manifest.json").exists():
        pass
    backup.terminate()
    backup.wait()
    shutil.copytree(original, copy)
    assert source.run_command("backup", original)[0]["resumed"]
    if "--control" in sys.argv:
        shutil.copytree(original, copy, dirs_exist_ok=True)
    # Chunks follow the region boundaries, which also change by themselves.
    source.run_command("merge", format_key(1, 0))
    source.run_command("backup", copy)
    backup_ts = source.run_command("restore", original, "--dry-run")[0]["ts"]

    # A named pipe gives the verification the last chunk. A second pipe blocks the later read of it.
    chunk_path = max(original.glob("chunk-*"))
    chunk_contents = chunk_path.read_bytes()
    replace_with_pipe(chunk_path)
    restore = subprocess.Popen([BINARY, "restore", original], env=target.env)
    with chunk_path.open("wb") as pipe:
        replace_with_pipe(chunk_path)
        pipe.write(chunk_contents)
    with chunk_path.open("wb"):
        while not target.run_command("scan", "--prefix", keys[0]):
            pass
        chunk_path.unlink()
    assert restore.wait() == 1
    summary = target.run_command("restore", copy, "--until", backup_ts, check=False)
    row_count = len(target.run_command("export"))
finish(
    summary is None or row_count == len(keys),
    f"expected a refusal or {len(keys)} rows; actual {row_count} rows after the summary {summary}",
)
