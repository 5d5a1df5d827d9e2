"""`backup` refuses a change log that a restore would refuse: while it runs, after its stop, and in a
directory. The error of a missing segment names the `--until` that restores the rest."""

import re

from harness import finish, wait_until
from support import URL, BackupCluster, Bucket


def check_refusal(name, location=URL):
    summary, errors = cluster.try_command("backup", location)
    if summary or name.rpartition("/")[2] not in errors:
        failures.append(f"{name}: {summary or errors}")


def check_missing_objects(names):
    for name in names:
        contents = bucket.objects.pop(name)
        check_refusal(name)
        bucket.objects[name] = contents


bucket, failures = Bucket(), []
with BackupCluster() as cluster:
    cluster.connect_client().put("shipment/1", "loaded")
    cluster.run_backup("--continuous")
    assert wait_until(lambda: len(bucket.list_segments()) >= 3, 60)
    segments = bucket.list_segments()
    check_missing_objects([*bucket.list_names("chunk-"), *segments[:2]])
    # Now the manifest records these segments as checked.
    cluster.run_backup()
    check_missing_objects(segments[:2])
    cluster.run_backup("--stop")
    check_missing_objects(segments[1:3])
    cluster.run_backup()

    for name, contents in list(bucket.objects.items()):
        (cluster.directory / name).parent.mkdir(parents=True, exist_ok=True)
        if name != segments[2]:
            (cluster.directory / name).write_bytes(contents)
    copy_directory = cluster.directory / "week"
    check_refusal(segments[2], copy_directory)
    errors = cluster.try_command("restore", copy_directory, "--dry-run")[1]
    hint = re.search(r"--until (\d+)", errors)
    if (
        not hint
        or not cluster.try_command("restore", copy_directory, "--dry-run", *hint[0].split())[0]
    ):
        failures.append(errors)
finish(not failures, f"expected a refusal that names each missing file; actual {failures}")
