"""HTTP requests to a company's nodes, with retries, failover and monotonic reads."""

import dataclasses
import random
import ssl
import threading
import time
from collections.abc import Callable, Mapping
from typing import TypeVar
from urllib.parse import urlencode

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from nerova._codec import decode_message, encode_value
from nerova.document import parse_json
from nerova.errors import NerovaError, NotFoundError, StatusCode, StatusError
from nerova.messages import Error
from nerova.profile import Profile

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


class UnknownOutcomeError(NerovaError):
    """A node may have received the request, but gave no final answer."""


@dataclasses.dataclass(frozen=True)
class Attempt:
    node_url: str
    timeout_seconds: float


def format_target(path: str, parameters: Mapping[str, object]) -> str:
    """Return the request target of path, without the parameters that have their zero value."""
    query = {name: "true" if value is True else encode_value(value) for name, value in parameters.items() if value}
    return f"/v1/{path}?{urlencode(query, doseq=True)}".removesuffix("?")


def create_status_error(error: Error) -> StatusError:
    error_type = NotFoundError if error.code == StatusCode.NOT_FOUND else StatusError
    return error_type(error.code, error.message, error.invalid_transactions)


def is_retryable(error: StatusError) -> bool:
    return error.code in _RETRYABLE_CODES


def _parse_position(position: str) -> tuple[int, int]:
    """Return the generation and the index of position."""
    chain, _, index = position.partition(":")
    return int(chain.partition(".")[2] or 1), int(index)


def _is_unsent(error: HTTPError) -> bool:
    """Report whether error occurred before any byte of the request was sent."""
    is_untrusted = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)
    return is_untrusted or isinstance(error, ConnectTimeoutError)  # That includes a refused connection.


class Transport:
    """Stays with one node, chosen at random, until an attempt there fails. It is thread-safe."""

    def __init__(self, profile: Profile, timeout_seconds: float) -> None:
        self._node_urls = random.sample(profile.node_urls, len(profile.node_urls))
        self._headers = {"Authorization": f"Bearer {profile.token}"} if profile.token else {}
        self._timeout_seconds = timeout_seconds
        tls_context = profile.create_tls_context()
        self._pools = {
            url: urllib3.connection_from_url(
                url, ssl_context=tls_context, retries=False, maxsize=_MAX_IDLE_CONNECTION_COUNT
            )
            for url in self._node_urls
        }
        self._lock = threading.Lock()
        self._is_closed = False
        self.observed_position = ""

    def close(self) -> None:
        self._is_closed = True
        for pool in self._pools.values():
            pool.close()

    def leave_node(self, node_url: str) -> None:
        """Make the next node current, unless another thread has left node_url already."""
        with self._lock:
            if self._node_urls[0] == node_url:
                self._node_urls = [*self._node_urls[1:], node_url]

    def run_with_failover(
        self, run_attempt: Callable[[Attempt], Response], attempt_seconds: float = _INITIAL_ATTEMPT_SECONDS
    ) -> Response:
        """Repeat run_attempt until it succeeds, fails permanently, or the timeout has passed.

        Once an attempt has had an unknown outcome, the call cannot end with StatusError, because a later refusal
        says nothing about that attempt.
        """
        deadline = time.monotonic() + self._timeout_seconds
        backoff_seconds = _INITIAL_BACKOFF_SECONDS
        has_unknown_outcome = False
        failure: NerovaError = StatusError(StatusCode.DEADLINE_EXCEEDED, "timeout_seconds passed before any attempt")
        attempt_count = 0
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            attempt = Attempt(self._node_urls[0], min(attempt_seconds, max(remaining_seconds, _MIN_ATTEMPT_SECONDS)))
            attempt_count += 1
            is_round_complete = attempt_count % len(self._node_urls) == 0
            try:
                return run_attempt(attempt)
            except UnknownOutcomeError as error:
                failure = error
                has_unknown_outcome = True
            except StatusError as error:
                failure = error
                if not is_retryable(error) or (error.code == StatusCode.UNIMPLEMENTED and is_round_complete):
                    break
            self.leave_node(attempt.node_url)
            elapsed_seconds = remaining_seconds - (deadline - time.monotonic())
            attempt_seconds = max(attempt_seconds, _ATTEMPT_GROWTH_FACTOR * elapsed_seconds)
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
        if self._is_closed:
            raise StatusError(StatusCode.FAILED_PRECONDITION, "the client is closed")
        headers = dict(self._headers)
        if body is None and self.observed_position:
            headers["nerova-minimum-position"] = self.observed_position
        try:
            response = self._pools[attempt.node_url].urlopen(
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
            if response.status >= 300:
                raise _parse_error(attempt, response)
        except HTTPError as error:
            message = f"node {attempt.node_url}: {error}"
            if _is_unsent(error):
                raise StatusError(StatusCode.UNAVAILABLE, message) from error
            raise UnknownOutcomeError(message) from error
        if position := response.headers.get("nerova-position"):
            with self._lock:
                self.observed_position = max(position, self.observed_position or position, key=_parse_position)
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
