"""One gRPC client process: `python -m features.recorder RUN_DIRECTORY ROLE RATE`."""

import asyncio
import itertools
import json
import os
import random
import sys
import time
from pathlib import Path

from api import CHANNEL_OPTIONS, get_error_code, grpc, messages, services
from keyspace import COLD_KEYS

from features.records import (
    GROUP_PREFIXES,
    REFERENCE_FEED,
    HistoryFile,
    abbreviate_value,
    decode_change,
    decode_row,
)

CALL_TIMEOUT_SECONDS = 3
WRITE_TIMEOUT_SECONDS = 45
MAX_PENDING_OPERATIONS = 300
MAX_BOUNDED_VALUE = 20
ACKNOWLEDGEMENT_INTERVAL_SECONDS = 2
DEFINITE_OUTCOMES = ("committed", "out_of_bounds", "conflict", "too_old", "expired")
RETRYABLE_CODES = ("unavailable", "overloaded", "outcome_unknown")
# Three of these exceed the 256 KiB above which a watch divides a transaction.
LARGE_VALUE_REPETITIONS = 12_000
PERMANENT_WATCH_PREFIXES = [GROUP_PREFIXES[0], GROUP_PREFIXES[-1] + "c", "audit/r/00"]


def generate_token():
    return os.urandom(4).hex()


def choose_group():
    return GROUP_PREFIXES[0] if random.random() < 0.15 else random.choice(GROUP_PREFIXES)


def generate_add(group):
    if random.random() < 0.5:
        return {"key": f"{group}c{random.randrange(2)}", "delta": random.randint(-1000, 1000)}
    return {"key": f"{group}b", "delta": random.randint(-9, 9), "min": 0, "max": MAX_BOUNDED_VALUE}


def generate_mutation(group):
    """Returns (kind, fields). Keys with `u` are written once, so no later write hides their loss."""
    ttl_ms = random.choice([None, 1, 200, 700, 1500, 4000, 15000])
    sample = random.random()
    if sample < 0.45:
        return "add", generate_add(group)
    if sample < 0.5:
        return "put", {"key": f"{group}c0", "value": str(random.randrange(10**9)), "ttl_ms": ttl_ms}
    if sample < 0.55:
        return "delete", {"key": group + random.choice(["b", "c0", "t0", "t1"])}
    if sample < 0.9:
        key = f"{group}t{random.randrange(12)}"
    else:
        key = f"{group}u{generate_token()}" if sample < 0.98 else random.choice(COLD_KEYS)
    return "put", {
        "key": key,
        "value": random.choice(["", *[generate_token()] * 9]),
        "ttl_ms": ttl_ms,
    }


def choose_read_key():
    return choose_group() + random.choice(["b", "c0", "c1", "t0", "t1"])


def choose_watch_prefix():
    suffix = random.choice(["", "b", "c", "c0", "t", "t1", "u", "ua", "none"])
    return random.choice([choose_group() + suffix] * 8 + ["audit/a/0", random.choice(COLD_KEYS)])


def encode_fields(fields):
    return {name: it.encode() if isinstance(it, str) else it for name, it in fields.items()}


class Recorder:
    def __init__(self, run_directory, role):
        self.control_file = run_directory / "control.json"
        self.control = json.loads(self.control_file.read_text())
        self.history = HistoryFile(run_directory, role)
        self.clients = {
            name: services.TorporStub(grpc.aio.insecure_channel(address, CHANNEL_OPTIONS))
            for name, address in self.control["addresses"].items()
        }

    async def poll_control_file(self):
        while self.control["phase"] != "finished":
            await asyncio.sleep(0.05)
            self.control = json.loads(self.control_file.read_text())

    def choose_client(self):
        is_victim = self.control["victims"] and random.random() < 0.2
        return self.clients[
            random.choice(self.control["victims"] if is_victim else [*self.clients])
        ]

    async def call_store(self, method, request):
        """Returns the response, or the error code."""
        try:
            return await getattr(self.choose_client(), method)(
                request, timeout=CALL_TIMEOUT_SECONDS
            )
        except grpc.RpcError as error:
            return get_error_code(error)

    async def send_write(self, method, request):
        """Records the reply, and returns whether it is definite."""
        request.identity.attempt += 1
        response = await self.call_store(method, request)
        if isinstance(response, str):
            reply = {"outcome": response}
            if response not in DEFINITE_OUTCOMES + RETRYABLE_CODES and "grpc_" not in response:
                self.history.report_violation("valid_write_refused", code=response)
        elif response.committed:
            reply = {"outcome": "committed", "commit_ts": response.commit_ts}
            reply |= {"value": response.value} if method == "Add" else {}
        else:
            key = request.key if method == "Add" else response.failed_add.key
            value = response.value if method == "Add" else response.failed_add.actual_value
            reply = {"outcome": "out_of_bounds", "key": key.decode(), "value": value}
        self.history.write_record("reply", id=request.identity.id.hex(), **reply)
        return reply["outcome"] in DEFINITE_OUTCOMES

    async def write_mutations(self, mutations, read_set=None):
        identity = {"id": os.urandom(16), "first_try_ms": int(time.time() * 1000)}
        encoded = [{kind: encode_fields(fields)} for kind, fields in mutations]
        if len(mutations) == 1 and mutations[0][0] == "add" and not read_set:
            method, request = "Add", messages.AddRequest(**encoded[0]["add"], identity=identity)
        else:
            method, request = "Commit", messages.CommitRequest(mutations=encoded, identity=identity)
        if read_set:
            request.read_set.read_ts = read_set["read_ts"]
            request.read_set.keys.extend(key.encode() for key in read_set["keys"])
        recorded = [
            {**fields, "kind": kind, "value": abbreviate_value(fields.get("value"))}
            for kind, fields in mutations
        ]
        write_id, deadline = identity["id"].hex(), time.monotonic() + WRITE_TIMEOUT_SECONDS
        self.history.write_record("write", id=write_id, mutations=recorded, read_set=read_set)
        while not await self.send_write(method, request) and time.monotonic() < deadline:
            await asyncio.sleep(0.2)
        if random.random() < 0.1:
            await self.send_write(method, request)

    async def read_keys(self, keys):
        """Returns the snapshot's timestamp, or None after a failure or a `Get`."""
        start, encoded_keys = time.monotonic(), [key.encode() for key in keys]
        if len(keys) == 1:
            response = await self.call_store("Get", messages.GetRequest(key=encoded_keys[0]))
        else:
            response = await self.call_store(
                "MultiGet", messages.MultiGetRequest(keys=encoded_keys)
            )
        if isinstance(response, str):
            return None
        rows = [*map(decode_row, [response.row] if len(keys) == 1 else response.rows)]
        self.history.write_record("read", start=start, read_ts=response.read_ts, rows=rows)
        return response.read_ts or None

    async def run_operation(self):
        sample, read_set = random.random(), None
        if sample < 0.2:
            await self.read_keys([choose_read_key()])
            return
        if sample < 0.3:
            keys = [choose_read_key(), choose_read_key()]
            if read_ts := await self.read_keys(keys):
                read_set = {"read_ts": read_ts, "keys": keys}
        group = choose_group()
        groups = random.choice([[group], [group] * 3, [group, choose_group(), choose_group()]])
        mutations = [*map(generate_mutation, groups)]
        if sample > 0.998:
            value = generate_token() * LARGE_VALUE_REPETITIONS
            mutations = [
                ("put", {"key": f"{group}t{index}", "value": value, "ttl_ms": 1000})
                for index in range(4)
            ]
        await self.write_mutations([*{it[1]["key"]: it for it in mutations}.values()], read_set)

    async def run_load(self, rate):
        tasks = set()
        async with asyncio.TaskGroup() as task_group:
            while self.control["phase"] == "load":
                for _ in range(min(round(rate / 50), MAX_PENDING_OPERATIONS - len(tasks))):
                    tasks.add(task := task_group.create_task(self.run_operation()))
                    task.add_done_callback(tasks.discard)
                await asyncio.sleep(0.02)

    async def acknowledge_checkpoints(self):
        """Stays two intervals behind, so that a backup holds unacknowledged transactions."""
        backlog = [None, None]
        while True:
            await asyncio.sleep(ACKNOWLEDGEMENT_INTERVAL_SECONDS)
            backlog.append(self.resolved)
            if resolved := backlog.pop(0):
                request = {"name": REFERENCE_FEED, "checkpoint": resolved.checkpoint}
                request = messages.AcknowledgeFeedRequest(**request)
                is_confirmed = not isinstance(
                    await self.call_store("AcknowledgeFeed", request), str
                )
                self.history.write_record("ack", ts=resolved.ts, is_confirmed=is_confirmed)

    async def consume_feed_call(self, request):
        call, transactions = self.choose_client().Feed(request), []
        try:
            while response := await asyncio.wait_for(call.read(), 2):
                request.session = response.session
                for event in response.events:
                    if event.HasField("txn"):
                        changes = [*map(decode_change, event.txn.changes)]
                        transactions.append([event.txn.commit_ts, event.txn.id.hex(), changes])
                        continue
                    self.resolved = event.resolved
                    request.from_checkpoint = event.resolved.checkpoint
                    fields = {"ts": event.resolved.ts, "checkpoint": event.resolved.checkpoint}
                    self.history.write_record("feed", transactions=transactions, **fields)
                    transactions = []
        except grpc.RpcError as error:
            if (code := get_error_code(error)) not in RETRYABLE_CODES and "grpc_" not in code:
                self.history.report_violation("feed_refused", code=code, message=error.details())
        except TimeoutError:
            call.cancel()

    async def run_feed(self, _rate):
        self.resolved = None
        acknowledger = asyncio.create_task(self.acknowledge_checkpoints())
        request_ts = (
            await self.call_store("GetTimestamp", messages.GetTimestampRequest())
        ).timestamp
        request = messages.FeedRequest(name=REFERENCE_FEED, old_values=True, request_ts=request_ts)
        while not acknowledger.done():
            await self.consume_feed_call(request)
            await asyncio.sleep(0.1)
        acknowledger.result()

    async def generate_watch_requests(self, stream, rate):
        """Replaces `rate` prefixes a second. It sometimes adds a prefix that it has just removed."""
        added_prefixes, removed_prefixes, temporary_prefixes = PERMANENT_WATCH_PREFIXES, [], []
        while True:
            for event, prefixes in (("remove", removed_prefixes), ("add", added_prefixes)):
                for prefix in prefixes:
                    self.history.write_record("watch", stream=stream, prefix=prefix, event=event)
            yield messages.WatchRequest(
                add_prefixes=map(str.encode, added_prefixes),
                remove_prefixes=map(str.encode, removed_prefixes),
            )
            await asyncio.sleep(random.expovariate(rate))
            is_full = len(temporary_prefixes) == 8
            removed_prefixes = [temporary_prefixes.pop(random.randrange(8))] if is_full else []
            prefix = random.choice([choose_watch_prefix()] * 4 + removed_prefixes)
            is_watched = prefix in temporary_prefixes + PERMANENT_WATCH_PREFIXES
            added_prefixes = [] if is_watched else [prefix]
            temporary_prefixes += added_prefixes

    def record_watch_event(self, stream, event):
        kind, fields = event.WhichOneof("event"), {}
        if kind == "row":
            fields = {"row": decode_row(event.row)}
        elif kind == "synced":
            fields = {"ts": event.synced.ts}
        elif kind == "txn":
            fields = {"ts": event.txn.commit_ts, "continued": event.txn.continued}
            fields["changes"] = [*map(decode_change, event.txn.changes)]
        prefix = event.prefix.decode()
        self.history.write_record("watch", stream=stream, prefix=prefix, event=kind, **fields)

    async def watch_store(self, store, rate):
        for index in itertools.count():
            stream = f"{store}:{index}"
            try:
                requests = self.generate_watch_requests(stream, rate)
                async for response in self.clients[store].Watch(requests, wait_for_ready=True):
                    for event in response.events:
                        self.record_watch_event(stream, event)
            except grpc.RpcError:
                pass
            except asyncio.CancelledError:
                if asyncio.current_task().cancelling():
                    raise
            self.history.write_record("watch_end", stream=stream)
            await asyncio.sleep(0.3)

    async def run_watches(self, rate):
        await asyncio.gather(*(self.watch_store(store, rate) for store in [*self.clients][:3]))


async def run_recorder(run_directory, role, rate):
    recorder = Recorder(Path(run_directory), role)
    coroutines = [recorder.poll_control_file(), getattr(recorder, f"run_{role}")(float(rate))]
    tasks = [*map(asyncio.create_task, coroutines)]
    finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finished_tasks.pop().result()
    # Skips the shutdown of the open gRPC calls. Every record has been written.
    os._exit(0)


if __name__ == "__main__":
    asyncio.run(run_recorder(*sys.argv[1:]))
