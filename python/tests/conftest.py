import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from sandbox import REPOSITORY, Sandbox

from nerova import Client


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> Path:
    path = tmp_path_factory.mktemp("bin") / "nerova"
    subprocess.run(["go", "build", "-o", path, "./cmd/nerova"], cwd=REPOSITORY, check=True)
    return path


def run_sandbox(sandbox: Sandbox, company_count: int, node_count: int) -> Iterator[Sandbox]:
    try:
        sandbox.run_cluster_command("up", "--companies", company_count, "--nodes", node_count)
        yield sandbox
    finally:
        sandbox.run_cluster_command("down", "--delete")


@pytest.fixture
def consortium(binary: Path, tmp_path: Path) -> Iterator[Sandbox]:
    """carrier1, carrier2, port1 and customs1, with one node each."""
    sandbox = Sandbox(binary, tmp_path / "sandbox")
    yield from run_sandbox(sandbox, company_count=4, node_count=1)


@pytest.fixture
def company(binary: Path, tmp_path: Path) -> Iterator[Sandbox]:
    """carrier1 alone, with three nodes."""
    yield from run_sandbox(Sandbox(binary, tmp_path / "sandbox"), company_count=1, node_count=3)


@pytest.fixture
def carrier(consortium: Sandbox) -> Iterator[Client]:
    with consortium.open_client() as client:
        yield client
