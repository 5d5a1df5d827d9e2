"""One exception class for each of the API's stable error codes."""

from typing import NoReturn

from torpor.v1 import torpor_pb2


class TorporError(Exception):
    """The base class, and the class of any `code` that this version does not know."""

    code = "unknown"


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
    """The certificate is refused, or its role or prefixes do not allow the request."""

    code = "permission_denied"


_CLASSES_BY_CODE = {error_class.code: error_class for error_class in TorporError.__subclasses__()}


def create_error(code: str, message: str, is_contended: bool) -> TorporError:
    error_class = ContendedError if is_contended else _CLASSES_BY_CODE.get(code, TorporError)
    error = error_class(f"{code}: {message}")
    error.code = code
    return error


def raise_outcome_unknown(encoded_request: bytes, cause: BaseException) -> NoReturn:
    """`KeyboardInterrupt`, `SystemExit` and `CancelledError` must pass, so they get a cause."""
    request = torpor_pb2.CommitRequest.FromString(encoded_request)
    if isinstance(cause, OutcomeUnknownError):
        cause.request = request
        raise cause
    error = OutcomeUnknownError(
        f"outcome_unknown: transaction {request.identity.id.hex()} may have committed; "
        f"the call was interrupted by {cause!r}"
    )
    error.request = request
    if isinstance(cause, Exception):
        raise error from cause
    raise cause from error
