"""`ok-to-stop` must refuse from the moment that a remaining node of an idle cluster cannot write.

The faults are a frozen volume with a member's log/, one with a store's engine/, and a store's log/
without any space. --control leaves them out, and expects approvals.
"""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

from harness import wait_until
from support import IS_CONTROL, Cluster, finish


def move_to_ext4(node, name):
    volume, image = (cluster.directory / f"{node['name']}.{it}" for it in ("ext4", "image"))
    subprocess.run(["mkfs.ext4", "-q", image, "200M"], check=True, stdout=subprocess.DEVNULL)
    cluster.control_node("stop", node["name"]).check_returncode()
    volume.mkdir()
    subprocess.run(["mount", "-o", "loop", image, volume], check=True)
    cluster.mounts.append(volume)
    path = Path(node["data_dir"], name)
    path.symlink_to(shutil.move(path, volume))
    cluster.control_node("start", node["name"]).check_returncode()
    return volume


@contextlib.contextmanager
def freeze_volume(volume):
    if IS_CONTROL:
        yield
        return
    assert volume.is_mount(), f"{volume} is not this script's file system"
    try:
        subprocess.run(["fsfreeze", "--freeze", volume], check=True)
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume])


def list_reasons(node):
    result = cluster.run_command("node", "ok-to-stop", node["id"], "--json")
    print(node["name"], result.stdout or result.stderr, end="")
    return json.loads(result.stdout)["reasons"] if result.stdout else None


def wait_for_approval(node):
    assert wait_until(lambda: list_reasons(node) == [], 60), f"{node['name']} may never stop"


def is_listed_as_stalled(node):
    lines = cluster.run_command("node", "list", "--json").stdout.splitlines()
    return any(it["id"] == node["id"] and it.get("disk_stalled") for it in map(json.loads, lines))


with Cluster() as cluster:
    members, stores, refusals = cluster.list_nodes("placement"), cluster.list_nodes("store"), {}

    cluster.move_to_small_disk(stores[2], "log", "100M")
    wait_for_approval(stores[1])

    def is_refused_without_space():
        (cluster.mounts[0] / "TORPOR-RESERVE").unlink(missing_ok=True)
        cluster.fill_disks()
        return "its disk has no space" in str(list_reasons(stores[1]))

    refusals["no space"] = not IS_CONTROL and wait_until(is_refused_without_space, 5)
    (cluster.mounts[0] / "filler").unlink(missing_ok=True)

    volume = move_to_ext4(stores[0], "engine")
    wait_for_approval(stores[1])
    with freeze_volume(volume):
        refusals["hung engine"] = bool(list_reasons(stores[1]))

    volume = move_to_ext4(members[0], "log")
    wait_for_approval(members[1])
    with freeze_volume(volume):
        refusals["hung member"] = all(list_reasons(member) for member in members[1:])
        refusals["node list"] = wait_until(lambda: is_listed_as_stalled(members[0]), 10)
    wait_for_approval(members[1])
    finish(set(refusals.values()) != {not IS_CONTROL}, f"only {not IS_CONTROL}", refusals)
