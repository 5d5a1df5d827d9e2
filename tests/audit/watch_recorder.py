"""Records `Watch` calls: `watch_recorder.py OUTPUT_DIRECTORY ROLE`."""

import asyncio
import random
import sys
import time
from pathlib import Path

from api import grpc, messages
from keyspace import WATCH_PREFIXES
from recorder import Recorder, decode_feed_event, decode_row, generate_token


def decode_watch_event(event):
    kind = event.WhichOneof("event")
    if kind == "txn":
        _, commit_ts, txn_id, changes, _ = decode_feed_event(event)
        return [kind, commit_ts, txn_id, [change[:2] for change in changes]]
    if kind == "row":
        return [kind, *decode_row(event.row)[:3]]
    return [kind, event.synced.ts] if kind == "synced" else [kind]


async def generate_requests():
    """Adds the prefixes at different times, so that later ones join running feeds."""
    for prefix in random.sample(WATCH_PREFIXES, len(WATCH_PREFIXES)):
        yield messages.WatchRequest(add_prefixes=[prefix.encode()])
        await asyncio.sleep(random.uniform(0, 1))


class WatchRecorder(Recorder):
    async def record_calls(self, max_duration):
        while True:
            store, timeout = self.choose_store(0.5), random.uniform(0.5, max_duration)
            header = {"call": generate_token(), "store": store}
            try:
                async for response in self.clients[store].Watch(
                    generate_requests(), timeout=timeout
                ):
                    header["time"] = time.monotonic()
                    for event in response.events:
                        fields = {"prefix": event.prefix.decode(), **header}
                        self.write_record("watch_event", event=decode_watch_event(event), **fields)
                        for kind in ("row", "synced", "txn"):
                            self.count_operation(f"Watch {kind}", event.HasField(kind))
            except grpc.RpcError:
                self.write_record("watch_end", call=header["call"], time=time.monotonic())
                await asyncio.sleep(0.1)
            except asyncio.CancelledError:
                # grpc.aio also raises this if a call fails while it sends a request.
                if asyncio.current_task().cancelling():
                    raise

    async def record_watches(self):
        self.count_operation("Watch synced", False)
        for max_duration in (4, 15, 40):
            self.spawn_task(self.record_calls(max_duration))
        await self.wait_for_phase("finished")
        for task in self.tasks:
            task.cancel()


async def run_role(output_directory, role):
    recorder = WatchRecorder(output_directory, role)
    await recorder.run_and_exit(recorder.record_watches())


if __name__ == "__main__":
    asyncio.run(run_role(Path(sys.argv[1]), sys.argv[2]))
