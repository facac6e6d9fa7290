"""The repetition of a late request at a second node."""

import threading
from collections.abc import Callable, Hashable
from concurrent.futures import Future, as_completed, wait
from typing import TypeVar

from nerova.errors import StatusError

Response = TypeVar("Response")

# A request is late after _LATE_FACTOR times the median latency of its kind.
_LATE_FACTOR = 3
_MIN_LATE_SECONDS = 0.025
_UNKNOWN_LATENCY_SECONDS = 0.05
# Each request moves the estimate of the median by this part.
_MEDIAN_STEP = 1 / 16
# Each request earns one credit, and a repetition costs _REPEAT_COST.
_REPEAT_COST = 20
_INITIAL_CREDIT = 2 * _REPEAT_COST
_MAX_CREDIT = 10 * _REPEAT_COST
# A stalled leader ends the wait of both nodes at once, so the first counts as slow only this long after the second.
_RACE_SECONDS = 0.005


class RepeatPolicy:
    """Decides which requests are repeated. The caller holds a lock."""

    def __init__(self) -> None:
        self._credit = _INITIAL_CREDIT
        self._median_seconds: dict[Hashable, float] = {}

    def begin_request(self, kind: Hashable) -> float:
        """Return the time after which a request of kind is late."""
        self._credit = min(self._credit + 1, _MAX_CREDIT)
        return max(_MIN_LATE_SECONDS, _LATE_FACTOR * self._median_seconds.get(kind, _UNKNOWN_LATENCY_SECONDS))

    def record_latency(self, kind: Hashable, seconds: float) -> None:
        median = self._median_seconds.get(kind, seconds)
        if seconds > median:
            median *= 1 + _MEDIAN_STEP
        elif seconds < median:
            # A first request that waited for an election is forgotten soon.
            median -= max(median * _MEDIAN_STEP, (median - _LATE_FACTOR * seconds) / 2)
        self._median_seconds[kind] = median

    def take_repetition(self) -> bool:
        if self._credit < _REPEAT_COST:
            return False
        self._credit -= _REPEAT_COST
        return True


def start_request(send: Callable[[], Response]) -> Future[Response]:
    """Run send on a new thread, or on this one if the interpreter starts no more threads."""
    future: Future[Response] = Future()

    def resolve_future() -> None:
        try:
            future.set_result(send())
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=resolve_future, name="nerova-request", daemon=True).start()
    except RuntimeError:
        resolve_future()
    return future


def select_attempt(
    first: Future[Response], second: Future[Response], is_final: Callable[[BaseException], bool]
) -> tuple[Future[Response], bool]:
    """Return the attempt that decides the request, and whether the first node was slower than the second.

    A failure for which is_final is false says nothing about the other attempt, so that is awaited. If both fail, an
    unknown outcome outweighs a refusal.
    """
    for future in as_completed([first, second]):
        error = future.exception()
        if error is None or is_final(error):
            return future, not wait([first], _RACE_SECONDS).done
    is_second_refused = isinstance(second.exception(), StatusError)
    return first if is_second_refused or not isinstance(first.exception(), StatusError) else second, False
