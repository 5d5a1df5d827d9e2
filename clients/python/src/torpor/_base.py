"""What the synchronous and the asyncio client share."""

import math
import os
from collections.abc import Iterable
from contextvars import ContextVar
from pathlib import Path

from torpor import _native
from torpor._errors import raise_outcome_unknown
from torpor._types import CommitResult, Data
from torpor.v1 import torpor_pb2

# A key's full queue admits the oldest reservations, so a refused thread or task keeps its age.
_refused_first_try_ms: ContextVar[int | None] = ContextVar("refused_first_try_ms", default=None)


class BaseClient:
    def __init__(
        self,
        endpoints: str | Iterable[str] = "127.0.0.1:7400",
        *,
        zone: str | None = None,
        cluster_id: int | str | None = None,
        tls_dir: str | os.PathLike[str] | None = None,
        timeout: float = 10.0,
    ) -> None:
        """The first request connects, and learns the other nodes.

        `endpoints` holds the HOST:PORT of some nodes, as a list or separated by commas. Reads and
        feeds prefer the replicas in `zone`. `tls_dir` holds ca.crt, tls.crt and tls.key. `timeout`
        limits each request, with all of its resends. No request runs in a cluster other than
        `cluster_id`, which by default is that of the endpoints that answer at the first request
        or, if they disagree, that of their majority.
        """
        items = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        addresses = [item.strip() for item in items if item.strip()]
        if not addresses:
            raise ValueError(f"endpoints is {endpoints!r}; expected at least one HOST:PORT")
        if not 0 < timeout < math.inf:
            raise ValueError(f"timeout is {timeout}; expected a positive, finite number of seconds")
        tls_directory = None if tls_dir is None else Path(tls_dir).absolute()
        if cluster_id is not None and not str(cluster_id).strip().isdecimal():
            raise ValueError(f"cluster_id is {cluster_id!r}; expected the ID in `torpor status`")
        expected_id = None if cluster_id is None else int(cluster_id)
        self._native = _native.Client(addresses, zone, expected_id, tls_directory, timeout)

    def _create_resend(self, request: torpor_pb2.CommitRequest) -> "_native.Call[CommitResult]":
        if not request.HasField("identity"):
            raise ValueError("request has no identity; expected OutcomeUnknownError.request")
        encoded_request = request.SerializeToString()
        try:
            return self._native.resend_commit(encoded_request)
        except BaseException as error:
            raise_outcome_unknown(encoded_request, error)


def open_runner(client: _native.Client, origin: Data, partition_key: Data) -> _native.Runner:
    return client.create_runner(origin, partition_key, _refused_first_try_ms.get())


def close_runner(runner: _native.Runner) -> None:
    if (first_try_ms := runner.close()) != _refused_first_try_ms.get():
        _refused_first_try_ms.set(first_try_ms)
