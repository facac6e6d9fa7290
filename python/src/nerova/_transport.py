"""HTTP requests to a company's nodes, with retries, failover and monotonic reads."""

import dataclasses
import math
import os
import random
import ssl
import threading
import time
from collections.abc import Callable, Hashable, Mapping
from concurrent.futures import Future, wait
from typing import TypeVar
from urllib.parse import quote, urlencode

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from nerova._abortable import AbortableRequest
from nerova._codec import decode_message, encode_value
from nerova._hedging import Race, RacingSocket, RepeatPolicy, start_request
from nerova.document import parse_json
from nerova.errors import NerovaError, NotFoundError, StatusCode, StatusError
from nerova.messages import Error
from nerova.profile import Profile, ProfileSource

Response = TypeVar("Response")

# Another node can succeed after these. For UNIMPLEMENTED, that is a node of a later version.
_RETRYABLE_CODES = {
    StatusCode.DEADLINE_EXCEEDED,
    StatusCode.RESOURCE_EXHAUSTED,
    StatusCode.UNAVAILABLE,
    StatusCode.UNIMPLEMENTED,
}
# An attempt may take longer than the previous one did, so that a slow link or a large response still succeeds.
_INITIAL_ATTEMPT_SECONDS = 3.0
_ATTEMPT_GROWTH_FACTOR = 1.5
# A shorter last attempt would replace the cause of the failure with a timeout.
_MIN_ATTEMPT_SECONDS = 1.0
# The backoff follows each round over all nodes.
_INITIAL_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0
_MAX_IDLE_CONNECTION_COUNT = 32
_PROBE_INTERVAL_SECONDS = 0.5
# A larger request may be late for its upload.
_MAX_REPEATED_BYTES = 64 << 10
# After this many writes, which repay a handshake, the client moves to a leader with spare capacity.
_MIN_LEADER_WRITE_COUNT = 32
# For this long, no advice leads back to a node that has failed. The time between two advised moves doubles up to it.
_MAX_MOVE_SECONDS = 60.0
_MIN_MOVE_SECONDS = 0.5


class UnknownOutcomeError(NerovaError):
    """A node may have received the request, but gave no final answer."""


@dataclasses.dataclass(frozen=True)
class Attempt:
    node_url: str
    timeout_seconds: float
    profile: Profile
    # How long a request that may take all of timeout_seconds waits for a silent node.
    silence_seconds: float


def format_target(path: str, parameters: Mapping[str, object]) -> str:
    """Return the request target of path, without the parameters that have their zero value."""
    query = {name: "true" if value is True else encode_value(value) for name, value in parameters.items() if value}
    return f"/v1/{path}?{urlencode(query, doseq=True)}".removesuffix("?")


def create_status_error(error: Error) -> StatusError:
    error_type = NotFoundError if error.code == StatusCode.NOT_FOUND else StatusError
    created = error_type(error.code, error.message, error.invalid_transactions)
    created.min_request_id_time_ms = error.min_request_id_time_ms
    created.position_lost = error.position_lost
    return created


def is_retryable(error: StatusError) -> bool:
    return error.code in _RETRYABLE_CODES


def is_connection_failure(error: NerovaError) -> bool:
    """Report whether error stands for a missing answer, and not for the answer of a node or proxy."""
    return isinstance(error.__cause__, HTTPError)


def _hides_transactions(error: StatusError, earlier: NerovaError) -> bool:
    """Report whether earlier lists transactions, and error only says that a node is down or had too little time."""
    if not isinstance(earlier, StatusError) or not earlier.invalid_transactions or error.invalid_transactions:
        return False
    return is_connection_failure(error) or error.code == earlier.code == StatusCode.UNAVAILABLE


def _parse_position(position: str) -> tuple[int, int]:
    """Return the generation and the index of position."""
    chain, _, index = position.partition(":")
    return int(chain.partition(".")[2] or 1), int(index)


def _is_unsent(error: HTTPError) -> bool:
    """Report whether error occurred before any byte of the request was sent."""
    is_untrusted = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)
    return is_untrusted or isinstance(error, ConnectTimeoutError)  # That includes a refused connection.


class Transport:
    """Stays with one node until an attempt there fails or is late, or the node names a better one.

    It is thread-safe and fork-safe.
    """

    def __init__(self, source: ProfileSource, timeout_seconds: float) -> None:
        self._source = source
        self._timeout_seconds = timeout_seconds
        self._node_urls = random.sample(source.profile.node_urls, len(source.profile.node_urls))
        # A pool that is removed closes its connections once no request uses it.
        self._pools: dict[str, urllib3.HTTPConnectionPool] = {}
        self._lock = threading.Lock()
        self._process_id = os.getpid()
        self._is_closed = False
        self._private_position = ""
        # The last shared entry that a feed has returned, unless _private_position is known to cover it.
        self._shared_position = ""
        self._repeats = RepeatPolicy()
        self._write_count = 0
        self._failure_times: dict[str, float] = {}
        self._move_time = -math.inf
        self._move_seconds = _MIN_MOVE_SECONDS

    def close(self) -> None:
        with self._get_lock():
            self._is_closed = True
            for pool in self._pools.values():
                pool.close()

    def _get_lock(self) -> threading.Lock:
        """Return the lock. After a fork, first replace it and the connections, whose responses either process gets."""
        if self._process_id != os.getpid():
            self._lock = threading.Lock()
            self._pools = {}
            self._process_id = os.getpid()
        return self._lock

    def reload_profile(self, *, is_forced: bool = False) -> Profile:
        """Return the latest valid profile, which later attempts use."""
        with self._get_lock():
            if self._source.reload_files(is_forced=is_forced):
                node_urls = self._source.profile.node_urls
                self._node_urls = random.sample(node_urls, len(node_urls))
                self._pools = {}
            return self._source.profile

    def _get_pool(self, node_url: str, *, is_exclusive: bool = False) -> urllib3.HTTPConnectionPool:
        """Return the shared pool of node_url, or with is_exclusive a new one that the caller must close."""
        with self._get_lock():
            if self._is_closed:
                raise StatusError(StatusCode.FAILED_PRECONDITION, "the client is closed")
            pools = {} if is_exclusive else self._pools
            if node_url not in pools:
                self._source.tls_context.sslsocket_class = RacingSocket
                pools[node_url] = urllib3.connection_from_url(
                    node_url,
                    ssl_context=self._source.tls_context,
                    server_hostname=self._source.profile.server_name or None,
                    retries=False,
                    maxsize=_MAX_IDLE_CONNECTION_COUNT,
                )
            return pools[node_url]

    def leave_node(self, node_url: str, *, keeps_connections: bool = False) -> None:
        """Make the next node current, unless another thread has left node_url already.

        If node_url is a load balancer, only a new connection reaches another node.
        """
        with self._get_lock():
            if self._node_urls[0] == node_url:
                self._node_urls = [*self._node_urls[1:], node_url]
            self._failure_times[node_url] = time.monotonic()
            if not keeps_connections:
                self._pools.pop(node_url, None)

    def _follow_advice(self, attempt: Attempt, headers: Mapping[str, str]) -> None:
        """Move to the leader while it has spare capacity, and away from a slow node or a busy leader."""
        names = attempt.profile.node_names
        preferred = headers.get("nerova-preferred-node", "") if self._write_count >= _MIN_LEADER_WRITE_COUNT else ""
        avoided = headers.get("nerova-avoided-nodes", "").split(",")
        name = names.get(attempt.node_url)
        if name is None or name == preferred or not (preferred or name in avoided):
            return
        with self._get_lock():
            now = time.monotonic()
            if self._node_urls[0] != attempt.node_url or now < self._move_time + self._move_seconds:
                return
            usable = [
                url
                for url in self._node_urls[1:]
                if url in names
                and names[url] not in avoided
                and now > self._failure_times.get(url, -math.inf) + _MAX_MOVE_SECONDS
            ]
            if better := [url for url in usable if names[url] == preferred] or (usable if name in avoided else []):
                self._node_urls = [better[0], *(url for url in self._node_urls if url != better[0])]
                is_recurring = now < self._move_time + 2 * _MAX_MOVE_SECONDS
                self._move_seconds = (
                    min(2 * self._move_seconds, _MAX_MOVE_SECONDS) if is_recurring else _MIN_MOVE_SECONDS
                )
                self._move_time = now

    def observe_position(self, position: str) -> None:
        """Make later reads include the private or shared entry at position."""
        with self._get_lock():
            if position.partition(":")[0].partition(".")[0] == "shared":
                self._shared_position = max(position, self._shared_position or position, key=_parse_position)
            else:
                self._private_position = max(position, self._private_position or position, key=_parse_position)

    def compute_deadline(self) -> float:
        """Return the time.monotonic() at which a call that starts now ends."""
        return time.monotonic() + self._timeout_seconds

    def run_with_failover(
        self,
        run_attempt: Callable[[Attempt], Response],
        attempt_seconds: float = _INITIAL_ATTEMPT_SECONDS,
        *,
        seeks_later_version: bool = True,
        batch_length: int = 0,
        deadline: float | None = None,
    ) -> Response:
        """Repeat run_attempt until it succeeds, fails permanently, or the timeout has passed.

        Once an attempt has had an unknown outcome, the call cannot end with StatusError, because a later refusal
        says nothing about that attempt. UNIMPLEMENTED is permanent after a round over all nodes, or at once if
        seeks_later_version is false. A deadline from compute_deadline lets several runs share one timeout.
        A refusal that names only a part of batch_length transactions is not repeated while the batch can be divided.
        """
        deadline = deadline or self.compute_deadline()
        backoff_seconds = _INITIAL_BACKOFF_SECONDS
        silence_seconds = _INITIAL_ATTEMPT_SECONDS
        has_unknown_outcome = False
        failure: NerovaError = StatusError(StatusCode.DEADLINE_EXCEEDED, "timeout_seconds passed before any attempt")
        unimplemented: StatusError | None = None
        attempt_count = 0
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            timeout_seconds = min(attempt_seconds, max(remaining_seconds, _MIN_ATTEMPT_SECONDS))
            profile = self.reload_profile()
            attempt = Attempt(self._node_urls[0], timeout_seconds, profile, min(silence_seconds, timeout_seconds))
            attempt_count += 1
            is_round_complete = attempt_count % len(self._node_urls) == 0
            is_overloaded = False
            try:
                return run_attempt(attempt)
            except UnknownOutcomeError as error:
                failure = error
                has_unknown_outcome = True
            except StatusError as error:
                if not _hides_transactions(error, failure):
                    failure = error
                if error.code == StatusCode.UNAUTHENTICATED and self.reload_profile(is_forced=True) is not profile:
                    continue
                is_divisible = 0 < len(error.invalid_transactions) < batch_length and not has_unknown_outcome
                if is_divisible or not is_retryable(error):
                    break
                is_overloaded = error.code == StatusCode.RESOURCE_EXHAUSTED
                if error.code == StatusCode.UNIMPLEMENTED:
                    unimplemented = error
            if unimplemented and not seeks_later_version:
                break
            self.leave_node(attempt.node_url, keeps_connections=is_overloaded)
            if unimplemented and is_round_complete:
                failure = unimplemented
                break
            elapsed_seconds = remaining_seconds - (deadline - time.monotonic())
            attempt_seconds = max(attempt_seconds, _ATTEMPT_GROWTH_FACTOR * elapsed_seconds)
            if elapsed_seconds >= silence_seconds:
                silence_seconds *= _ATTEMPT_GROWTH_FACTOR
            if is_round_complete:
                time.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
                backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
        if has_unknown_outcome:
            raise UnknownOutcomeError(str(failure)) from failure
        raise failure

    def read_with_failover(self, run_attempt: Callable[[Attempt], Response]) -> Response:
        """Repeat run_attempt, which writes nothing. Every failure is a StatusError."""

        def run_read(attempt: Attempt) -> Response:
            try:
                return run_attempt(attempt)
            except UnknownOutcomeError as error:
                raise StatusError(StatusCode.UNAVAILABLE, str(error)) from error

        return self.run_with_failover(run_read)

    def send_request(
        self, attempt: Attempt, target: str, body: bytes | None = None, *, stream_timeout_seconds: float = 0
    ) -> urllib3.BaseHTTPResponse:
        """Send one GET, or a POST if there is a body. Raise StatusError or UnknownOutcomeError if it fails.

        With stream_timeout_seconds, the caller reads the response body, and each read has that timeout.
        """
        if body is not None:
            self._write_count += 1
            return self._send_http(attempt, target, body)
        self._resolve_shared_position(attempt)
        return self._send_http(attempt, target, None, self._private_position, stream_timeout_seconds)

    def send_repeatable_request(
        self, attempt: Attempt, kind: Hashable, target: str, body: bytes | None = None
    ) -> urllib3.BaseHTTPResponse:
        """Do send_request, and repeat it at the next node if it takes much longer than most requests of kind."""
        other_urls = [url for url in self._node_urls if url != attempt.node_url]
        if not other_urls or len(body or b"") > _MAX_REPEATED_BYTES:
            return self.send_request(attempt, target, body)
        with self._get_lock():
            late_seconds = self._repeats.begin_request(kind)

        def start_repetition() -> Future[urllib3.BaseHTTPResponse] | None:
            with self._get_lock():
                if not self._repeats.take_repetition():
                    return None
            repetition = dataclasses.replace(attempt, node_url=other_urls[0])
            return start_request(lambda: self.send_request(repetition, target, body))

        start_time = time.monotonic()
        race = Race(late_seconds, start_repetition, lambda error: body is None and isinstance(error, NotFoundError))
        try:
            return race.run_attempts(lambda: self.send_request(attempt, target, body))
        finally:
            with self._get_lock():
                self._repeats.record_latency(kind, time.monotonic() - start_time)
            if race.is_first_abandoned:
                self.leave_node(attempt.node_url)

    def _resolve_shared_position(self, attempt: Attempt) -> None:
        """Observe a private position that covers the shared one, because a read's header has only one position."""
        position = self._shared_position
        if not position:
            return
        try:
            # This page is empty, so the node reads no entry, which could be in an unreachable archive.
            self._send_http(attempt, format_target("entries", {"view": "shared", "after": "now"}), None, position)
        except StatusError as error:
            # An offline recovery can remove the entry, and a new token can exclude all shared entries.
            if error.code not in (StatusCode.INVALID_ARGUMENT, StatusCode.PERMISSION_DENIED):
                raise
        with self._get_lock():
            if self._shared_position == position:
                self._shared_position = ""

    def send_long_request(
        self, attempt: Attempt, target: str, body: bytes, *, decision_id: str = ""
    ) -> urllib3.BaseHTTPResponse:
        """Send one POST that may take the whole attempt.

        Abort it once the node neither answers a health check nor receives more of body for attempt.silence_seconds.
        The request has no id, so the node could otherwise run it after a later attempt or call.
        """
        pool = self._get_pool(attempt.node_url, is_exclusive=True)
        request = AbortableRequest(pool)
        probe = dataclasses.replace(attempt, timeout_seconds=attempt.silence_seconds)
        try:
            future = start_request(lambda: self._send_http(attempt, target, body, pool=pool, decision_id=decision_id))
            while not wait([future], _PROBE_INTERVAL_SECONDS).done:
                probe_time = time.monotonic()
                try:
                    self._send_http(probe, "/healthz")
                except NerovaError as error:
                    if is_connection_failure(error) and request.last_send_time < probe_time and not future.done():
                        raise UnknownOutcomeError(str(error)) from error
            return future.result()
        finally:
            request.abort()

    def _send_http(
        self,
        attempt: Attempt,
        target: str,
        body: bytes | None = None,
        minimum_position: str = "",
        stream_timeout_seconds: float = 0,
        pool: urllib3.HTTPConnectionPool | None = None,
        decision_id: str = "",
    ) -> urllib3.BaseHTTPResponse:
        headers = {"Authorization": f"Bearer {attempt.profile.token}"} if attempt.profile.token else {}
        if attempt.profile.company:
            headers["nerova-company"] = quote(attempt.profile.company)
        if minimum_position:
            headers["nerova-minimum-position"] = minimum_position
        if decision_id:
            headers["nerova-decision-id"] = decision_id
        try:
            response = (pool or self._get_pool(attempt.node_url)).urlopen(
                "GET" if body is None else "POST",
                target,
                body,
                headers,
                redirect=False,
                timeout=urllib3.Timeout(
                    connect=attempt.timeout_seconds, read=stream_timeout_seconds or attempt.timeout_seconds
                ),
                preload_content=not stream_timeout_seconds,
            )
            # An error has a position too: NOT_FOUND can show a deletion.
            if position := response.headers.get("nerova-position"):
                self.observe_position(position)
            self._follow_advice(attempt, response.headers)
            if response.status >= 300:
                raise _parse_error(attempt, response)
        except HTTPError as error:
            message = f"node {attempt.node_url}: {error}"
            if _is_unsent(error):
                raise StatusError(StatusCode.UNAVAILABLE, message) from error
            raise UnknownOutcomeError(message) from error
        return response


def _parse_error(attempt: Attempt, response: urllib3.BaseHTTPResponse) -> NerovaError:
    try:
        error = decode_message(Error, parse_json(response.data))
        if min(StatusCode) <= error.code <= max(StatusCode):
            return create_status_error(error)
    except (ValueError, TypeError, AttributeError):
        pass
    # The answer is a proxy's, which may have forwarded the request.
    return UnknownOutcomeError(f"node {attempt.node_url}: HTTP status {response.status}: {response.data[:200]!r}")
