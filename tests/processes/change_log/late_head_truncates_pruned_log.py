"""A pruned change log keeps its end after a late writer has moved the head back.

The head ends once at a pruned segment, and once between two segments above the snapshot.
"""

import hashlib
import re

from harness import finish, wait_until
from support import URL, BackupCluster, Bucket, Handler

CHECKSUM_BYTES = 32
bucket = Bucket()
Handler.do_POST = Handler.handle_request


def delete_objects(request):
    if request.command != "POST":
        return None
    names = re.findall("<Key>(.*?)</Key>", request.body.decode())
    for name in names:
        bucket.objects.pop(name, None)
    entries = "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in names)
    return 200, {}, f"<DeleteResult>{entries}</DeleteResult>".encode()


def wait_for_segments(count):
    expected_count = len(bucket.list_segments()) + count
    assert wait_until(lambda: len(bucket.list_segments()) >= expected_count, 120)


def encode_head(head, end_ts):
    contents = re.sub(rb'(?<="timestamp":)("?)\d+', rb"\g<1>%d" % end_ts, head[CHECKSUM_BYTES:])
    return hashlib.sha256(contents).digest() + contents


with BackupCluster() as cluster:
    client = cluster.connect_client()
    client.put("a", "1")
    cluster.run_backup("--continuous")
    [head_name] = bucket.list_names("/0/head")
    old_head = bucket.objects[head_name]
    wait_for_segments(3)
    cluster.run_backup("--continuous", "--snapshot")
    wait_for_segments(2)
    bucket.intercept = delete_objects
    first_name = bucket.list_segments()[1]
    cluster.run_command("backup", "prune", URL, "--keep", "0s")
    assert first_name not in bucket.objects
    unaligned_head = encode_head(old_head, int(bucket.list_segments()[-1].rpartition("/")[2]) + 1)
    wait_for_segments(2)
    commit_ts = client.put("a", "2")
    assert wait_until(lambda: cluster.read_restorable_ts() >= commit_ts, 120)
    end_timestamps = []
    for head in (old_head, unaligned_head):
        bucket.intercept = lambda request, head=head: (
            (200, {"etag": '"1"', "last-modified": "Fri, 01 Jan 2027 00:00:00 GMT"}, head)
            if (request.command, request.name) == ("GET", head_name)
            else None
        )
        end_timestamps.append(cluster.read_restorable_ts())
finish(
    min(end_timestamps) >= commit_ts,
    f"expected: ends of at least {commit_ts}; actual: {end_timestamps}",
)
