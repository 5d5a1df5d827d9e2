"""Probes endpoints: which of them answer, and which cluster they mean, as addresses get reused."""

import contextlib
import queue
from collections.abc import Generator, Iterable, Mapping
from typing import cast

import grpc

from torpor._errors import InvalidArgumentError, OverloadedError, UnavailableError

CLUSTER_HEADER = "torpor-cluster-id"
HEALTH_CHECK_METHOD = "/grpc.health.v1.Health/Check"
# Once one endpoint has named its cluster, the others are skipped after this much silence.
SILENCE_TIMEOUT_S = 0.25
# A proxy need not forward health checks.
ANSWER_CODES = (grpc.StatusCode.OK, grpc.StatusCode.UNIMPLEMENTED)


def discover_cluster_id(channels: Mapping[str, grpc.Channel], timeout: float) -> str | None:
    """Returns the ID of the majority of `channels`, or else the only ID among those that answer.

    Returns None if only proxies answer that forward no health checks.
    """
    voters: dict[str, list[str]] = {}
    failures = []
    overload_error = None
    with contextlib.closing(probe_endpoints(channels, timeout)) as probes:
        for address, call, cluster_id in probes:
            if cluster_id is not None:
                voters.setdefault(cluster_id, []).append(address)
                if len(voters[cluster_id]) > len(channels) // 2:
                    return cluster_id
            elif call.code() not in ANSWER_CODES:
                failures.append(f"{call.details()} (endpoint {address})")
                if call.code() == grpc.StatusCode.RESOURCE_EXHAUSTED:
                    overload_error = OverloadedError(failures[-1])
    if len(voters) > 1:
        owners = ", ".join(f"{addresses[0]} to cluster {it}" for it, addresses in voters.items())
        raise InvalidArgumentError(
            f"invalid_argument: the endpoints belong to different clusters ({owners}); "
            "correct them, or pass cluster_id"
        )
    if len(failures) == len(channels):
        raise overload_error or UnavailableError(f"unavailable: {failures[-1]}")
    return next(iter(voters), None)


def find_answering_address(channels: Mapping[str, grpc.Channel], timeout: float) -> str | None:
    """Prefers the order of `channels` to speed, so that repeated failures lead to each in turn."""
    candidates, answered = list(channels), set()
    with contextlib.closing(probe_endpoints(channels, timeout)) as probes:
        for address, call, _ in probes:
            if call.code() in ANSWER_CODES:
                answered.add(address)
            else:
                candidates.remove(address)
            if candidates and candidates[0] in answered:
                break
    return next((address for address in candidates if address in answered), None)


def probe_endpoints(
    channels: Mapping[str, grpc.Channel], timeout: float
) -> Generator[tuple[str, grpc.Call, str | None], None, None]:
    """Yields each address with its finished health check and its cluster ID, the fastest first."""
    finished: queue.SimpleQueue[object] = queue.SimpleQueue()
    with contextlib.ExitStack() as cleanup, contextlib.suppress(queue.Empty):
        addresses: dict[grpc.Call, str] = {}
        for address, channel in channels.items():
            method: grpc.UnaryUnaryMultiCallable[bytes, bytes]
            method = channel.unary_unary(HEALTH_CHECK_METHOD)
            future = method.future(b"", timeout=timeout)
            future.add_done_callback(finished.put)
            cleanup.callback(future.cancel)
            addresses[future] = address
        silence_timeout = None
        for _ in addresses:
            call = cast(grpc.Call, finished.get(timeout=silence_timeout))
            headers = cast(Iterable[tuple[str, str]], call.initial_metadata() or ())
            if (cluster_id := dict(headers).get(CLUSTER_HEADER)) is not None:
                silence_timeout = SILENCE_TIMEOUT_S
            yield addresses[call], call, cluster_id
