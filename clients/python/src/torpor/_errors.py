"""One exception class for each of the API's stable error codes."""

from collections.abc import Iterable
from typing import cast

import grpc

from torpor.v1 import torpor_pb2


class TorporError(Exception):
    """The base class, and the class of any `code` that this version does not know."""

    code = "unknown"
    # The request's own contents caused the error, so every store refuses it at any time.
    _is_request_invalid = False
    # With an unknown outcome: the store's refusal of this attempt.
    _refusal: "TorporError | None" = None


class ConflictError(TorporError):
    """Something that the transaction read has changed. Nothing was written."""

    code = "conflict"


class OutcomeUnknownError(TorporError):
    """The write may have committed. `Client.resend_commit(error.request)` returns its outcome."""

    code = "outcome_unknown"
    request: torpor_pb2.CommitRequest


class ExpiredError(TorporError):
    """The commit's retry window has ended. No attempt has committed, and none will."""

    code = "expired"


class UnavailableError(TorporError):
    """A store, a majority or the timestamp service was unreachable until the timeout."""

    code = "unavailable"


class OverloadedError(TorporError):
    """A store's queue was full until the timeout."""

    code = "overloaded"


class ContendedError(OverloadedError):
    """One key has more transactions waiting than it can commit in time. Nothing was written."""


class DiskFullError(TorporError):
    """The disk of a store that holds a written key is nearly full."""

    code = "disk_full"


class TooOldError(TorporError):
    """The history at the timestamp or checkpoint has been collected."""

    code = "too_old"


class GapError(TorporError):
    """The feed has reached writes that a disaster recovery may have lost."""

    code = "gap"


class FencedError(TorporError):
    """A later consumer, or a seek, has taken over the named feed's shard."""

    code = "fenced"


class TooLargeError(TorporError):
    """A key, a value or a transaction is above its limit."""

    code = "too_large"


class InvalidArgumentError(TorporError):
    """The request is malformed."""

    code = "invalid_argument"


class OutOfBoundsError(TorporError):
    """An add of a `run_transaction` body would leave its bounds. Nothing was written."""

    code = "out_of_bounds"


class PermissionDeniedError(TorporError):
    """The certificate's role or prefixes do not allow the request."""

    code = "permission_denied"


class TransportError(UnavailableError):
    """The status came from gRPC itself, so the store may have executed the request."""


class RedirectError(UnavailableError):
    """The endpoint is a placement member, which has executed nothing and has named some stores."""

    store_addresses: list[str]


RETRYABLE_ERRORS = (UnavailableError, OverloadedError, OutcomeUnknownError)

_CLASSES_BY_CODE = {error_class.code: error_class for error_class in TorporError.__subclasses__()}
# The statuses of gRPC itself that prove that a request had no effect, and that a resend has none.
_CLASSES_BY_STATUS = {
    # The request is above the message size limit, and was not decoded.
    grpc.StatusCode.OUT_OF_RANGE: TooLargeError,
    grpc.StatusCode.UNIMPLEMENTED: InvalidArgumentError,
}


def convert_rpc_error(rpc_error: grpc.RpcError, address: str) -> TorporError:
    """Returns the exception for a call that failed at the endpoint `address`."""
    trailers = dict(cast(Iterable[tuple[str, str]], rpc_error.trailing_metadata() or ()))
    message = f"{rpc_error.details()} (endpoint {address})"
    if (addresses := trailers.get("torpor-stores")) is not None:
        redirect = RedirectError(f"unavailable: {message}")
        redirect.store_addresses = [address for address in addresses.split(",") if address]
        return redirect
    if (code := trailers.get("torpor-error-code")) is None:
        error_class = _CLASSES_BY_STATUS.get(rpc_error.code(), TransportError)
        error = error_class(f"{error_class.code}: {message}")
        error._is_request_invalid = error_class is TooLargeError
        return error

    def build_error(code: str) -> TorporError:
        is_contended = code == ContendedError.code and "torpor-contended" in trailers
        error_class = ContendedError if is_contended else _CLASSES_BY_CODE.get(code, TorporError)
        error = error_class(message)
        error.code = code
        return error

    error = build_error(code)
    error._is_request_invalid = "torpor-invalid-commit" in trailers
    if (cause := trailers.get("torpor-cause")) is not None:
        error._refusal = build_error(cause)
    return error


def should_resend(error: TorporError) -> bool:
    """Returns whether another attempt can succeed soon, and would not add to a key's queue."""
    cause = error._refusal or error
    return isinstance(cause, RETRYABLE_ERRORS) and not isinstance(cause, ContendedError)


def is_final_refusal(error: BaseException) -> bool:
    """Returns whether `error` holds for every attempt of a commit, and not only for its own."""
    return isinstance(error, ConflictError | ExpiredError) or (
        isinstance(error, TorporError) and error._is_request_invalid
    )
