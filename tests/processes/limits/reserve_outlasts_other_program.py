"""Another program keeps taking the last byte of idle stores for 10 s. Deletes must then free the disks.

One store is on ext4 with blocks for root, and one has log/ and engine/ on one separate volume.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import wait_until
from support import Cluster, finish

with Cluster() as cluster:
    first, second, third = cluster.list_nodes("store")
    cluster.move_to_small_disk(first, ".", "200M")
    volumes, image = (
        [cluster.directory / name for name in ("ext4", "shared")],
        cluster.directory / "image",
    )
    subprocess.run(["mkfs.ext4", "-q", "-b4096", "-m10", image, "200M"], check=True)
    for node, volume, source, names in (
        (second, volumes[0], ["-o", "loop", image], ["engine"]),
        (third, volumes[1], ["-t", "tmpfs", "-o", "size=200M", "tmpfs"], ["log", "engine"]),
    ):
        cluster.control_node("stop", node["name"])
        volume.mkdir()
        subprocess.run(["mount", *source, volume], check=True)
        cluster.mounts.append(volume)
        for path in (Path(node["data_dir"], name) for name in names):
            path.symlink_to(shutil.move(path, volume))
        cluster.control_node("start", node["name"]).check_returncode()
    cluster.write_large_rows(40)

    def are_logs_truncated():
        paths = [Path(node["data_dir"], "log") for node in (first, second, third)]
        sizes = subprocess.run(["du", "-sDk", "--exclude=*RESERVE", *paths], capture_output=True)
        return all(int(line.split()[0]) < 1100 for line in sizes.stdout.splitlines())

    assert wait_until(are_logs_truncated, 60), "the stores are not idle"
    has_log_reserve = os.path.exists(volumes[1] / "log" / "TORPOR-RESERVE")
    deadline = time.time() + 10
    while time.time() < deadline:
        cluster.fill_disks()
        time.sleep(0.05)
    actual = (has_log_reserve, cluster.delete_large_rows(90), cluster.list_stopped_nodes())
    print(*cluster.list_log_lines("disk", "space")[-10:], sep="\n")
    finish(actual != (True, True, []), "a reserve for the log, freed disks and no exit", actual)
