"""One recorder process: `recorder.py OUTPUT_DIRECTORY ROLE ARRIVAL_RATE`.

It writes every request, reply and feed event to `history-ROLE.jsonl`, with CLOCK_MONOTONIC times.
"""

import asyncio
import copy
import itertools
import json
import os
import random
import sys
import time
from collections import Counter
from pathlib import Path

import keyspace
from api import CHANNEL_OPTIONS, get_error_code, grpc, messages, services
from history import DEFINITE_OUTCOMES
from keyspace import ACCOUNT_KEYS, ALL_KEYS, COLD_KEYS, COUNTER_KEYS, HOT_KEYS, REGISTER_KEYS

METHOD_NAMES = {"get": "Get", "multi_get": "MultiGet", "scan": "Scan", "commit": "Commit"}
COMMIT_TIMEOUT_SECONDS = 25
MAX_PENDING_COMMITS = 400
MAX_PENDING_CALLS_PER_STORE = 1500
FEED_NAME = "audit"


class CallError(Exception):
    """A failed call. The only argument is the error code."""


def decode_field(message, name):
    return keyspace.decode_value(getattr(message, name)) if message.HasField(name) else None


def decode_row(row):
    return [row.key.decode(), decode_field(row, "value"), row.commit_ts, row.store_id]


def generate_token():
    return os.urandom(6).hex()


def generate_value():
    sample = random.random()
    return None if sample < 0.15 else keyspace.EMPTY_TOKEN if sample < 0.2 else generate_token()


def create_identity():
    offset_ms = random.choice([0] * 12 + [-2000, 3000, 3_600_000])
    return {"id": os.urandom(16), "first_try_ms": int(time.time() * 1000) + offset_ms}


def create_read_set(read):
    is_scan = read["method"] == "scan"
    keys, ranges = ([], [read["keys"]]) if is_scan else (read["keys"], [])
    return {"read_ts": read["read_ts"], "keys": keys, "ranges": ranges}


def encode_balance(balance):
    return f"{generate_token()}={balance}" if balance else None


class Recorder:
    def __init__(self, output_directory, role):
        self.role = role
        self.control_file = output_directory / "control.json"
        self.history_file = (output_directory / f"history-{role}.jsonl").open("w")
        self.control = json.loads(self.control_file.read_text())
        self.clients = {
            name: services.TorporStub(grpc.aio.insecure_channel(address, CHANNEL_OPTIONS))
            for name, address in self.control["addresses"].items()
        }
        self.store_names = list(self.clients)
        self.tasks = set()
        # Has an entry for each kind of operation that was tried.
        self.success_counts = Counter()

    def write_record(self, kind, **fields):
        self.history_file.write(json.dumps({"kind": kind, **fields}, separators=",:") + "\n")

    def report_violation(self, name, **details):
        self.write_record("violation", name=name, time=time.monotonic(), details=details)

    def count_operation(self, method, is_success, options=()):
        for kind in [method, *(f"{method} with {option}" for option in options)]:
            self.success_counts[kind] += is_success

    def spawn_task(self, coroutine):
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.finish_task)

    def finish_task(self, task):
        self.tasks.discard(task)
        if not task.cancelled() and task.exception():
            self.write_record("recorder_error", error=repr(task.exception()))

    async def poll_control_file(self):
        while True:
            self.control = json.loads(self.control_file.read_text())
            await asyncio.sleep(0.05)

    async def wait_for_phase(self, phase):
        while self.control["phase"] != phase:
            await asyncio.sleep(0.1)

    async def run_and_exit(self, coroutine):
        """Runs `coroutine`, waits for the spawned tasks, and ends the history and the process."""
        self.control_task = asyncio.create_task(self.poll_control_file())
        await coroutine
        deadline = time.monotonic() + 45
        while self.tasks and time.monotonic() < deadline:
            await asyncio.wait(self.tasks, timeout=1)
        self.write_record("successes", role=self.role, counts=self.success_counts)
        self.write_record("recorder_end", role=self.role, unfinished_count=len(self.tasks))
        self.history_file.close()
        # Skips the interpreter's shutdown, which can block on open gRPC streams.
        os._exit(0)

    def choose_store(self, victim_probability=0.3):
        if self.control["victims"] and random.random() < victim_probability:
            return random.choice(self.control["victims"])
        return random.choice(self.store_names)


class BatchStream:
    """Multiplexes operations on one `Batch` call, and reconnects when the call fails."""

    def __init__(self, client):
        self.client = client
        self.futures, self.queue = {}, []
        self.operation_ids = itertools.count()
        self.task = asyncio.create_task(self.receive_results())

    async def generate_requests(self, queue):
        while queue is self.queue:
            await asyncio.sleep(0.004)
            if queue:
                request = messages.BatchRequest(operations=queue)
                queue.clear()
                yield request

    async def receive_results(self):
        while True:
            try:
                async for response in self.client.Batch(self.generate_requests(self.queue)):
                    for result in response.results:
                        self.complete_operation(result.id, result)
            except grpc.RpcError:
                pass
            except asyncio.CancelledError:
                if asyncio.current_task().cancelling():
                    raise
            self.queue = []
            for operation_id in list(self.futures):
                self.complete_operation(operation_id, None)
            await asyncio.sleep(0.05)

    def complete_operation(self, operation_id, result):
        future = self.futures.pop(operation_id, None)
        if future and not future.done():
            future.set_result(result)

    async def send_operation(self, method, request, timeout):
        if len(self.futures) > MAX_PENDING_CALLS_PER_STORE:
            raise CallError("not_sent")
        operation_id, loop = next(self.operation_ids), asyncio.get_running_loop()
        future = self.futures[operation_id] = loop.create_future()
        self.queue.append(messages.Operation(id=operation_id, **{method: request}))
        timer = loop.call_later(timeout, self.complete_operation, operation_id, None)
        result = await future
        timer.cancel()
        if result is None:
            raise CallError("no_reply")
        if result.HasField("error"):
            raise CallError(result.error.code)
        return getattr(result, method)


class Workload(Recorder):
    def __init__(self, output_directory, role):
        super().__init__(output_directory, role)
        self.pending_commit_count = 0
        self.batch_streams = {}
        if role in ("batch", "contended"):
            self.batch_streams = {name: BatchStream(stub) for name, stub in self.clients.items()}

    async def send_request(self, store, method, request, timeout):
        if self.batch_streams:
            return await self.batch_streams[store].send_operation(method, request, timeout * 3)
        try:
            call = getattr(self.clients[store], METHOD_NAMES[method])
            return await call(request, timeout=timeout)
        except grpc.RpcError as error:
            raise CallError(get_error_code(error)) from None

    async def read_rows(
        self, method, keys, store=None, is_pinned=False, timeout=1.0, reserve_for=None, **options
    ):
        """Records one read, and returns its record, or None after an error.

        For a scan, `keys` is [start, end). With `is_pinned`, the replica on `store` must serve it.
        """
        store = store or self.choose_store()
        if is_pinned:
            options["store_id"] = self.control["store_ids"][store]
        record = dict(method=method, keys=keys, store=store, start=time.monotonic(), **options)
        option_names = [*options, *(["reserve_for"] if reserve_for else [])]
        encoded_keys = [key.encode() for key in keys]
        try:
            if method == "get":
                request = messages.GetRequest(key=encoded_keys[0], options=options)
                response = await self.send_request(store, method, request, timeout)
                rows, read_ts = [response.row], response.read_ts
            elif method == "multi_get":
                request = messages.MultiGetRequest(
                    keys=encoded_keys, options=options, reserve_for=reserve_for
                )
                record["is_reservation"] = bool(reserve_for)
                response = await self.send_request(store, method, request, timeout)
                rows, read_ts = response.rows, response.read_ts
            else:
                rows, read_ts = await self.scan_pages(store, encoded_keys, options, timeout)
        except CallError as error:
            self.count_operation(method, False, option_names)
            self.write_record("read_error", **record, end=time.monotonic(), error=error.args[0])
            return None
        record.update(end=time.monotonic(), read_ts=read_ts, rows=[decode_row(row) for row in rows])
        self.count_operation(method, True, option_names)
        self.write_record("read", **record)
        return record

    async def scan_pages(self, store, bounds, options, timeout):
        request = messages.ScanRequest(start=bounds[0], end=bounds[1], options=options)
        request.reverse, request.limit = random.random() < 0.3, random.choice([0, 0, 17, 3])
        is_reverse, rows, read_ts = request.reverse, [], 0
        while True:
            response = await self.send_request(store, "scan", request, timeout)
            rows += response.rows
            read_ts = read_ts or response.read_ts
            if response.read_ts != read_ts:
                self.report_violation("page_read_ts", first=read_ts, later=response.read_ts)
            if not response.next_page_token:
                return (rows[::-1] if is_reverse else rows), read_ts
            request = messages.ScanRequest(page_token=response.next_page_token, limit=17)
            request.options.store_id = options.get("store_id", 0)
            store = self.choose_store()

    async def commit_transaction(self, writes, conditions=(), read_set=None, identity=None):
        """Resends a commit until its outcome is definite. `writes` maps keys to tokens or None.

        A condition is [key, token or None], or [key, commit_ts].
        """
        identity = identity or create_identity()
        request = messages.CommitRequest(identity=identity)
        # Both fields are optional.
        if random.random() < 0.9:
            request.identity.record_key = (min(writes) if writes else conditions[0][0]).encode()
            request.identity.attempt = 1
        origin = random.choice(keyspace.ORIGINS)
        partition_key = generate_token() if random.random() < 0.3 else ""
        request.origin, request.partition_key = origin.encode(), partition_key.encode()
        for key, token in random.sample(list(writes.items()), len(writes)):
            if random.random() < 0.05:
                request.mutations.add(put={"key": key.encode(), "value": b"superseded"})
            if token is None:
                request.mutations.add(delete={"key": key.encode()})
            else:
                value = keyspace.encode_value(token)
                request.mutations.add(put={"key": key.encode(), "value": value})
        for key, expected in conditions:
            if isinstance(expected, int):
                request.conditions.add(key=key.encode(), commit_ts=expected)
            elif expected:
                request.conditions.add(key=key.encode(), value=keyspace.encode_value(expected))
            else:
                request.conditions.add(key=key.encode(), absent=True)
        if read_set:
            request.read_set.read_ts = read_set["read_ts"]
            request.read_set.keys.extend(key.encode() for key in read_set["keys"])
            for start, end in read_set["ranges"]:
                request.read_set.ranges.add(start=start.encode(), end=end.encode())
        fields = {
            "writes": writes,
            "conditions": conditions,
            "read_set": read_set,
            "origin": origin,
        }
        fields.update(partition_key=partition_key or min(writes, default=""))
        self.write_record("transaction", id=identity["id"].hex(), start=time.monotonic(), **fields)
        has_copy = random.random() < 0.08
        if has_copy:
            self.spawn_task(self.send_commit(request))
        self.pending_commit_count += 1
        deadline = time.monotonic() + COMMIT_TIMEOUT_SECONDS
        is_first_try = not has_copy
        while (outcome := await self.send_commit(request)) not in DEFINITE_OUTCOMES:
            # A refusal of the only try must have no effect, which the feeds and reads then check.
            if time.monotonic() > deadline or (is_first_try and outcome == "overloaded"):
                break
            is_first_try = False
            await asyncio.sleep(random.choice([0.02, 0.1, 0.3, 0.3, 3]))
        self.pending_commit_count -= 1
        if outcome in DEFINITE_OUTCOMES:
            self.spawn_task(self.follow_commit(request, writes, outcome))
        return outcome

    async def follow_commit(self, request, writes, outcome):
        """Reads a written key, and later resends `request` or reuses its identity."""
        if outcome == "committed" and writes and random.random() < 0.6:
            method = random.choice(["get", "get", "multi_get"])
            key = random.choice(list(writes))
            await self.read_rows(method, [key], self.choose_store(0.7), is_pinned=True)
        if random.random() < 0.15:
            resend_time = time.monotonic() + random.uniform(0, random.choice([1, 10, 60]))
            while self.control["phase"] == "load" and time.monotonic() < resend_time:
                await asyncio.sleep(0.5)
            if writes and random.random() < 0.2:
                await self.reuse_identity(request, min(writes))
            else:
                await self.send_commit(request)

    async def reuse_identity(self, original, smallest_key):
        """Sends other contents with the same smallest key, unless the identity names it."""
        request = messages.CommitRequest(identity=original.identity)
        if request.identity.record_key and random.random() < 0.3:
            smallest_key = random.choice(REGISTER_KEYS)
        later_keys = [key for key in REGISTER_KEYS[-3:] if key > smallest_key]
        for key in [smallest_key, *later_keys[: random.randint(0, 1)]]:
            request.mutations.add(put={"key": key.encode(), "value": b"reused identity"})
        try:
            await self.send_request(self.choose_store(), "commit", request, 1.5)
            outcome = "answered"
        except CallError as error:
            outcome = error.args[0]
        self.write_record("reuse", outcome=outcome)
        if outcome in ("answered", "conflict"):
            self.report_violation("reused_identity", id=original.identity.id.hex(), outcome=outcome)

    async def send_commit(self, original):
        """Sends a copy of `original`, and gives that the number of the next attempt."""
        request = copy.deepcopy(original)
        original.identity.attempt += bool(original.identity.attempt)
        store, start = self.choose_store(0.15), time.monotonic()
        # A timeout of 5 ms cancels the call while the commit is in progress.
        timeout = 0.005 if random.random() < 0.03 else random.choice([1.5, 1.5, 0.2, 4])
        try:
            response = await self.send_request(store, "commit", request, timeout)
            if response.committed:
                fields = {"outcome": "committed", "commit_ts": response.commit_ts}
            else:
                failure = response.failed_condition
                token = decode_field(failure, "actual_value")
                actual = [failure.index, token, failure.actual_commit_ts]
                fields = {"outcome": "condition_failed", "actual": actual}
        except CallError as error:
            fields = {"outcome": error.args[0]}
        fields.update(id=request.identity.id.hex(), store=store, start=start, end=time.monotonic())
        set_fields = request.ListFields() + request.identity.ListFields()
        self.count_operation("commit", "commit_ts" in fields, [it.name for it, _ in set_fields])
        self.write_record("attempt", number=request.identity.attempt, **fields)
        return fields["outcome"]

    async def check_conditions(self):
        """Commits several conditions of each kind, with or without writes."""
        keys = random.sample(REGISTER_KEYS[: random.choice([6, 120])], random.randint(1, 3))
        if read := await self.read_rows("multi_get", keys):
            rows = read["rows"]
            conditions = [[row[0], row[random.choice([1, 2])] or None] for row in rows]
            written_keys = random.sample(REGISTER_KEYS, random.randint(0, 2))
            await self.commit_transaction(
                {key: generate_value() for key in written_keys}, conditions
            )

    async def write_after_old_snapshot(self):
        """Validates up to 25 ranges of rarely written keys, at a snapshot up to 20 s old."""
        if not (read := await self.read_rows("multi_get", [random.choice(COLD_KEYS)])):
            return
        await asyncio.sleep(random.choice([0, 0.05, 0.5, 3, 12, 20]) * random.random())
        keys = random.sample(COLD_KEYS, random.choice([1, 1, 2, 25]))
        ranges = [[key, key + random.choice(["\0", "~"])] for key in keys]
        written_key = random.choice([keys[0], random.choice(REGISTER_KEYS)])
        read_set = {"read_ts": read["read_ts"], "keys": [], "ranges": ranges}
        await self.commit_transaction({written_key: generate_value()}, read_set=read_set)

    async def fetch_timestamp(self):
        store, start = self.choose_store(), time.monotonic()
        try:
            response = await self.clients[store].GetTimestamp(
                messages.GetTimestampRequest(), timeout=1
            )
        except grpc.RpcError:
            self.count_operation("GetTimestamp", False)
            return 0
        self.count_operation("GetTimestamp", True)
        self.write_record(
            "timestamp", start=start, end=time.monotonic(), timestamp=response.timestamp
        )
        return response.timestamp

    async def update_counters(self):
        """Runs one read-modify-write of contended keys, in one of many legal forms."""
        population = COUNTER_KEYS[: random.choice([2, 4, 7, 12])]
        keys = random.sample(population, min(len(population), random.choice([1, 1, 2, 2, 3])))
        identity, sample = create_identity(), random.random()
        if sample < 0.1:
            await self.commit_transaction({key: generate_value() for key in keys})
            return
        if sample < 0.75 and random.random() < 0.1:
            self.spawn_task(self.read_rows("multi_get", keys, reserve_for=identity, timeout=3))
        reserve_for = identity if sample < 0.75 else None
        read = await self.read_rows("multi_get", keys, reserve_for=reserve_for, timeout=3)
        if not read or random.random() < 0.001:
            await asyncio.sleep(0.02)
            return
        read_set, conditions = create_read_set(read), []
        if random.random() < 0.15:
            first, last = sorted(random.sample(COUNTER_KEYS, 2))
            read_set["ranges"].append([first, last])
        if random.random() < 0.1:
            conditions, read_set = [[row[0], row[1]] for row in read["rows"]], None
        written_keys = random.sample(keys, random.randint(0 if conditions else 1, len(keys)))
        if random.random() < 0.3:
            written_keys.append(random.choice(random.choice([COUNTER_KEYS, REGISTER_KEYS])))
        if random.random() < 0.1:
            identity = identity | {"first_try_ms": create_identity()["first_try_ms"]}
        writes = {key: generate_value() for key in written_keys}
        await self.commit_transaction(writes, conditions, read_set, identity)

    async def run_contended_client(self):
        while self.control["phase"] == "load":
            await self.update_counters()
            await asyncio.sleep(random.uniform(0, 0.1))

    async def write_register(self):
        await self.commit_transaction({random.choice(REGISTER_KEYS): generate_value()})

    async def write_registers(self):
        keys = random.sample(REGISTER_KEYS, random.randint(2, 4))
        await self.commit_transaction({key: generate_token() for key in keys})

    async def write_cold_keys(self):
        # The skew leaves the last keys deleted for longer than a short history retention.
        keys = random.sample(COLD_KEYS[: random.choice([20, 60, 200])], random.randint(1, 2))
        writes = {key: generate_token() if random.random() < 0.7 else None for key in keys}
        await self.commit_transaction(writes)

    async def compare_and_set_register(self):
        key = random.choice(REGISTER_KEYS)
        if read := await self.read_rows("get", [key]):
            written_key = random.choice([key, key, random.choice(REGISTER_KEYS)])
            conditions = [[key, read["rows"][0][1]]]
            await self.commit_transaction({written_key: generate_token()}, conditions)

    async def write_after_scan(self):
        """Writes outside the scanned range, so only read set validation prevents write skew."""
        length = random.choice([2, 5, 14])
        index = random.randrange(len(REGISTER_KEYS) - length)
        bounds = [REGISTER_KEYS[index], REGISTER_KEYS[index + length]]
        if read := await self.read_rows("scan", bounds):
            written_key = random.choice([bounds[1], random.choice(REGISTER_KEYS)])
            writes = {written_key: generate_value()}
            await self.commit_transaction(writes, read_set=create_read_set(read))

    async def transfer_balance(self):
        if read := await self.read_rows("multi_get", random.sample(ACCOUNT_KEYS, 2)):
            source, target = (keyspace.parse_balance(row[1]) for row in read["rows"])
            if source:
                amount = source if random.random() < 0.2 else random.randint(1, source)
                tokens = encode_balance(source - amount), encode_balance(target + amount)
                writes = dict(zip(read["keys"], tokens, strict=True))
                await self.commit_transaction(writes, read_set=create_read_set(read))

    async def read_random_rows(self):
        options, sample = {"is_pinned": random.random() < 0.5}, random.random()
        if sample < 0.1:
            options["max_staleness_ms"] = random.choice([200, 1000, 5000])
        elif sample < 0.25:
            age = random.uniform(0, random.choice([0.01, 0.5, 5, 30]))
            options["at_ts"] = keyspace.convert_to_timestamp(time.time() - age)
        sample = random.random()
        if sample < 0.8:
            key = random.choice(random.choice([HOT_KEYS, ALL_KEYS, COUNTER_KEYS[:2]]))
            if key in COUNTER_KEYS and random.random() < 0.2:
                # Concurrent gets of one key at one store share a read index.
                store = self.choose_store()
                for _ in range(3):
                    self.spawn_task(self.read_rows("get", [key], store))
            await self.read_rows("get", [key], **options)
            return
        # With more than three stores, no store has a replica of every region.
        options["is_pinned"] &= len(self.store_names) == 3
        if sample < 0.96:
            await self.read_rows("multi_get", random.sample(ALL_KEYS, 4), **options)
        else:
            await self.read_rows("scan", keyspace.ACCOUNT_RANGE, **options)

    async def generate_load(self, arrival_rate):
        weights = {
            self.read_random_rows: 65,
            self.write_register: 15,
            self.write_registers: 4,
            self.write_cold_keys: 1,
            self.compare_and_set_register: 5,
            self.write_after_scan: 3,
            self.transfer_balance: 7,
            self.check_conditions: 3,
            self.write_after_old_snapshot: 1.5,
            self.fetch_timestamp: 1,
        }
        while self.control["phase"] == "load":
            for operation in random.choices(list(weights), weights.values(), k=4):
                if self.pending_commit_count >= MAX_PENDING_COMMITS:
                    operation = self.read_random_rows
                self.spawn_task(operation())
            await asyncio.sleep(4 / arrival_rate)

    async def create_accounts(self):
        request = messages.CreateFeedRequest(name=FEED_NAME, shard_count=keyspace.SHARD_COUNT)
        request.shard_by = messages.SHARD_BY_TRANSACTION
        request.prefixes.append(keyspace.ACCOUNT_PREFIX.encode())
        client = self.clients[self.store_names[0]]
        response = await client.GetTimestamp(messages.GetTimestampRequest(), timeout=30)
        request.request_ts = response.timestamp
        await client.CreateFeed(request, timeout=30)
        response = await client.GetTimestamp(messages.GetTimestampRequest(), timeout=30)
        request = messages.CreateFeedRequest(
            name=keyspace.ADD_FEED_NAME,
            prefixes=[keyspace.ADD_PREFIX.encode()],
            request_ts=response.timestamp,
        )
        await client.CreateFeed(request, timeout=30)
        balance = keyspace.TOTAL_BALANCE // len(ACCOUNT_KEYS)
        await self.commit_transaction({key: encode_balance(balance) for key in ACCOUNT_KEYS})

    async def read_replicas(self, key):
        """Reads `key` at each of its three replicas."""
        served_stores = set()
        while len(served_stores) < 3:
            try:
                request = messages.GetRegionRequest(key=key.encode())
                region = await self.clients[self.choose_store()].GetRegion(request, timeout=5)
            except grpc.RpcError:
                await asyncio.sleep(0.5)
                continue
            store_ids = {replica.store_id for replica in region.replicas}
            for store, store_id in self.control["store_ids"].items():
                if store_id in store_ids and await self.read_rows("get", [key], store, True, 5):
                    served_stores.add(store)
            await asyncio.sleep(0.2)
        self.write_record("final_read", key=key)


def decode_feed_event(event):
    kind = event.WhichOneof("event")
    body = getattr(event, kind)
    if kind == "txn":
        changes = [
            [change.key.decode(), decode_field(change, "value"), decode_field(change, "old_value")]
            for change in body.changes
        ]
        return [kind, body.commit_ts, body.id.hex(), changes, body.origin.decode()]
    if kind in ("region", "region_resolved"):
        bounds = [body.range.start.decode("latin-1"), body.range.end.decode("latin-1")]
        return [kind, body.group if kind == "region" else body.ts, body.region_id, *bounds]
    if kind == "group_resolved":
        return [kind, body.ts, body.group]
    if kind == "row":
        return [kind, *decode_row(body)[:3]]
    if kind == "scan_progress":
        return [kind, body.ts, body.complete]
    return [kind, body.ts if kind == "resolved" else body.to_ts]


class FeedRecorder(Recorder):
    def join_parts(self, response, open_parts):
        """Returns the decoded events of `response`, with each divided transaction as one event."""
        events = []
        for event in response.events:
            decoded = decode_feed_event(event)
            if open_parts:
                earlier = open_parts.pop()
                if decoded[:3] != earlier[:3] or not decoded[3]:
                    self.report_violation("transaction_parts", earlier=earlier, later=decoded)
                    continue
                decoded[3] = earlier[3] + decoded[3]
            (open_parts if event.txn.continued else events).append(decoded)
        return events

    async def record_session(
        self, mode, store, start_timestamps, timeout=None, definition=None, cursor=None, **fields
    ):
        """Records one `Feed` call. Returns its last `Resolved` event and its error code.

        `start_timestamps` lists each timestamp after which the call may correctly start.
        `definition` describes a named feed. `cursor` is updated at each checkpoint.
        """
        cursor, open_parts = cursor or {"scanned_key": ""}, []
        last_row_key = cursor["scanned_key"]
        session_id, resolved, error_code = generate_token(), None, None
        skip_origins = [origin.encode() for origin in fields.get("skip_origins", [])]
        request = messages.FeedRequest(**fields | {"skip_origins": skip_origins})
        if mode == "all_regions":
            for start, end in keyspace.list_region_ranges(self.control["region_count"]):
                request.ranges.add(start=start.encode(), end=end.encode())
        elif not request.name:
            request.prefixes.extend(prefix.encode() for prefix in keyspace.FEED_PREFIXES)
        header = {
            "mode": mode,
            "store": store,
            "start_timestamps": start_timestamps,
            "request": fields,
        }
        header.update(definition=definition, scanned_key=last_row_key)
        self.write_record("session", id=session_id, start=time.monotonic(), **header)
        call = self.clients[store].Feed(request)
        try:
            async with asyncio.timeout(timeout):
                async for response in call:
                    receive_time = time.monotonic()
                    events = self.join_parts(response, open_parts)
                    cursor["session"] = response.session
                    self.write_record("frame", id=session_id, time=receive_time, events=events)
                    for event in response.events:
                        kind = event.WhichOneof("event")
                        if kind == "row":
                            last_row_key = event.row.key.decode()
                        elif kind in ("resolved", "scan_progress"):
                            body = getattr(event, kind)
                            cursor.update(ts=body.ts, checkpoint=body.checkpoint)
                            is_complete = kind == "resolved" or body.complete
                            cursor["scanned_key"] = None if is_complete else last_row_key
                            resolved = body if kind == "resolved" else resolved
        except grpc.RpcError as error:
            error_code = get_error_code(error)
        except TimeoutError:
            error_code = "closed_by_consumer"
        finally:
            call.cancel()
            self.count_operation(f"{mode} Feed", resolved is not None)
            self.write_record("session_end", id=session_id, end=time.monotonic(), error=error_code)
        await asyncio.sleep(0.1)
        return resolved, error_code

    async def consume_live_feed(self, mode, fixed_store, **fields):
        """Without `fixed_store`, moves to a random store every 15 s."""
        while True:
            from_ts = keyspace.convert_to_timestamp(time.time() - 1)
            store, timeout = (fixed_store, None) if fixed_store else (self.choose_store(0.5), 15)
            await self.record_session(mode, store, [from_ts], timeout, from_ts=from_ts, **fields)

    async def consume_ordered_feed(self, max_session_duration, old_values):
        position = None
        while True:
            if not position:
                start_ts = keyspace.convert_to_timestamp(time.time() - 1)
                position = {"from_ts": start_ts, "initial_scan": True}
            timeout, store = random.uniform(0.2, max_session_duration), self.choose_store()
            cursor = {"scanned_key": "" if "initial_scan" in position else None}
            resolved, error_code = await self.record_session(
                "ordered",
                store,
                [start_ts],
                timeout,
                None,
                cursor,
                old_values=old_values,
                **position,
            )
            if error_code == "too_old" or (resolved and random.random() < 0.1):
                position = None
            elif resolved:
                start_ts, position = resolved.ts, {"from_checkpoint": resolved.checkpoint}

    async def consume_named_feed(self, shard):
        start_timestamps = [0]
        fields = {"name": FEED_NAME, "shard": shard, "old_values": True}
        fields["definition"] = {
            "prefix": keyspace.ACCOUNT_PREFIX,
            "shard_count": keyspace.SHARD_COUNT,
            "shard_by": "SHARD_BY_TRANSACTION",
        }
        while True:
            fields["request_ts"] = await self.fetch_request_ts()
            resolved, _ = await self.record_session(
                "named", self.choose_store(), start_timestamps, random.uniform(0.5, 4), **fields
            )
            if resolved:
                request = messages.AcknowledgeFeedRequest(name=FEED_NAME)
                request.checkpoint = resolved.checkpoint
                try:
                    await self.clients[self.choose_store()].AcknowledgeFeed(request, timeout=1)
                    start_timestamps = [ts for ts in start_timestamps if ts > resolved.ts]
                    self.count_operation("AcknowledgeFeed", True)
                except grpc.RpcError:
                    self.count_operation("AcknowledgeFeed", False)
                start_timestamps = [*start_timestamps, resolved.ts]

    async def call_until_answered(self, method, request):
        while True:
            try:
                call = getattr(self.clients[self.choose_store()], method)
                response = await call(request, timeout=1.5)
                self.count_operation(method, True)
                return response
            except grpc.RpcError as error:
                self.count_operation(method, False)
                code = get_error_code(error)
                if not code.startswith("grpc_") and code not in ("unavailable", "overloaded"):
                    return code
                await asyncio.sleep(0.1)

    async def fetch_request_ts(self):
        response = await self.call_until_answered("GetTimestamp", messages.GetTimestampRequest())
        return response.timestamp

    async def drop_feed(self, name):
        """A delayed acknowledgement or `Feed` call can cause a `conflict`."""
        while True:
            request = messages.DropFeedRequest(name=name, request_ts=await self.fetch_request_ts())
            if await self.call_until_answered("DropFeed", request) != "conflict":
                return

    async def consume_shard_exactly_once(self, name, definition, shard, start_ts, end_time):
        """Keeps its own checkpoint, and pauses for longer than a short history retention."""
        cursor = {"ts": start_ts, "scanned_key": "", "checkpoint": None, "session": 0}
        skip_origins = random.choice([[], ["first"]])
        while time.monotonic() < end_time:
            fields = {"name": name, "shard": shard, "old_values": random.random() < 0.7}
            fields.update(max_txn_bytes=random.choice([0, 1, 2000]), skip_origins=skip_origins)
            if cursor["checkpoint"]:
                fields["from_checkpoint"] = cursor["checkpoint"]
            if cursor["session"] and random.random() < 0.7:
                fields["session"] = cursor["session"]
            else:
                fields["request_ts"] = await self.fetch_request_ts()
                cursor["session"] = 0
            if cursor["scanned_key"] is None and random.random() < 0.2:
                fields["until_ts"] = cursor["ts"] + (random.randrange(3000) << 18) >> 18 << 18
                fields["until_ts"] = max(fields["until_ts"], cursor["ts"])
            timeout = random.uniform(0.03, random.choice([0.3, 3]))
            _, error_code = await self.record_session(
                "replay", self.choose_store(), [cursor["ts"]], timeout, definition, cursor, **fields
            )
            if error_code in ("too_old", "fenced", "invalid_argument"):
                self.report_violation("named_feed_refused", code=error_code, request=fields)
            if cursor["checkpoint"] and cursor["session"] and error_code is None:
                request = messages.AcknowledgeFeedRequest(
                    name=name, checkpoint=cursor["checkpoint"]
                )
                await self.call_until_answered("AcknowledgeFeed", request)
            if random.random() < 0.06:
                await asyncio.sleep(random.uniform(6, 12))

    async def cycle_named_feeds(self):
        """Creates, consumes and drops sharded feeds that have an initial scan."""
        while True:
            name, start_ts = f"cycle-{generate_token()}", await self.fetch_request_ts()
            shard_by = random.choice(["SHARD_BY_KEY", "SHARD_BY_TRANSACTION"])
            options = {"shard_count": random.choice([2, 3]), "shard_by": shard_by}
            request = messages.CreateFeedRequest(name=name, request_ts=start_ts, **options)
            request.prefixes.extend(prefix.encode() for prefix in keyspace.FEED_PREFIXES)
            request.initial_scan = True
            if isinstance(await self.call_until_answered("CreateFeed", request), str):
                continue
            definition, end_time = options | {"prefix": ""}, time.monotonic() + 25
            await asyncio.gather(
                *(
                    self.consume_shard_exactly_once(name, definition, shard, start_ts, end_time)
                    for shard in range(options["shard_count"])
                )
            )
            await self.drop_feed(name)
            # Lets the collection point pass the keys that the feed held.
            await asyncio.sleep(random.uniform(0, 15))

    async def consume_feeds(self):
        self.spawn_task(self.measure_scheduling_delay())
        self.spawn_task(self.cycle_named_feeds())
        for store in self.store_names:
            delivery = "DELIVERY_PER_REGION_COMPACT"
            self.spawn_task(self.consume_live_feed("compact", store, delivery=delivery))
        for store in self.store_names[:3]:
            self.spawn_task(self.consume_live_feed("all_regions", store, old_values=False))
        self.spawn_task(self.consume_live_feed("region", None, delivery="DELIVERY_PER_REGION"))
        self.spawn_task(self.consume_ordered_feed(3, old_values=True))
        self.spawn_task(self.consume_ordered_feed(15, old_values=False))
        for shard in range(keyspace.SHARD_COUNT):
            self.spawn_task(self.consume_named_feed(shard))
        await self.wait_for_phase("finished")
        for task in self.tasks:
            task.cancel()

    async def measure_scheduling_delay(self):
        """Records each delay of this process above 200 ms, which inflates the measured lag."""
        while True:
            start = time.monotonic()
            await asyncio.sleep(0.05)
            if (delay := time.monotonic() - start - 0.05) > 0.2:
                self.write_record("scheduling_delay", start=start, delay=delay)


async def run_role(output_directory, role, arrival_rate):
    recorder = (FeedRecorder if role == "feeds" else Workload)(output_directory, role)
    if role == "setup":
        coroutine = recorder.create_accounts()
    elif role == "feeds":
        coroutine = recorder.consume_feeds()
    elif role == "final":
        for key in ALL_KEYS:
            recorder.spawn_task(recorder.read_replicas(key))
        coroutine = asyncio.sleep(0)
    elif role == "contended":
        client_count = int(arrival_rate)
        coroutine = asyncio.gather(*(recorder.run_contended_client() for _ in range(client_count)))
    else:
        coroutine = recorder.generate_load(arrival_rate)
    await recorder.run_and_exit(coroutine)


if __name__ == "__main__":
    asyncio.run(run_role(Path(sys.argv[1]), sys.argv[2], float(sys.argv[3])))
