"""The Python client of Torpor. Start with `Client`, or with `aio.Client` for asyncio."""

from torpor import aio
from torpor._client import Client
from torpor._errors import (
    ConflictError,
    ContendedError,
    DiskFullError,
    ExpiredError,
    FencedError,
    GapError,
    InvalidArgumentError,
    OutcomeUnknownError,
    OutOfBoundsError,
    OverloadedError,
    PermissionDeniedError,
    TooLargeError,
    TooOldError,
    TorporError,
    UnavailableError,
)
from torpor._feed import Feed
from torpor._transaction import Transaction
from torpor._types import (
    Add,
    AddResult,
    Change,
    CommitResult,
    Condition,
    FailedAdd,
    FailedCondition,
    FeedBatch,
    FeedTransaction,
    Row,
    ScanPage,
)

__all__ = [
    "Add",
    "AddResult",
    "Change",
    "Client",
    "CommitResult",
    "Condition",
    "ConflictError",
    "ContendedError",
    "DiskFullError",
    "ExpiredError",
    "FailedAdd",
    "FailedCondition",
    "Feed",
    "FeedBatch",
    "FeedTransaction",
    "FencedError",
    "GapError",
    "InvalidArgumentError",
    "OutOfBoundsError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "Row",
    "ScanPage",
    "TooLargeError",
    "TooOldError",
    "TorporError",
    "Transaction",
    "UnavailableError",
    "aio",
]
