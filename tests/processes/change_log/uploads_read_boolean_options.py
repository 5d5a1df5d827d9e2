"""Large and small requests to a bucket read each spelling of `AWS_ALLOW_INVALID_CERTIFICATES` alike.

Bodies above 64 KiB have their own HTTP client.
"""

import os
import ssl

from harness import finish
from support import URL, BackupCluster, Bucket

TLS_PORT = 9443

bucket, actual = Bucket(), {}
expected = {spelling: spelling not in ("0", "No") for spelling in ("1", "TRUE", "y", "0", "No")}
with BackupCluster() as cluster:
    authority, directory = cluster.directory / "ca", cluster.directory / "bucket"
    cluster.run_plain_command("cert", "ca", authority)
    cluster.run_plain_command("cert", "node", directory, "--ca", authority, "--host", "127.0.0.1")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "tls.crt", directory / "tls.key")
    bucket.start_server(TLS_PORT, context)
    client = cluster.connect_client()
    cluster.run_backup()
    for spelling in expected:
        client.put("shipment/1", os.urandom(300_000))
        variables = {
            "AWS_ENDPOINT_URL": f"https://127.0.0.1:{TLS_PORT}",
            "AWS_ALLOW_INVALID_CERTIFICATES": spelling,
        }
        summary, _ = cluster.try_command("backup", URL, "--timeout", "60s", **variables)
        actual[spelling] = summary is not None
finish(actual == expected, f"expected: {expected}; actual: {actual}")
