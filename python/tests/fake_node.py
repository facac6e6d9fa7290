"""An HTTPS server whose answers a test decides."""

import contextlib
import json
import ssl
import threading
from collections.abc import Callable, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from nerova import Client, Profile


class Exchange(BaseHTTPRequestHandler):
    """One request. If it gets no answer, its connection is closed."""

    node_name: str

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers["Content-Length"]))

    def send_json(
        self, status: int, body: object, position: str = "", headers: Mapping[str, str] | None = None
    ) -> None:
        data = json.dumps(body).encode() + b"\n"
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        self.send_header("nerova-position", position)
        for name, value in (headers or {}).items():
            self.send_header(name, value)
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
    directory: Path, handle_request: Callable[[Exchange], None], timeout_seconds: float = 60, node_count: int = 1
) -> Iterator[Client]:
    """Yield the client of the nodes node0, node1..., which pass each request to handle_request. It starts at node0."""
    certificate_file = directory / "node.pem"
    write_certificate(certificate_file)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_file)
    with contextlib.ExitStack() as stack:
        names = {}
        for index in range(node_count):
            members = {"do_GET": handle_request, "do_POST": handle_request, "node_name": f"node{index}"}
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), type("Handler", (Exchange,), members)))
            server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
            threading.Thread(target=server.serve_forever, daemon=True).start()
            stack.callback(server.shutdown)
            names[f"https://127.0.0.1:{server.server_port}"] = f"node{index}"
        profile = Profile(
            node_urls=list(names), node_names=names, ca_file=certificate_file, token="test", server_name="node"
        )
        with Client(profile, timeout_seconds=timeout_seconds) as client:
            client._transport._node_urls = list(names)
            yield client
