"""A request that another thread can abort."""

import contextlib
import socket
import struct
import time

from urllib3 import HTTPConnectionPool
from urllib3.connection import HTTPSConnection

_CHUNK_BYTES = 16 << 10
# With this SO_LINGER value, closing a socket discards its unsent bytes.
_ZERO_LINGER = struct.pack("ii", 1, 0)


class AbortableRequest:
    """Controls the only request of pool. last_send_time is the monotonic time at which its upload last advanced."""

    def __init__(self, pool: HTTPConnectionPool) -> None:
        self.last_send_time = time.monotonic()
        self._pool = pool
        self._socket: socket.socket | None = None
        self._is_aborted = False
        request = self

        class Connection(HTTPSConnection):
            def send(self, data: bytes) -> None:  # type: ignore[override]
                request._attach_socket(self.sock)
                for offset in range(0, len(data), _CHUNK_BYTES):
                    if request._is_aborted:
                        raise ConnectionAbortedError("the request was aborted")
                    super().send(data[offset : offset + _CHUNK_BYTES])
                    request.last_send_time = time.monotonic()

        pool.ConnectionCls = Connection

    def _attach_socket(self, connected: socket.socket | None) -> None:
        self._socket = connected
        if connected and hasattr(socket, "TCP_NOTSENT_LOWAT"):
            # Otherwise the kernel takes megabytes at once, and last_send_time shows no progress while it sends them.
            with contextlib.suppress(OSError):
                connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _CHUNK_BYTES)

    def abort(self) -> None:
        """End the connection, which makes the node cancel the call. An unsent request is never sent."""
        self._is_aborted = True
        if self._socket:
            with contextlib.suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
            with contextlib.suppress(OSError):
                # After SSLSocket.shutdown, the sending thread would write plain text.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
        self._pool.close()
