"""A cluster of real node processes."""

import dataclasses
import subprocess
from pathlib import Path

from nerova import Client

REPOSITORY = Path(__file__).parents[2]
COMMAND_TIMEOUT_SECONDS = 120


@dataclasses.dataclass(frozen=True)
class Sandbox:
    binary: Path
    directory: Path

    def run_command(self, *arguments: object) -> None:
        subprocess.run([self.binary, *map(str, arguments)], check=True, timeout=COMMAND_TIMEOUT_SECONDS)

    def run_cluster_command(self, *arguments: object) -> None:
        self.run_command("cluster", *arguments, "--dir", self.directory)

    def get_profile_file(self, company: str = "carrier1") -> Path:
        return self.directory / company / "profile.toml"

    def open_client(self, company: str = "carrier1", timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> Client:
        return Client(self.get_profile_file(company), timeout_seconds=timeout_seconds)

    def read_genesis(self) -> bytes:
        return (self.directory / "genesis.json").read_bytes()
