"""The background priority."""

import asyncio
import re
import time

import pytest
import torpor
from local_cluster import OPENER, TIMEOUT_S

COUNT_PATTERN = r"^torpor_background_requests_total\S* (\d+)$"


def count_background_requests(cluster):
    urls = [f"http://{node['http_address']}/metrics" for node in cluster.store_nodes]
    pages = "".join(OPENER.open(url).read().decode() for url in urls)
    return sum(map(int, re.findall(COUNT_PATTERN, pages, re.MULTILINE)))


def test_both_clients_send_background_requests(cluster, prefix):
    options = {"timeout": TIMEOUT_S, "priority": "background"}
    expected_count, deadline = count_background_requests(cluster) + 2, time.time() + TIMEOUT_S

    async def read_value():
        async with torpor.aio.Client(cluster.stores.values(), **options) as client:
            return await client.get(prefix)

    with torpor.Client(cluster.stores.values(), **options) as client:
        client.put(prefix, b"value")
    assert asyncio.run(read_value()) == b"value"
    while count_background_requests(cluster) < expected_count:
        assert time.time() < deadline, f"expected {expected_count} background requests"
        time.sleep(0.05)


def test_unknown_priority_is_refused():
    with pytest.raises(ValueError, match='priority is "low"'):
        torpor.Client(priority="low")
