"""A store whose `engine` volume hangs stays healthy, keeps its leaderships and refuses their writes.
Its neighbors refuse large writes, also in regions that have no replica on it.

One store has `engine/` on its own loop-mounted ext4 volume, which this script freezes. The other stores are healthy.
--control freezes a volume that holds the store's whole data directory instead.
"""

import fcntl
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

if not os.environ.get("IN_MOUNT_NAMESPACE"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        {**os.environ, "IN_MOUNT_NAMESPACE": "1"},
    )

from harness import Cluster, finish, format_key

FIFREEZE, FITHAW, PROBE_DURATION_S = 0xC0045877, 0xC0045878, 40


def move_to_own_volume(path, image):
    subprocess.run(["mkfs.ext4", "-q", image, "256M"], check=True, stdout=subprocess.DEVNULL)
    original = path.rename(path.with_name("original"))
    path.mkdir()
    subprocess.run(["mount", "-o", "loop", image, path], check=True)
    shutil.copytree(original, path, dirs_exist_ok=True)
    shutil.rmtree(original)


def put_value(cluster, key, value_bytes):
    """Returns whether the put is acknowledged within 3 s."""
    value = os.urandom(value_bytes // 2).hex()
    return bool(
        cluster.run_command(
            "put", key, "--value-file", "-", "--timeout", "3s", stdin=value, check=False
        )
    )


with Cluster(stores=4, regions=8, options=("--memory", "128MB", "--workers", "2")) as cluster:
    cluster.run_command("settings", "--balancing", "off")
    stores = cluster.list_nodes("store")
    victim, spare = [it for it in stores if sum(peer["zone"] == it["zone"] for peer in stores) == 2]
    other = next(it for it in stores if it["zone"] != victim["zone"])
    volume = Path(victim["data_dir"], *([] if "--control" in sys.argv else ["engine"]))
    cluster.control_node("stop", victim)
    move_to_own_volume(volume, cluster.directory / "volume.img")
    cluster.start_node(victim)
    time.sleep(8)
    victim_key, other_key = format_key(1, "key"), format_key(2, "key")
    cluster.run_command("move", victim_key, "--to", victim["id"])
    cluster.run_command("move", other_key, "--to", spare["id"])
    cluster.run_command("transfer-leader", victim_key, "--to", victim["id"])
    cluster.run_command("transfer-leader", other_key, "--to", other["id"])
    assert os.path.ismount(volume), f"{volume} is not this script's file system"
    descriptor = os.open(volume, os.O_RDONLY)
    fcntl.ioctl(descriptor, FIFREEZE, 0)
    try:
        for number in range(200):  # 10 MB fill the write buffer twice.
            if not put_value(cluster, f"{victim_key}{number}", 50_000):
                break
        results, deadline = (
            {
                "small put, led by the store": [],
                "small put, region not on the store": [],
                "500 kB put, region not on the store": [],
            },
            time.time() + PROBE_DURATION_S,
        )
        while time.time() < deadline:
            for outcomes, key, value_bytes in zip(
                results.values(),
                (victim_key, other_key, other_key),
                (10, 10, 500_000),
                strict=False,
            ):
                outcomes.append(put_value(cluster, key, value_bytes))
            time.sleep(1)
        status, leader = (
            cluster.run_command("status")[0],
            cluster.run_command("region", victim_key)[0]["leader"],
        )
    finally:
        fcntl.ioctl(descriptor, FITHAW, 0)
        os.close(descriptor)
        cluster.control_node("kill", victim)
        subprocess.run(["umount", volume])
    print(
        {
            name: f"{sum(outcomes)} of {len(outcomes)} acknowledged"
            for name, outcomes in results.items()
        }
    )
    print(
        f"health {status['health']}, problems {status['problems']}, leader {leader}, store with the hung volume {victim['id']}"
    )
    outcomes = results["small put, led by the store"]
    finish(
        all(it[-1] for it in results.values()),
        f"expected writes to resume within 3 s of a hung disk, actual {sum(outcomes)} of {len(outcomes)} "
        f"small puts to its region acknowledged in {PROBE_DURATION_S} s, with health {status['health']}",
    )
