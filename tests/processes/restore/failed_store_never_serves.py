"""A damaged or unreadable backup and a full disk each fail the command with their cause, and no such store serves.

Once the cause is removed, the stores continue by themselves.
"""

import os
import subprocess
import sys

from harness import finish, wait_until
from support import URL, BackupCluster, BlankNodes, Bucket, hash_export, import_rows

if not os.environ.get("TEST_IN_MOUNT_NAMESPACE"):
    os.environ["TEST_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])

bucket = Bucket()
with BackupCluster() as source:
    import_rows(source, 60_000, 3)
    source.run_backup()
    expected_export = hash_export(source)
chunk_name = bucket.list_names("chunk-")[0]
contents = bucket.objects.pop(chunk_name)


def check_failure(target, failed_indexes, *fragments):
    summary, errors = target.try_command("init", "--restore", URL, "--timeout", "20s")
    assert not summary and all(it in errors for it in fragments), (fragments, errors)
    for index in failed_indexes:
        assert not target.read_readiness(index)[0], f"store {index} serves despite {fragments}"


with BlankNodes() as target:
    disk = target.directory / "node-3"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12m", "tmpfs", disk], check=True)
    try:
        target.start_process(4)
        target.start_process(5, AWS_ACCESS_KEY_ID="")
        target.start_process(3, "--disk-capacity", "8MB")
        check_failure(target, [], "damaged", chunk_name, "missing")
        assert "no cluster" in target.read_readiness(0)[1], "a refused restore has changed a member"

        bucket.objects[chunk_name] = contents[:-1] + bytes([contents[-1] ^ 1])
        check_failure(target, [3, 4, 5], "cannot load the backup")
        target.kill_process(3)
        target.kill_process(4)
        check_failure(target, [5], "needs credentials")
        target.kill_process(5)
        target.start_process(4)
        target.start_process(5)
        check_failure(target, [4, 5], "damaged", chunk_name, "checksum")
        assert not target.run_command("scan", "--limit", 1, "--timeout", "1s", check=False)

        bucket.intercept = lambda it: (503, {}, b"") if it.name == chunk_name else None
        check_failure(target, [4, 5], chunk_name, "503")
        bucket.objects[chunk_name], bucket.intercept = contents, lambda _: None
        assert wait_until(lambda: target.read_readiness(4)[0] and target.read_readiness(5)[0], 60)

        target.start_process(3, "--disk-capacity", "8MB")
        check_failure(target, [3], "disk", "add space")
        target.kill_process(3)
        target.start_process(3)
        check_failure(target, [3], "disk", "add space")
        subprocess.run(["mount", "-o", "remount,size=1g", disk], check=True)
        summary = target.run_restore(URL)
        target.check_replicas(expected_export)
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
finish(summary["resumed"], f"expected: a resumed restore; actual: {summary}")
