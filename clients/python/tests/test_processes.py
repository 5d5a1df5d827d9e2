"""`fork` and the interpreter's exit, each in a new interpreter that has not loaded gRPC."""

import os
import subprocess
import sys

from local_cluster import REPOSITORY, TIMEOUT_S

PROLOGUE = f"""
import asyncio, os, sys, threading, torpor
endpoints, prefix = sys.argv[1:]
client = torpor.Client(endpoints, timeout={TIMEOUT_S})
"""
FORK_PROGRAM = """
async_client = torpor.aio.Client(endpoints, timeout=120)
feed = client.subscribe([prefix + "child/"])
asyncio.run(async_client.get(prefix))
stop_event = threading.Event()

def read_key():
    while not stop_event.is_set():
        client.get(prefix)

reader = threading.Thread(target=read_key)
reader.start()
for index in range(20):
    if os.fork() == 0:
        client.add(prefix + "child/inherited", 1)
        asyncio.run(async_client.add(prefix + "child/async", 1))
        torpor.Client(endpoints, timeout=120).add(prefix + "child/new", 1)
        try:
            next(feed)
        except RuntimeError as error:
            assert "fork" in str(error)
            feed.close()
            client.close()
            del feed, client
            os._exit(0)
        os._exit(1)
statuses = [os.wait()[1] for _ in range(20)]
stop_event.set()
reader.join()
assert statuses == [0] * 20, statuses
ids = set()
while len(ids) < 60:
    ids.update(txn.id for txn in next(feed).transactions)
"""
EXIT_PROGRAM = """
def read_key():
    while True:
        client.get(prefix)

feed = client.subscribe([prefix])
threading.Thread(target=read_key, daemon=True).start()
threading.Thread(target=list, args=[feed], daemon=True).start()
client.put(prefix, "value")
"""


def run_program(cluster, prefix, program):
    endpoints = ",".join(cluster.stores.values())
    command = [sys.executable, "-c", PROLOGUE + program, endpoints, prefix]
    environment = {**os.environ, "PYTHONPATH": str(REPOSITORY / "clients/python/src")}
    subprocess.run(command, env=environment, check=True, timeout=TIMEOUT_S)


def test_children_use_inherited_and_new_clients_and_leave_the_parent_intact(
    cluster, client, prefix
):
    run_program(cluster, prefix, FORK_PROGRAM)
    assert [row.value for row in client.scan(prefix + b"child/")] == [b"20"] * 3


def test_interpreter_exits_while_daemon_threads_wait(cluster, client, prefix):
    run_program(cluster, prefix, EXIT_PROGRAM)
    assert client.get(prefix) == b"value"
