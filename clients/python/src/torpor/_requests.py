"""Encodes the requests with many options, which the extension module takes as gRPC messages."""

import math
from collections.abc import Iterable

from torpor._types import Data, encode_data
from torpor.v1 import torpor_pb2


def check_limit(limit: int | None) -> int | None:
    if limit is not None and limit < 0:
        raise ValueError(f"limit is {limit}; expected None or at least 0")
    return limit


def encode_keys(keys: Iterable[Data], parameter_name: str) -> list[bytes]:
    if isinstance(keys, bytes | str):
        raise TypeError(f"{parameter_name} is the single value {keys!r}; expected a list")
    return [encode_data(key) for key in keys]


def encode_ranges(ranges: Iterable[tuple[Data, Data]]) -> list[torpor_pb2.KeyRange]:
    return [torpor_pb2.KeyRange(start=encode_data(s), end=encode_data(e)) for s, e in ranges]


def encode_scan_request(
    prefix: Data,
    start: Data,
    end: Data,
    page_size: int,
    *,
    reverse: bool = False,
    needs_checkpoint: bool = False,
) -> bytes:
    if page_size < 1:
        raise ValueError(f"page_size is {page_size}; expected 1 to 10000")
    request = torpor_pb2.ScanRequest(
        prefix=encode_data(prefix),
        start=encode_data(start),
        end=encode_data(end),
        limit=page_size,
        reverse=reverse,
        needs_checkpoint=needs_checkpoint,
    )
    return request.SerializeToString()


def build_feed_request(
    after: int | str | None, until_ts: int | None, old_values: bool, skip_origins: Iterable[Data]
) -> torpor_pb2.FeedRequest:
    request = torpor_pb2.FeedRequest(
        until_ts=until_ts or 0,
        old_values=old_values,
        skip_origins=encode_keys(skip_origins, "skip_origins"),
    )
    if isinstance(after, str):
        request.from_checkpoint = after
    elif after is not None:
        request.from_ts = after
    return request


def encode_subscription(
    prefixes: Iterable[Data],
    ranges: Iterable[tuple[Data, Data]],
    after: int | str | None,
    until_ts: int | None,
    initial_scan: bool,
    old_values: bool,
    skip_origins: Iterable[Data],
) -> bytes:
    request = build_feed_request(after, until_ts, old_values, skip_origins)
    request.prefixes.extend(encode_keys(prefixes, "prefixes"))
    request.ranges.extend(encode_ranges(ranges))
    request.initial_scan = initial_scan
    return request.SerializeToString()


def encode_consumer(
    name: str,
    shard: int | None,
    after: int | str | None,
    until_ts: int | None,
    old_values: bool,
    skip_origins: Iterable[Data],
    needs_full_scan: bool,
) -> bytes:
    if not name:
        raise ValueError("name is empty; expected the name of a feed")
    request = build_feed_request(after, until_ts, old_values, skip_origins)
    request.MergeFrom(
        torpor_pb2.FeedRequest(name=name, shard=shard, needs_full_scan=needs_full_scan)
    )
    return request.SerializeToString()


def encode_definition(
    name: str,
    prefixes: Iterable[Data],
    ranges: Iterable[tuple[Data, Data]],
    shard_count: int,
    shard_by: str | None,
    after: int | str | None,
    initial_scan: bool,
    retain: float,
    max_hold: float,
) -> bytes:
    if shard_by not in ("key", "transaction", None):
        raise ValueError(f"shard_by is {shard_by!r}; expected 'key' or 'transaction'")
    request = torpor_pb2.CreateFeedRequest(
        name=name,
        prefixes=encode_keys(prefixes, "prefixes"),
        ranges=encode_ranges(ranges),
        shard_count=shard_count,
        shard_by=torpor_pb2.ShardBy.Value(f"SHARD_BY_{shard_by or 'unspecified'}".upper()),
        from_ts=None if isinstance(after, str) else after,
        from_checkpoint=after if isinstance(after, str) else None,
        initial_scan=initial_scan,
        retain_ms=math.ceil(retain * 1000),
        max_hold_ms=math.ceil(max_hold * 1000),
        if_not_exists=True,
    )
    return request.SerializeToString()


def encode_seek(name: str, after: int | str, shard: int | None) -> bytes:
    request = torpor_pb2.SeekFeedRequest(name=name, shard=shard)
    if isinstance(after, str):
        request.to_checkpoint = after
    else:
        request.to_ts = after
    return request.SerializeToString()
