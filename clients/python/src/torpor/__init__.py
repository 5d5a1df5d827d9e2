"""The Python client of Torpor. Start with `Client`."""

from torpor._add import Add, AddResult, FailedAdd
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
from torpor._feed import Change, Feed, FeedBatch, FeedTransaction
from torpor._messages import CommitResult, Condition, FailedCondition, Row, ScanPage
from torpor._transaction import Transaction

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
]
