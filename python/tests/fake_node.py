"""An HTTPS server whose answers a test decides."""

import contextlib
import json
import ssl
import threading
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from nerova import Client, Profile


class Exchange(BaseHTTPRequestHandler):
    """One request. If it gets no answer, its connection is closed."""

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def send_json(self, status: int, body: object, position: str = "") -> None:
        data = json.dumps(body).encode() + b"\n"
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.send_header("nerova-position", position)
        self.end_headers()
        self.wfile.write(data)

    def wait_for_disconnection(self) -> None:
        with contextlib.suppress(OSError):
            self.rfile.read()


def write_certificate(path: Path) -> None:
    """Write a self-signed certificate for the name node, and its key."""
    key, name = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string("CN=node")
    now, day = datetime.now(UTC), timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    certificate = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName("node")]), critical=False)
    encoding = serialization.Encoding.PEM
    encoded_key = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(certificate.sign(key, hashes.SHA256()).public_bytes(encoding) + encoded_key)


@contextlib.contextmanager
def open_fake_client(
    directory: Path, handle_request: Callable[[Exchange], None], timeout_seconds: float = 60
) -> Iterator[Client]:
    """Yield the client of a node that passes each request to handle_request."""
    certificate_file = directory / "node.pem"
    write_certificate(certificate_file)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file)
    handler_type = type("Handler", (Exchange,), {"do_GET": handle_request, "do_POST": handle_request})
    with ThreadingHTTPServer(("127.0.0.1", 0), handler_type) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        node_urls = [f"https://127.0.0.1:{server.server_port}"]
        profile = Profile(node_urls=node_urls, ca_file=certificate_file, token="test", server_name="node")
        try:
            with Client(profile, timeout_seconds=timeout_seconds) as client:
                yield client
        finally:
            server.shutdown()
