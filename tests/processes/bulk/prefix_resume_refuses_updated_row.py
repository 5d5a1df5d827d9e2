"""An interrupted prefix restore resumes although an application has updated a restored row, and keeps that update.

It still fails at a key that the application has put first. A proxy holds the upload of the second row, and the command is then killed.
"""

import asyncio
import subprocess
import tempfile

import delay_proxy
from harness import BINARY, Cluster, enter_network_namespace, finish, wait_until
from torpor import Client

VALUES = {"a": b"value of row a", "b": b"value of row b"}


def resume_restore(target, is_restored_row_changed):
    """Returns whether the second run has succeeded, and whether the rows are the expected ones."""
    uploaded_keys = []

    async def hold_second_row(request):
        for key in (key for key, value in VALUES.items() if value in request):
            uploaded_keys.append(key)
            if key != uploaded_keys[0]:
                await asyncio.sleep(3600)

    cluster.run_command("split", f"{target}b", "--timeout", "60s")
    delay_proxy.request_hooks[:] = [hold_second_row]
    command = [
        BINARY,
        "restore",
        location,
        "--prefix",
        "source/",
        "--into-prefix",
        target,
        "--timeout",
        "60s",
    ]
    with subprocess.Popen(command, env=proxy_environment) as process:
        has_second_upload = wait_until(lambda: len(set(uploaded_keys)) == 2, 60)
        process.kill()
    assert has_second_upload
    delay_proxy.request_hooks.clear()
    changed_key = uploaded_keys[0 if is_restored_row_changed else -1]
    client.put(target + changed_key, "application")
    result = subprocess.run(command, env=cluster.env, capture_output=True, text=True)
    assert result.returncode == 0 or "the prefix is not empty" in result.stderr, result.stderr
    values = {key: client.get(target + key) for key in VALUES}
    return result.returncode == 0, values == {**VALUES, changed_key: b"application"}


enter_network_namespace()
delay_proxy.start_proxy()
with tempfile.NamedTemporaryFile("w", suffix=".toml") as config:
    print('advertise = "127.0.0.2"', file=config, flush=True)
    with Cluster(3, 1, ("--memory", "256MB", "--workers", "1", "--config", config.name)) as cluster:
        endpoints, location = cluster.env["TORPOR_ENDPOINTS"], cluster.directory / "backup"
        client = Client(endpoints, timeout=60)
        proxy_environment = {**cluster.env, "TORPOR_ENDPOINTS": endpoints.replace(".0.1:", ".0.2:")}
        cluster.run_command("settings", "--merging", "off", "--timeout", "60s")
        client.commit({f"source/{key}": value for key, value in VALUES.items()})
        cluster.run_command("backup", location, "--timeout", "60s")
        actual = [resume_restore("updated/", True), resume_restore("occupied/", False)]
expected = [(True, True), (False, True)]
finish(actual == expected, f"expected: {expected}; actual: {actual}")
