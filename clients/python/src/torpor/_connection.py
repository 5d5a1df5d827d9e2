"""Channels to the endpoints, and the resending of requests until a timeout."""

import contextlib
import functools
import random
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, NoReturn, TypeVar

import grpc

from torpor._discovery import (
    CLUSTER_HEADER,
    SILENCE_TIMEOUT_S,
    discover_cluster_id,
    find_answering_address,
)
from torpor._errors import (
    RETRYABLE_ERRORS,
    ConflictError,
    ExpiredError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    RedirectError,
    TorporError,
    TransportError,
    UnavailableError,
    convert_rpc_error,
    is_final_refusal,
    should_resend,
)
from torpor._messages import get_record_key
from torpor._tls import read_tls_files
from torpor.v1 import torpor_pb2
from torpor.v1.torpor_pb2_grpc import TorporStub

Response = TypeVar("Response")

# A store that hangs must not use up the whole timeout. Each further attempt gets twice as long, so
# that a slow request still completes.
FIRST_ATTEMPT_TIMEOUT_S = 2.0
# A commit or a reservation can wait for a key for 4 s, and a resend would join the queue again. The
# keepalive pings detect a store that hangs sooner than this.
FIRST_WAITING_ATTEMPT_TIMEOUT_S = 5.0
FIRST_RETRY_DELAY_S = 0.005
MAX_RETRY_DELAY_S = 0.25
# For how long one answer of GetTimestamp is extrapolated.
TIME_SAMPLE_LIFETIME_S = 10.0
CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 64 << 20),
    # A store that hangs, or has lost power, closes no connection.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 2000),
    ("grpc.http2.ping_timeout_ms", 2000),
    ("grpc.http2.max_pings_without_data", 0),
    # Despite its name, this is the timeout of connecting.
    ("grpc.min_reconnect_backoff_ms", 3000),
    # By default gRPC waits up to 2 minutes before it dials a restarted store.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.enable_http_proxy", 0),
]


class Endpoint(NamedTuple):
    address: str
    channel: grpc.Channel
    stub: TorporStub


class TimeSample(NamedTuple):
    """The cluster's time, and the local clocks when it was received."""

    cluster_time_ms: int
    monotonic_s: float
    wall_s: float

    def get_age_s(self) -> float:
        """Only the wall clock counts a suspension of the machine."""
        return max(time.monotonic() - self.monotonic_s, time.time() - self.wall_s)


class Backoff:
    """Random, growing delays between the attempts of one operation."""

    def __init__(self, timeout: float) -> None:
        self._deadline = time.monotonic() + timeout
        self._delay = FIRST_RETRY_DELAY_S

    def get_remaining_time(self) -> float:
        return self._deadline - time.monotonic()

    def wait_for_retry(self) -> bool:
        """Returns False at once if the delay would pass the deadline."""
        delay = random.uniform(self._delay / 2, self._delay)
        if delay >= self.get_remaining_time():
            return False
        time.sleep(delay)
        self._delay = min(self._delay * 2, MAX_RETRY_DELAY_S)
        return True


class Connection:
    """Sends every request to one endpoint, and moves to the next one when that fails."""

    def __init__(
        self,
        addresses: Sequence[str],
        tls_directory: Path | None,
        timeout: float,
        cluster_id: str | None,
    ) -> None:
        self.timeout = timeout
        # Every stub sends this list. It is empty until the cluster is known, and then constant.
        self._metadata = [] if cluster_id is None else [(CLUSTER_HEADER, cluster_id)]
        self._tls_directory = tls_directory
        self._tls_files = read_tls_files(tls_directory) if tls_directory else []
        # Includes the channels with replaced credentials that still have calls.
        self._channels: weakref.WeakSet[grpc.Channel] = weakref.WeakSet()
        self._endpoints = [self._create_endpoint(address) for address in addresses]
        # Spreads many clients over the stores.
        self._index = random.randrange(len(addresses))
        # The endpoint before `_index` gave no answer, and those after it can share its fault.
        self._needs_probe = False
        self._lock = threading.Lock()
        self._is_closed = False
        self._time_sample: TimeSample | None = None

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            for channel in self._channels:
                channel.close()

    def get_endpoint(self, timeout: float = FIRST_ATTEMPT_TIMEOUT_S) -> Endpoint:
        """Raises a retryable error if the cluster is still unknown after `timeout`."""
        if self._is_closed:
            raise ValueError("the client is closed")
        if not self._metadata:
            self._discover_cluster(min(timeout, self.timeout))
        elif self._needs_probe:
            self._skip_silent_endpoints(min(timeout, self.timeout, FIRST_ATTEMPT_TIMEOUT_S) / 2)
        return self._endpoints[self._index]

    def report_failure(self, endpoint: Endpoint, error: TorporError) -> None:
        """Leaves `endpoint` after a retryable `error`, unless another thread has already."""
        if isinstance(error, PermissionDeniedError):
            self._reload_credentials()
        if not isinstance(error, RETRYABLE_ERRORS):
            return
        with self._lock:
            if self._is_closed or endpoint is not self._endpoints[self._index]:
                return
            self._index = (self._index + 1) % len(self._endpoints)
            self._needs_probe = isinstance(error, TransportError) and len(self._endpoints) > 2
            if isinstance(error, RedirectError):
                self._add_stores(error.store_addresses)
        # A store closes a connection when its certificate expires.
        self._reload_credentials()

    def send_request(
        self,
        call: Callable[[TorporStub, float], Response],
        errors: list[TorporError] | None = None,
        may_wait_for_keys: bool = False,
    ) -> Response:
        """Repeats `call(stub, attempt_timeout)`, and appends each failure to `errors`."""
        backoff = Backoff(self.timeout)
        attempt_timeout = (
            FIRST_WAITING_ATTEMPT_TIMEOUT_S if may_wait_for_keys else FIRST_ATTEMPT_TIMEOUT_S
        )
        while True:
            try:
                endpoint = self.get_endpoint(min(attempt_timeout, backoff.get_remaining_time()))
                return call(endpoint.stub, min(attempt_timeout, backoff.get_remaining_time()))
            except grpc.RpcError as rpc_error:
                error = convert_rpc_error(rpc_error, endpoint.address)
                self.report_failure(endpoint, error)
            except (UnavailableError, OverloadedError) as discovery_error:
                error = discovery_error
            if errors is not None:
                errors.append(error)
            if not should_resend(error):
                raise error
            if not backoff.wait_for_retry():
                raise error
            attempt_timeout = min(attempt_timeout * 2, self.timeout)

    def send_commit(self, request: torpor_pb2.CommitRequest) -> torpor_pb2.CommitResponse:
        """Completes the identity of a new transaction, and dates it again whenever it expires."""
        backoff = Backoff(self.timeout)
        request.identity.record_key = get_record_key(request)
        request.identity.first_try_ms = self.fetch_cluster_time_ms()
        while True:
            try:
                return self.send_attempts(request, first_attempt=1)
            except ExpiredError:
                if not backoff.wait_for_retry():
                    raise
            request.identity.first_try_ms = self.fetch_timestamp().time_ms

    def send_attempts(
        self, request: torpor_pb2.CommitRequest, first_attempt: int
    ) -> torpor_pb2.CommitResponse:
        """Every attempt has the identity of `request`, so at most one of them takes effect."""
        errors: list[TorporError] = []
        is_sent = False

        def count_ambiguous_attempts() -> int:
            return sum(isinstance(it, TransportError | OutcomeUnknownError) for it in errors)

        def call_commit(stub: TorporStub, timeout: float) -> torpor_pb2.CommitResponse:
            nonlocal is_sent
            is_sent = True
            request.identity.attempt = first_attempt + count_ambiguous_attempts()
            return stub.Commit(request, timeout=timeout)

        try:
            return self.send_request(call_commit, errors, may_wait_for_keys=True)
        except BaseException as error:
            # An exception of `close` or of a signal handler says nothing about the attempt.
            is_interrupted = is_sent and error not in errors
            if (is_interrupted or count_ambiguous_attempts()) and not is_final_refusal(error):
                raise_outcome_unknown(request, error)
            raise

    def send_feed_update(
        self,
        request: torpor_pb2.SeekFeedRequest | torpor_pb2.DropFeedRequest,
        call: Callable[[TorporStub, float], Response],
    ) -> Response:
        """Dates `request`, and does so again if the cluster takes it for an abandoned one."""
        backoff = Backoff(self.timeout)
        while True:
            request.request_ts = self.fetch_timestamp().timestamp
            try:
                return self.send_request(call)
            except ConflictError:
                if not backoff.wait_for_retry():
                    raise

    def fetch_rows(self, request: torpor_pb2.MultiGetRequest) -> torpor_pb2.MultiGetResponse:
        return self.send_request(
            lambda stub, timeout: stub.MultiGet(request, timeout=timeout),
            may_wait_for_keys=request.HasField("reserve_for"),
        )

    def fetch_pages(
        self, request: torpor_pb2.ScanRequest, limit: int | None
    ) -> Iterator[torpor_pb2.ScanResponse]:
        """Yields pages of at most `limit` rows in all. Each token is valid at every store."""
        if limit is not None and limit < 0:
            raise ValueError(f"limit is {limit}; expected None or at least 0")
        page_size = request.limit
        while limit != 0:
            request.limit = page_size if limit is None else min(page_size, limit)
            page = self.send_request(lambda stub, timeout: stub.Scan(request, timeout=timeout))
            yield page
            if not page.next_page_token:
                return
            request.page_token = page.next_page_token
            limit = None if limit is None else limit - len(page.rows)

    def fetch_cluster_time_ms(self) -> int:
        sample = self._time_sample
        if sample is not None and (age_s := sample.get_age_s()) < TIME_SAMPLE_LIFETIME_S:
            return sample.cluster_time_ms + int(age_s * 1000)
        return self.fetch_timestamp().time_ms

    def fetch_timestamp(self) -> torpor_pb2.GetTimestampResponse:
        request = torpor_pb2.GetTimestampRequest()
        response = self.send_request(lambda stub, t: stub.GetTimestamp(request, timeout=t))
        self._time_sample = TimeSample(response.time_ms, time.monotonic(), time.time())
        return response

    def _discover_cluster(self, timeout: float) -> None:
        channels = {endpoint.address: endpoint.channel for endpoint in self._endpoints}
        try:
            cluster_id = discover_cluster_id(channels, timeout)
        except (UnavailableError, OverloadedError) as error:
            self.report_failure(self._endpoints[self._index], error)
            raise
        with self._lock:
            if cluster_id is not None and not self._metadata:
                self._metadata.append((CLUSTER_HEADER, cluster_id))

    def _skip_silent_endpoints(self, timeout: float) -> None:
        """Probes the current endpoint alone first, so that one failure dials only one other."""
        with self._lock:
            endpoints, index = self._endpoints, self._index
        # The last one has just failed.
        candidates = (endpoints[index:] + endpoints[:index])[:-1]
        address = find_answering_address(
            {it.address: it.channel for it in candidates[:1]}, min(SILENCE_TIMEOUT_S, timeout / 2)
        ) or find_answering_address({it.address: it.channel for it in candidates}, timeout)
        with self._lock:
            if self._index == index:
                self._needs_probe = False
                if address is not None:
                    offset = [it.address for it in candidates].index(address)
                    self._index = (index + offset) % len(endpoints)

    def _reload_credentials(self) -> None:
        """Keeps the current credentials while the files are invalid, as during their renewal."""
        if self._tls_directory is None:
            return
        with self._lock, contextlib.suppress(OSError, ValueError):
            tls_files = read_tls_files(self._tls_directory, self._tls_files)
            if tls_files != self._tls_files and not self._is_closed:
                # The old channels finish their calls, and close when they are garbage-collected.
                self._tls_files = tls_files
                self._endpoints = [self._create_endpoint(it.address) for it in self._endpoints]

    def _add_stores(self, addresses: list[str]) -> None:
        """Moves to a new store. The members stay, and name others once all have failed."""
        new_addresses = set(addresses).difference(it.address for it in self._endpoints)
        if new_addresses:
            old_count = len(self._endpoints)
            self._endpoints = [*self._endpoints, *map(self._create_endpoint, new_addresses)]
            self._index = random.randrange(old_count, len(self._endpoints))

    def _create_endpoint(self, address: str) -> Endpoint:
        if self._tls_files:
            credentials = grpc.ssl_channel_credentials(*self._tls_files)
            channel = grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)
        else:
            channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        self._channels.add(channel)
        stub = TorporStub(channel)
        for name, method in vars(stub).items():
            setattr(stub, name, functools.partial(method, metadata=self._metadata))
        return Endpoint(address, channel, stub)


def raise_outcome_unknown(request: torpor_pb2.CommitRequest, cause: BaseException) -> NoReturn:
    """`KeyboardInterrupt` and `SystemExit` must end the program, so they only get a `__cause__`."""
    error = OutcomeUnknownError(
        f"outcome_unknown: transaction {request.identity.id.hex()} may have committed; "
        f"the last attempt failed with {cause if isinstance(cause, TorporError) else repr(cause)}"
    )
    # The program can also resend it through a stub of its own.
    request.identity.attempt = max(request.identity.attempt, 2)
    error.request = request
    if isinstance(cause, Exception):
        raise error from cause
    raise cause from error
