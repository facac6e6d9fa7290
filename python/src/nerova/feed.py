"""The resumable feed of a view's entries."""

import os
import time
from collections.abc import Generator, Iterator, Mapping
from typing import Self

from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError

from nerova._codec import decode_message
from nerova._transport import Attempt, Transport, create_status_error, format_target, is_retryable
from nerova.document import parse_json
from nerova.errors import StatusCode
from nerova.messages import Entry, Error

# A node sends a heartbeat every 15 s.
_SILENCE_TIMEOUT_SECONDS = 20.0
_RECONNECT_DELAY_SECONDS = 0.1


class Feed:
    """An endless iterator that returns each entry once and in order, through node failures. It is not thread-safe.

    cursor is the cursor or position of the last returned entry, or else the one at which the feed started. If no node
    answers within the client's timeout, next raises StatusError, and a later call continues at cursor.
    """

    def __init__(self, transport: Transport, cursor: str, parameters: Mapping[str, object]) -> None:
        self.cursor = cursor
        self._transport = transport
        self._parameters = parameters
        self._entries = self._read_stream()
        self._process_id = os.getpid()
        self._is_closed = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Entry:
        if self._process_id != os.getpid():
            # The stream belongs to the process that forked this one.
            self._entries = self._read_stream()
            self._process_id = os.getpid()
        while not self._is_closed:
            if entry := next(self._entries, None):
                self.cursor = entry.cursor or entry.position
                self._transport.observe_position(entry.position)
                return entry
            time.sleep(_RECONNECT_DELAY_SECONDS)
            self._entries = self._read_stream()
        raise StopIteration

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._entries.close()

    def _open_stream(self, attempt: Attempt) -> tuple[str, BaseHTTPResponse]:
        target = format_target("watch", {**self._parameters, "after": self.cursor})
        response = self._transport.send_request(attempt, target, stream_timeout_seconds=_SILENCE_TIMEOUT_SECONDS)
        return attempt.node_url, response

    def _read_stream(self) -> Generator[Entry, None, None]:
        """Yield the entries of one connection, and return when it fails in a way that another node can resolve."""
        node_url, response = self._transport.read_with_failover(self._open_stream)
        with response:
            for line in _read_lines(response):
                fields = parse_json(line)
                if "error" not in fields:
                    yield decode_message(Entry, fields)
                    continue
                error = create_status_error(decode_message(Error, fields["error"]))
                # The next stream has the profile's present token.
                if not is_retryable(error) and error.code != StatusCode.UNAUTHENTICATED:
                    raise error
        self._transport.leave_node(node_url)


def _read_lines(response: BaseHTTPResponse) -> Iterator[bytes]:
    """Yield the complete lines of response, without the heartbeats, until its connection ends or fails."""
    try:
        for line in response:
            if line.endswith(b"\n") and not line.isspace():
                yield line
    except HTTPError:
        return
