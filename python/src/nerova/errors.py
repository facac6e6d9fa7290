"""The package's exceptions."""

import enum
from collections.abc import Sequence

from nerova.messages import InvalidTransaction, Transaction
from nerova.request_id import AtomicRequestID


class StatusCode(enum.IntEnum):
    """The gRPC status codes that a caller can act on. The REST API uses them too."""

    INVALID_ARGUMENT = 3
    DEADLINE_EXCEEDED = 4
    NOT_FOUND = 5
    ALREADY_EXISTS = 6
    PERMISSION_DENIED = 7
    RESOURCE_EXHAUSTED = 8
    FAILED_PRECONDITION = 9
    ABORTED = 10
    UNIMPLEMENTED = 12
    UNAVAILABLE = 14
    UNAUTHENTICATED = 16


class NerovaError(Exception):
    """The base class of the package's exceptions."""


class ProfileError(NerovaError):
    """A profile, or a file that it names, is unreadable or invalid."""


class StatusError(NerovaError):
    """A read failed, or a write was refused. The call wrote nothing."""

    # If the request id has expired: the earliest date for the next ids, in Unix milliseconds.
    min_request_id_time_ms: int = 0
    # A restore or a recovery has lost the position, cursor or page token of the call.
    position_lost: bool = False

    def __init__(self, code: int, message: str, invalid_transactions: Sequence[InvalidTransaction] = ()) -> None:
        super().__init__(code, message, invalid_transactions)
        self.code = code
        self.message = message
        self.invalid_transactions = invalid_transactions

    def __str__(self) -> str:
        return self.message


class NotFoundError(StatusError):
    """The record, container, entry or request does not exist."""


class PendingError(NerovaError):
    """A write has no known outcome, and may still commit. Submit the same transactions with request_id again.

    That request is atomic if this one was. A program that stores request_id as text must store atomic too.
    """

    def __init__(self, request_id: str, reason: str, transactions: Sequence[Transaction]) -> None:
        super().__init__(request_id, reason, transactions)
        self.request_id = request_id
        self.reason = reason
        self.transactions = transactions
        self.atomic = isinstance(request_id, AtomicRequestID)

    def __str__(self) -> str:
        return f"request {self.request_id} may still commit: {self.reason}"


class InvalidReceiptError(NerovaError):
    """A receipt does not prove what it states."""
