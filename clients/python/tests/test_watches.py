"""Watches, whose views must converge although a loaded store can restart them."""

import asyncio
import threading

import pytest
import torpor
from local_cluster import TIMEOUT_S


def apply_event(views, event):
    match event.kind:
        case "started":
            views[event.prefix] = {}
        case "row":
            views[event.prefix][event.row.key] = event.row.value
        case "txn":
            views[event.prefix].update((it.key, it.value) for it in event.transaction.changes)
        case "failed":
            raise event.error


def test_watch_delivers_rows_and_changes_of_a_changing_set_of_prefixes(client, prefix):
    first, second, views = prefix + b"a/", prefix + b"b/", {}
    commit_ts = client.commit({first: "1", second: "2"}).commit_ts

    def read_until(predicate):
        for event in watch:
            apply_event(views, event)
            if predicate(event):
                return event

    with client.watch([first]) as watch:
        assert read_until(lambda event: event.kind == "synced").synced_ts >= commit_ts
        assert views == {first: {first: b"1"}}
        client.put(first, "3")
        read_until(lambda _: views == {first: {first: b"3"}})
        watch.remove_prefix(first)
        watch.add_prefix(second)
        read_until(lambda _: views.get(second) == {second: b"2"})
        client.put(first, "unwatched")
        client.put(second, "4")
        read_until(lambda _: views[second] == {second: b"4"})
        assert views[first] == {first: b"3"}

        watch.add_prefix("k" * 5000)
        with pytest.raises(torpor.TooLargeError):
            read_until(lambda _: False)
        threading.Timer(0.1, watch.close).start()
        assert read_until(lambda _: False) is None


def test_async_watch_outlasts_canceled_waits_and_ends_with_its_client(cluster, prefix):
    async def follow_watch():
        client, views = torpor.aio.Client(cluster.stores.values(), timeout=TIMEOUT_S), {}
        watch = await client.watch([prefix])
        expected_view = {prefix + b"%d" % index: b"" for index in range(50)}
        writes = asyncio.gather(*(client.put(key, "") for key in expected_view))
        while views.get(prefix) != expected_view:
            wait = asyncio.ensure_future(anext(watch))
            await asyncio.sleep(0.001)
            if not wait.cancel():
                apply_event(views, wait.result())
        await writes
        await client.close()
        with pytest.raises(ValueError, match="closed"):
            await anext(watch)

    asyncio.run(asyncio.wait_for(follow_watch(), TIMEOUT_S))
