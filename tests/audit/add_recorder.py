"""Records adds and puts with a TTL, or their feed: `add_recorder.py OUTPUT_DIRECTORY ROLE RATE`."""

import asyncio
import random
import sys
import time
from pathlib import Path

from api import get_error_code, grpc, messages
from keyspace import ADD_FEED_NAME, ADD_KEYS
from recorder import COMMIT_TIMEOUT_SECONDS, CallError, FeedRecorder, Workload, create_identity

DEFINITE_OUTCOMES = ("committed", "out_of_bounds", "expired")


def generate_mutation():
    sample = random.random()
    if sample < 0.45:
        return {"delta": random.randint(-9, 9)}
    if sample < 0.7:
        return {"delta": random.randint(-9, 9), "min": -10, "max": 10}
    if sample < 0.75:
        return {"value": random.randint(-9, 9)}
    return {"value": random.randint(-9, 9), "ttl_ms": random.choice([1, 50, 400, 1500, 3_600_000])}


def decode_version(message):
    value = int(message.value) if message.HasField("value") else None
    return value, message.expires_at_ms if message.HasField("expires_at_ms") else None


def record_snapshot(recorder, start, response):
    rows = [[row.key.decode(), *decode_version(row)] for row in response.rows]
    recorder.write_record("add_read", start=start, read_ts=response.read_ts, rows=rows)


class AddWorkload(Workload):
    async def commit_mutations(self):
        # The skew gives the first keys concurrent adds, and leaves the last ones time to expire.
        keys = random.sample(ADD_KEYS[: random.choice([3, 8, 24])], random.choice([1, 1, 2, 3]))
        mutations, identity = {key: generate_mutation() for key in keys}, create_identity()
        request = messages.CommitRequest(identity=identity)
        for key, mutation in mutations.items():
            if "delta" in mutation:
                request.mutations.add(add={"key": key.encode(), **mutation})
            else:
                value = b"%d" % mutation["value"]
                request.mutations.add(put=mutation | {"key": key.encode(), "value": value})
        start = time.monotonic()
        self.write_record("add_request", id=identity["id"].hex(), start=start, mutations=mutations)
        if random.random() < 0.1:
            self.spawn_task(self.send_mutations(request))
        while await self.send_mutations(request) not in DEFINITE_OUTCOMES:
            if time.monotonic() > start + COMMIT_TIMEOUT_SECONDS:
                return
            await asyncio.sleep(random.choice([0.1, 0.3, 3]))

    async def send_mutations(self, request):
        timeout = 0.005 if random.random() < 0.03 else 1.5
        try:
            response = await self.send_request(self.choose_store(0.15), "commit", request, timeout)
            fields = {"outcome": "committed", "commit_ts": response.commit_ts}
            if not response.committed:
                actual = [response.failed_add.key.decode(), response.failed_add.actual_value]
                fields = {"outcome": "out_of_bounds", "actual": actual}
        except CallError as error:
            fields = {"outcome": error.args[0]}
        for outcome in ("committed", "out_of_bounds"):
            self.count_operation(outcome, fields["outcome"] == outcome)
        fields.update(id=request.identity.id.hex(), end=time.monotonic())
        self.write_record("add_attempt", **fields)
        return fields["outcome"]

    async def read_snapshot(self):
        request = messages.MultiGetRequest(keys=map(str.encode, random.sample(ADD_KEYS, 6)))
        start = time.monotonic()
        try:
            response = await self.send_request(self.choose_store(), "multi_get", request, 1)
        except CallError:
            response = None
        self.count_operation("multi_get", bool(response))
        if response:
            record_snapshot(self, start, response)

    async def generate_load(self, arrival_rate):
        while self.control["phase"] == "load":
            self.spawn_task(random.choice([self.commit_mutations, self.read_snapshot])())
            await asyncio.sleep(1 / arrival_rate)


class AddFeedRecorder(FeedRecorder):
    """Records each transaction of the named feed once, across all of its calls."""

    checkpoint, resolved_ts = None, 0

    async def record_call(self):
        request = messages.FeedRequest(name=ADD_FEED_NAME, from_checkpoint=self.checkpoint)
        request.request_ts = await self.fetch_request_ts()
        transactions, call = [], self.clients[self.choose_store()].Feed(request, timeout=3)
        try:
            async for response in call:
                for event in response.events:
                    if event.HasField("txn"):
                        transactions.append((time.monotonic(), event.txn))
                    elif event.HasField("resolved"):
                        for receive_time, txn in transactions:
                            self.record_transaction(receive_time, txn)
                        transactions.clear()
                        self.checkpoint = event.resolved.checkpoint
                        self.resolved_ts = event.resolved.ts
        except grpc.RpcError as error:
            if (code := get_error_code(error)) in ("too_old", "fenced", "invalid_argument"):
                self.report_violation("named_feed_refused", code=code, feed=ADD_FEED_NAME)

    def record_transaction(self, receive_time, txn):
        changes = []
        for change in txn.changes:
            value, deadline = decode_version(change)
            fields = {"value": value, "expires_at_ms": deadline, "expired": change.expired}
            changes.append({"key": change.key.decode(), **fields})
        fields = {"id": txn.id.hex(), "commit_ts": txn.commit_ts, "changes": changes}
        self.write_record("add_feed_txn", time=receive_time, **fields)

    async def consume_feed(self):
        while self.control["phase"] != "finished":
            await self.record_call()
            await asyncio.sleep(0.1)
        start, request = time.monotonic(), messages.MultiGetRequest(keys=map(str.encode, ADD_KEYS))
        response = await self.call_until_answered("MultiGet", request)
        record_snapshot(self, start, response)
        while self.resolved_ts < response.read_ts:
            await self.record_call()


async def run_role(output_directory, role, arrival_rate):
    if role == "adds":
        workload = AddWorkload(output_directory, role)
        await workload.run_and_exit(workload.generate_load(arrival_rate))
    else:
        recorder = AddFeedRecorder(output_directory, role)
        await recorder.run_and_exit(recorder.consume_feed())


if __name__ == "__main__":
    asyncio.run(run_role(Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])))
