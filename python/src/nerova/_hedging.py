"""The repetition of a late request at a second node."""

import contextlib
import functools
import math
import ssl
import threading
import time
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from typing import Any, Generic, TypeVar

from nerova.errors import NerovaError, StatusError

Response = TypeVar("Response")
Result = TypeVar("Result")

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
# A timeout of 0 would make a socket non-blocking.
_MIN_WAIT_SECONDS = 0.001

_current = threading.local()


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
        _current.race = None
        resolve_future()
    return future


class Race(Generic[Response]):
    """A request on the calling thread, and its repetition on another once it is late.

    A thread for each first attempt would double the latency of a read, so a RacingSocket reports its waits instead.
    """

    def __init__(
        self,
        late_seconds: float,
        start_repetition: Callable[[], Future[Response] | None],
        is_final: Callable[[BaseException], bool],
    ) -> None:
        """start_repetition may decline. A failure for which is_final is false says nothing about the other attempt."""
        self._late_time = time.monotonic() + late_seconds
        self._start_repetition = start_repetition
        self._is_final = is_final
        self._repetition: Future[Response] | None = None
        self._has_repetition_won = False
        self.is_first_abandoned = False

    def run_attempts(self, send: Callable[[], Response]) -> Response:
        """Return the first outcome. If both attempts fail, an unknown outcome outweighs a refusal."""
        _current.race = self
        try:
            return send()
        except NerovaError as error:
            if self._repetition is None or self._is_final(error):
                raise
            other = self._repetition.exception()
            if isinstance(other, StatusError) and not self._is_final(other):
                raise
        finally:
            _current.race = None
        return self._repetition.result()

    def wait_for_socket(self, connection: ssl.SSLSocket, operation: Callable[[], Result]) -> Result:
        """Run an operation that can be resumed after a timeout, within the timeout of connection."""
        timeout = connection.gettimeout()
        deadline = time.monotonic() + (math.inf if timeout is None else timeout)
        try:
            while self._late_time < deadline:
                connection.settimeout(max(self._late_time - time.monotonic(), _MIN_WAIT_SECONDS))
                with contextlib.suppress(TimeoutError):
                    return operation()
                self._handle_late_time()
            connection.settimeout(timeout and max(deadline - time.monotonic(), _MIN_WAIT_SECONDS))
            return operation()
        finally:
            connection.settimeout(timeout)

    def _handle_late_time(self) -> None:
        if self._has_repetition_won:
            self.is_first_abandoned = True
            raise ConnectionAbortedError("another node has answered the request")
        self._repetition = self._repetition or self._start_repetition()
        is_open = self._repetition is not None
        if self._repetition and self._repetition.done():
            error = self._repetition.exception()
            is_open = self._has_repetition_won = error is None or self._is_final(error)
        self._late_time = time.monotonic() + _RACE_SECONDS if is_open else math.inf


class RacingSocket(ssl.SSLSocket):
    """Lets the calling thread's Race, if any, interrupt a handshake or a read."""

    def do_handshake(self, block: bool = False) -> None:
        self._run_operation(functools.partial(super().do_handshake, block))

    def read(self, len: int = 1024, buffer: Any = None) -> Any:  # noqa: ANN401 - The result depends on buffer.
        return self._run_operation(functools.partial(super().read, len, buffer))

    def _run_operation(self, operation: Callable[[], Result]) -> Result:
        race: Race[object] | None = getattr(_current, "race", None)
        return race.wait_for_socket(self, operation) if race else operation()
