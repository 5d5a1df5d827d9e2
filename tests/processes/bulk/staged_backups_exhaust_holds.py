"""A job that downloads its backup directory, adds an increment and uploads it fails from its 64th run on.

No fault. --control backs up in place.
"""

import shutil
import subprocess
import sys

from harness import BINARY, Cluster, finish

RUN_COUNT = 68
with Cluster(3, 2, ("--memory", "128MB", "--workers", "1")) as cluster:
    archive, errors = cluster.directory / "archive", []
    archive.mkdir()
    for index in range(1, RUN_COUNT + 1):
        cluster.run_command("put", f"key/{index}", "1")
        directory = (
            archive
            if "--control" in sys.argv
            else shutil.copytree(archive, cluster.directory / f"job-{index}")
        )
        result = subprocess.run(
            [BINARY, "backup", directory, "--keep-history", "7days"],
            env=cluster.env,
            capture_output=True,
            text=True,
        )
        if result.returncode:
            errors.append((index, result.stderr.strip()))
        if directory != archive:
            shutil.copytree(directory, archive, dirs_exist_ok=True)
            shutil.rmtree(directory)
    hold_count = str(cluster.run_command("feed", "list")).count("torpor-hold-")
print(errors[:1])
finish(
    not errors,
    f"expected {RUN_COUNT} successful backups; actual {len(errors)} failed, and {hold_count} holds exist",
)
