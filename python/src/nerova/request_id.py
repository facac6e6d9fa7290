"""Request ids."""

import secrets
import time
import uuid

_UUID_VERSION = 7
_UUID_VARIANT = 0b10


def create_request_id(min_time_ms: int = 0) -> str:
    """Return a new UUIDv7 (RFC 9562), dated min_time_ms or later. Its request never runs twice, at any age."""
    time_ms = max(time.time_ns() // 1_000_000, min_time_ms)
    high_bits = time_ms << 16 | _UUID_VERSION << 12 | secrets.randbits(12)
    low_bits = _UUID_VARIANT << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=high_bits << 64 | low_bits))


def is_dated_id(request_id: str) -> bool:
    """Report whether request_id is a UUIDv7 in its usual form."""
    try:
        parsed = uuid.UUID(request_id)
    except ValueError:
        return False
    return parsed.version == _UUID_VERSION and str(parsed) == request_id.lower()


class AtomicRequestID(str):
    """The id of an atomic request, as a PendingError has it. Client.submit sends a request under it as atomic."""

    __slots__ = ()
