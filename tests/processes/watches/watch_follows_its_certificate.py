"""A running watch takes the rights of a renewed certificate, and ends when that expires."""

import torpor
from harness import Cluster, finish, wait_until
from support import WatchReader, issue_certificate

with Cluster(regions=1, options=["--tls"]) as cluster:
    cluster.env["TORPOR_TLS_DIR"] = str(cluster.data_dir / "tls/admin")
    directory = issue_certificate(cluster, "--prefix", "old/")
    client = torpor.Client(cluster.env["TORPOR_ENDPOINTS"], tls_dir=directory)
    view = WatchReader(client, ["old/"])
    assert view.wait_for_kind("old/", "synced"), "the watch has not started"
    issue_certificate(cluster, "--prefix", "new/", "--lifetime", "20s")
    has_lost_old_rights = view.wait_for_kind("old/", "failed", 20)
    view.watch.add_prefix("new/")
    has_new_rights = view.wait_for_kind("new/", "synced", 20)
    wait_until(lambda: view.error, 60)
    actual = (has_lost_old_rights, has_new_rights, type(view.error).__name__)
    expected = (True, True, "PermissionDeniedError")
    finish(actual == expected, f"expected: {expected}; actual: {actual}")
