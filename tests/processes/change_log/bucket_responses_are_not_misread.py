"""A bucket at `http://` needs no certificate, one at `https://` is never left for `http://`, and a
proxy's status 404 is not the end of a log."""

import os
import ssl

from harness import finish
from support import COMMAND_PORT, URL, BackupCluster, Bucket

TLS_PORT = 9443


def verify_backup(**variables):
    return cluster.try_command("restore", URL, "--dry-run", **variables)


def redirect_to_http(request):
    if request.port == TLS_PORT:
        return 307, {"location": f"http://127.0.0.1:{COMMAND_PORT}{request.path}"}, b""
    if request.name.endswith("manifest.json"):
        actual["is redirected"] = True


def answer_as_proxy(request):
    is_absent = request.name not in bucket.objects and not request.query
    return request.port == TLS_PORT and is_absent and (404, {}, b"")


bucket, actual = Bucket(), {"is redirected": False}
with BackupCluster() as cluster:
    # The chunk is long enough for the client of uploads.
    cluster.connect_client().put("shipment/1", os.urandom(300_000))
    cluster.run_backup("--continuous")
    authority, directory = cluster.directory / "ca", cluster.directory / "bucket"
    cluster.run_plain_command("cert", "ca", authority)
    cluster.run_plain_command("cert", "node", directory, "--ca", authority, "--host", "127.0.0.1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    bucket.start_server(TLS_PORT, context)
    tls = {"AWS_ENDPOINT_URL": f"https://127.0.0.1:{TLS_PORT}"}
    trusted = {"SSL_CERT_FILE": str(directory / "ca.crt")}
    cluster.env.pop("SSL_CERT_DIR", None)
    actual["works with TLS"] = bool(verify_backup(**tls, **trusted)[0])
    actual["works without certificates"] = bool(verify_backup(SSL_CERT_FILE=os.devnull)[0])
    actual["names the cause"] = (
        "ca-certificates" in verify_backup(**tls, SSL_CERT_FILE=os.devnull)[1]
    )

    bucket.intercept = answer_as_proxy
    actual["trusts the proxy"] = bool(verify_backup(**tls, **trusted)[0])
    bucket.intercept = redirect_to_http
    verify_backup(**tls, **trusted)
expected = {
    "is redirected": False,
    "works with TLS": True,
    "works without certificates": True,
    "names the cause": True,
    "trusts the proxy": False,
}
finish(actual == expected, f"expected {expected}; actual {actual}")
