"""A node that restarts itself does not die of SIGPIPE when a client disconnects meanwhile.

`recover --placement` restarts every store, while HTTP/2 clients connect and disconnect. strace
delays each execve by 300 ms. --control omits the clients.
"""

import contextlib
import signal
import socket
import subprocess
import threading
import time

from support import IS_CONTROL, Cluster, report_result

PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0"


def open_and_close_connections(host):
    while True:
        with contextlib.suppress(OSError), socket.create_connection((host, 7400), 1) as connection:
            connection.sendall(PREFACE)
        time.sleep(0.001)


with Cluster() as cluster:
    stores = [cluster[name] for name in ("a1", "b1", "c1")]
    for name in ("pb", "pc"):
        cluster[name].delete_data()
    for name in ("pb", "pc"):
        cluster[name].start_process()
    for store in stores:
        command = ["strace", "-e", "trace=execve", "-e", "inject=execve:delay_enter=300000"]
        cluster.client_processes.append(
            subprocess.Popen([*command, f"-p{store.process.pid}"], stderr=subprocess.DEVNULL)
        )
        if not IS_CONTROL:
            threading.Thread(
                target=open_and_close_connections, args=[store.host], daemon=True
            ).start()
    time.sleep(2)
    addresses = ",".join(cluster[name].address for name in ("pa", "pb", "pc"))
    cluster.run_logged_command("recover", "--placement", addresses, "--yes")
    killed_names = [store.name for store in stores if store.process.poll() == -signal.SIGPIPE]
report_result(bool(killed_names), "no store ends with SIGPIPE", f"SIGPIPE ended {killed_names}")
