"""Client certificates against a cluster with TLS."""

import contextlib
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torpor
from local_cluster import TIMEOUT_S, LocalCluster, run_torpor


@pytest.fixture(scope="module")
def tls_cluster():
    with tempfile.TemporaryDirectory() as name, LocalCluster(Path(name), "--tls") as cluster:
        yield cluster


def test_role_and_prefix_of_the_certificate_apply(tls_cluster, tmp_path):
    options = ["--ca", tls_cluster.directory / "tls/ca", "--role=read-only", "--prefix=public/"]
    run_torpor("cert", "client", tmp_path / "reader", *options)
    with (
        tls_cluster.create_client(tls_cluster.directory / "tls/admin") as admin,
        tls_cluster.create_client(tmp_path / "reader") as reader,
        reader.subscribe(["public/"]) as feed,
    ):
        commit_ts = admin.put("public/key", "value")
        assert reader.get("public/key") == b"value"
        assert list(reader.scan("public/", start="public/key", end="public/key")) == []
        assert next(txn for batch in feed for txn in batch.transactions).commit_ts == commit_ts
        with pytest.raises(torpor.PermissionDeniedError):
            reader.get("private/key")
        with pytest.raises(torpor.PermissionDeniedError):
            reader.put("public/key", "other")


def test_consumer_needs_the_right_to_its_feed_and_no_write_access(tls_cluster, tmp_path):
    options = ["--role=read-only", "--prefix=charge/", "--feed=billing", "--feed=wider"]
    run_torpor(
        "cert", "client", tmp_path / "app", "--ca", tls_cluster.directory / "tls/ca", *options
    )
    with (
        tls_cluster.create_client(tls_cluster.directory / "tls/admin") as admin,
        tls_cluster.create_client(tmp_path / "app") as consumer,
    ):
        for name, prefix in [("billing", "charge/"), ("audit", "charge/"), ("wider", "c")]:
            admin.create_feed(name, [prefix])
        commit_ts = admin.put("charge/1", "5")
        with consumer.consume_feed("billing") as feed:
            assert next(txn for batch in feed for txn in batch.transactions).commit_ts == commit_ts
            feed.acknowledge()
        for name in ["audit", "wider"]:
            with pytest.raises(torpor.PermissionDeniedError):
                next(consumer.consume_feed(name))


def test_foreign_certificate_fails_until_it_is_replaced(tls_cluster, tmp_path):
    tls_directory = tmp_path / "client"
    run_torpor("cert", "ca", tmp_path / "ca")
    run_torpor("cert", "client", tls_directory, "--ca", tmp_path / "ca", "--role=admin")
    with tls_cluster.create_client(timeout=1) as client, pytest.raises(torpor.UnavailableError):
        client.get("absent")
    client = tls_cluster.create_client(tls_directory, timeout=1)
    with client, pytest.raises(torpor.PermissionDeniedError):
        # On a loaded machine the timeout can precede the end of every handshake.
        for _ in range(int(TIMEOUT_S)):
            with contextlib.suppress(torpor.UnavailableError):
                client.get("absent")
                break
    with tls_cluster.create_client(tls_directory) as client, ThreadPoolExecutor() as pool:
        read = pool.submit(client.get, "absent")
        time.sleep(0.2)
        assert not read.done()
        shutil.copytree(tls_cluster.directory / "tls/admin", tls_directory, dirs_exist_ok=True)
        assert read.result() is None


def test_renewed_rights_apply_and_invalid_files_are_ignored(tls_cluster, tmp_path):
    options = ["--ca", tls_cluster.directory / "tls/ca", "--role=read-write", "--prefix=a/"]
    run_torpor("cert", "client", tmp_path / "app", *options)
    with tls_cluster.create_client(tmp_path / "app") as client:
        for key in (b"", (tls_cluster.directory / "tls/admin/tls.key").read_bytes()):
            (tmp_path / "app/tls.key").write_bytes(key)
            with pytest.raises(ValueError, match="invalid or mismatched"):
                tls_cluster.create_client(tmp_path / "app")
            with pytest.raises(torpor.PermissionDeniedError):
                client.put("b/1", "")
            client.put("a/1", "")
        run_torpor("cert", "client", tmp_path / "app", *options, "--prefix=b/")
        deadline = time.monotonic() + TIMEOUT_S
        while client.get("a/1") is not None:
            assert time.monotonic() < deadline
            with contextlib.suppress(torpor.PermissionDeniedError):
                client.commit({"a/1": None, "b/1": ""})


def test_close_ends_a_feed_on_replaced_credentials(tls_cluster, tmp_path):
    options = ["--ca", tls_cluster.directory / "tls/ca", "--role=read-only"]
    run_torpor("cert", "client", tmp_path / "app", *options)
    with tls_cluster.create_client(tmp_path / "app") as client:
        feed = client.subscribe()
        next(feed)
        run_torpor("cert", "client", tmp_path / "app", *options)
        with pytest.raises(torpor.PermissionDeniedError):
            client.put("a", "")
    with pytest.raises((ValueError, torpor.TorporError)):
        for _ in range(50):
            next(feed)
