"""Client profiles, in the format that the command line and the Go SDK read."""

import dataclasses
import logging
import os
import ssl
import time
import tomllib
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from nerova.errors import ProfileError

_PROFILE_FIELDS = dict.fromkeys(["company", "ca_file", "server_name", "token", "token_file", "certificate_file"], str)
_NODE_FIELDS = dict.fromkeys(["name", "grpc_address", "http_url"], str)
_RELOAD_INTERVAL_SECONDS = 1.0


@dataclasses.dataclass(frozen=True, kw_only=True)
class Profile:
    """A company's nodes, its CA and a credential."""

    node_urls: Sequence[str]
    # Without it, the system's roots are trusted.
    ca_file: Path | None = None
    # The name to verify in the nodes' certificates, in place of the host of each URL.
    server_name: str = ""
    company: str = ""
    token: str = dataclasses.field(default="", repr=False)
    # A client certificate with its key.
    certificate_file: Path | None = None
    # The name of the node at each URL. Without it, the client cannot follow a node's advice to use another.
    node_names: Mapping[str, str] = dataclasses.field(default_factory=dict, hash=False)

    def __post_init__(self) -> None:
        if not self.node_urls or not all(url.startswith("https://") for url in self.node_urls):
            raise ProfileError(f"the nodes' http_url values are {self.node_urls}, expected one or more https:// URLs")
        if not self.token and self.certificate_file is None:
            raise ProfileError("expected token, token_file or certificate_file")
        if not (self.token.isascii() and self.token.isprintable()):
            raise ProfileError("token has a character that is not printable ASCII")

    def create_tls_context(self) -> ssl.SSLContext:
        """Return a context that trusts only ca_file, if there is one."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        try:
            if self.ca_file is None:
                context.load_default_certs()
            else:
                context.load_verify_locations(self.ca_file)
        except OSError as error:
            raise ProfileError(f"ca_file {self.ca_file}: {error}") from error
        if self.certificate_file is not None:
            try:
                context.load_cert_chain(self.certificate_file)
            except OSError as error:
                raise ProfileError(f"certificate_file {self.certificate_file}: {error}") from error
        return context


class ProfileSource:
    """A valid profile with its TLS context. One that was given as a path follows its files. It is not thread-safe."""

    def __init__(self, source: Profile | str | os.PathLike[str]) -> None:
        self._path = None if isinstance(source, Profile) else Path(source).absolute()
        self.profile = source if isinstance(source, Profile) else load_profile(source)
        self._tls_files = _read_tls_files(self.profile)
        self.tls_context = self.profile.create_tls_context()
        self._load_time = time.monotonic()
        self._last_error = ""

    def reload_files(self, *, is_forced: bool) -> bool:
        """Read the files if is_forced or the last read is old, and report whether they have new valid contents."""
        if self._path is None or (not is_forced and time.monotonic() - self._load_time < _RELOAD_INTERVAL_SECONDS):
            return False
        self._load_time = time.monotonic()
        try:
            profile = load_profile(self._path)
            if profile.company != self.profile.company:
                raise ProfileError(f"company is {profile.company!r}, expected it to stay {self.profile.company!r}")
            tls_files = _read_tls_files(profile)
            is_changed = (profile, tls_files) != (self.profile, self._tls_files)
            if is_changed:
                self.tls_context = profile.create_tls_context()
                self.profile, self._tls_files = profile, tls_files
        except ProfileError as error:
            if str(error) != self._last_error:
                logging.getLogger("nerova").error("reload failed; the previous profile stays in use: %s", error)
            self._last_error = str(error)
            return False
        self._last_error = ""
        return is_changed


def _read_tls_files(profile: Profile) -> list[bytes]:
    contents = []
    for name, path in (("ca_file", profile.ca_file), ("certificate_file", profile.certificate_file)):
        try:
            contents.append(Path(path).read_bytes() if path else b"")
        except OSError as error:
            raise ProfileError(f"{name} {path}: {error}") from error
    return contents


def load_profile(path: str | os.PathLike[str]) -> Profile:
    """Read the TOML profile at path. Its relative paths start at its directory."""
    directory = Path(path).absolute().parent
    try:
        table = tomllib.loads(_read_text(Path(path)))
        _check_fields(table, {**_PROFILE_FIELDS, "nodes": list})
        nodes = table.get("nodes", [])
        for node in nodes:
            _check_fields(node, _NODE_FIELDS)
        token = table.get("token", "")
        if not token and table.get("token_file"):
            token = _read_text(directory / table["token_file"])
        named_urls = [(node["http_url"].rstrip("/"), node.get("name", "")) for node in nodes if node.get("http_url")]
        return Profile(
            node_urls=[url for url, _ in named_urls],
            node_names={url: name for url, name in named_urls if name},
            ca_file=directory / table["ca_file"] if table.get("ca_file") else None,
            server_name=table.get("server_name", ""),
            company=table.get("company", ""),
            token=token.strip(),
            certificate_file=directory / table["certificate_file"] if table.get("certificate_file") else None,
        )
    except (OSError, ValueError, ProfileError) as error:
        raise ProfileError(f"profile {path}: {error}") from error


def _read_text(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig")


def _check_fields(table: object, field_types: dict[str, Any]) -> None:
    if not isinstance(table, dict):
        raise ProfileError("an element of nodes is not a table")
    for name, value in table.items():
        if name not in field_types:
            raise ProfileError(f"unknown field {name!r}, expected one of {', '.join(field_types)}")
        if not isinstance(value, field_types[name]):
            raise ProfileError(f"{name} has type {type(value).__name__}, expected {field_types[name].__name__}")
