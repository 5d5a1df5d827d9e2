"""Reads and validates a client's credentials. gRPC aborts the process on an empty key."""

import ssl
from pathlib import Path


def read_tls_files(directory: Path, valid_contents: list[bytes] | None = None) -> list[bytes]:
    """Returns ca.crt, tls.key and tls.crt. Unless they are `valid_contents`, it validates them."""
    paths = [directory / name for name in ("ca.crt", "tls.key", "tls.crt")]
    while (contents := [path.read_bytes() for path in paths]) != valid_contents:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        try:
            context.load_verify_locations(paths[0])
            context.load_cert_chain(paths[2], paths[1], password="")
        except ssl.SSLError as error:
            raise ValueError(f"tls_dir {directory} has invalid or mismatched files") from error
        # The next iteration detects a change during the validation.
        valid_contents = contents
    return contents
