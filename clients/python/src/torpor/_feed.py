"""The change feed as an iterator that resumes from its last checkpoint at another store."""

import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple, Self

import grpc

from torpor._connection import Backoff, Connection
from torpor._errors import (
    RETRYABLE_ERRORS,
    TorporError,
    TransportError,
    UnavailableError,
    convert_rpc_error,
)
from torpor._messages import Row, decode_row, decode_value
from torpor.v1 import torpor_pb2

# A call that ends later than this after its response headers was served, perhaps without an event.
MIN_SERVED_DURATION_S = 1.0


class Change(NamedTuple):
    """`value` is None for a delete. `old_value` is None for a new key, or without `old_values`."""

    key: bytes
    value: bytes | None
    old_value: bytes | None


class FeedTransaction(NamedTuple):
    commit_ts: int
    id: bytes
    changes: list[Change]
    origin: bytes


@dataclass(frozen=True)
class FeedBatch:
    """Everything between the previous checkpoint and `checkpoint`, which may be nothing."""

    rows: list[Row]
    """Rows of the initial scan, in key order. They precede every transaction."""
    transactions: list[FeedTransaction]
    """In commit order."""
    resolved_ts: int | None
    """Every change at or below it has been delivered. None during the initial scan."""
    checkpoint: str


class Feed:
    """An iterator of `FeedBatch`, from `Client.subscribe` or `Client.consume_feed`.

    Only whole batches are returned, so resuming after a failure repeats and skips nothing. After
    `UnavailableError`, iterating again continues the feed.
    """

    def __init__(self, connection: Connection, request: torpor_pb2.FeedRequest) -> None:
        self._connection = connection
        self._request = request
        self._checkpoint: str | None = None
        self._batches: Iterator[FeedBatch] | None = None
        self._call: grpc.Call | None = None
        self._lock = threading.Lock()
        self._is_closed = False
        self._was_served = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> FeedBatch:
        backoff = None
        while not self._is_closed:
            self._batches = batches = self._batches or self._receive_batches()
            try:
                batch = next(batches, None)
            except BaseException as error:
                # An exception ends the generator, and must not look like the end of the feed.
                self._batches = None
                if not isinstance(error, RETRYABLE_ERRORS):
                    raise
                # A store that answers cannot tell its own isolation from the other zones' outage.
                is_stalled = type(error) is UnavailableError and self._checkpoint is not None
                if backoff is None or is_stalled or self._was_served:
                    backoff = Backoff(self._connection.timeout)
                if not backoff.wait_for_retry():
                    raise
                continue
            if batch is None:
                break
            self._request.from_checkpoint = self._checkpoint = batch.checkpoint
            if 0 < self._request.until_ts <= (batch.resolved_ts or 0):
                self.close()
            return batch
        raise StopIteration

    def acknowledge(self) -> None:
        """Records in the cluster that every batch returned so far has been processed."""
        if not self._request.name:
            raise ValueError("only a named feed, from consume_feed, can be acknowledged")
        if self._checkpoint is not None:
            request = torpor_pb2.AcknowledgeFeedRequest(
                name=self._request.name, checkpoint=self._checkpoint
            )
            self._connection.send_request(lambda stub, t: stub.AcknowledgeFeed(request, timeout=t))

    def close(self) -> None:
        """Ends the iteration. Any thread may call it."""
        with self._lock:
            self._is_closed = True
            if self._call is not None:
                self._call.cancel()
            # Finalizing the call takes its lock. At the interpreter's exit that can deadlock,
            # because gRPC's daemon thread is stopped while it handles the cancellation.
            self._call = None
        self._batches = None

    def _record_session(self, response: torpor_pb2.FeedResponse) -> torpor_pb2.FeedResponse:
        """A later call without the session would be a new consumer, and fence a successor."""
        self._request.session = response.session
        return response

    def _receive_batches(self) -> Iterator[FeedBatch]:
        """Yields the batches of one call."""
        self._was_served, accept_time = False, None
        if self._request.name and not self._request.request_ts:
            # Otherwise a first call that a paused store runs late would fence this consumer.
            self._request.request_ts = self._connection.fetch_timestamp().timestamp
        endpoint = self._connection.get_endpoint()
        call = None
        try:
            with self._lock:
                if self._is_closed:
                    return
                self._call = call = endpoint.stub.Feed(self._request)
            call.initial_metadata()
            accept_time = time.monotonic()
            yield from group_events(map(self._record_session, call))
            error: TorporError = TransportError(f"unavailable: {endpoint.address} ended the feed")
        except grpc.RpcError as rpc_error:
            error = convert_rpc_error(rpc_error, endpoint.address)
        finally:
            if call is not None:
                call.cancel()
        if self._is_closed:
            return
        if accept_time is not None:
            self._was_served = time.monotonic() - accept_time > MIN_SERVED_DURATION_S
        self._connection.report_failure(endpoint, error)
        raise error


def group_events(responses: Iterator[torpor_pb2.FeedResponse]) -> Iterator[FeedBatch]:
    rows: list[Row] = []
    transactions: list[FeedTransaction] = []
    is_continued = False
    for response in responses:
        for event in response.events:
            match event.WhichOneof("event"):
                case "row":
                    rows.append(decode_row(event.row))
                case "txn":
                    transaction = decode_transaction(event.txn)
                    if is_continued:
                        transactions[-1].changes.extend(transaction.changes)
                    else:
                        transactions.append(transaction)
                    is_continued = event.txn.continued
                case "scan_progress":
                    yield FeedBatch(rows, transactions, None, event.scan_progress.checkpoint)
                    rows, transactions = [], []
                case "resolved":
                    resolved = event.resolved
                    yield FeedBatch(rows, transactions, resolved.ts, resolved.checkpoint)
                    rows, transactions = [], []
                case "gap":
                    pass  # The stream ends with the error `gap`, which names it.
                case kind:
                    raise TorporError(f"the feed has an event of the unexpected kind {kind}")


def decode_transaction(txn: torpor_pb2.FeedTxn) -> FeedTransaction:
    changes = [
        Change(it.key, decode_value(it), it.old_value if it.HasField("old_value") else None)
        for it in txn.changes
    ]
    return FeedTransaction(txn.commit_ts, txn.id, changes, txn.origin)
