"""Operators and holds at one site, through the client and in the receipts of both verifiers."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from sandbox import Sandbox
from test_generated_receipts import compare_verifiers
from test_receipt_cluster import CONTAINER, Step, check_against_api, run_steps, wait_for_disclosures

from nerova import Client, CustodyOperation, StatusError, Transaction
from nerova.receipt import verify_receipt

LEASE_STEPS: list[Step] = [
    ("carrier1", "register", {}, "registered"),
    ("carrier1", "assign_operator", {"to": "port1"}, "operator_assigned"),
    ("port1", "cancel_operator", {}, "operator_cancelled"),
    ("carrier1", "assign_operator", {"to": "carrier2", "expected_version": 1}, "operator_assigned"),
    ("carrier2", "accept_operator", {"company": "carrier1"}, "operator_accepted"),
    ("carrier2", "end_operator", {}, "operator_ended"),
    ("carrier1", "assign_operator", {"to": "carrier2"}, "operator_assigned"),
    ("carrier2", "accept_operator", {}, "operator_accepted"),
    ("customs1", "hold", {"hold_site": "role:customs", "remark": "scan"}, "held"),
    ("carrier1", "handoff", {"to": "port1", "event_type": "LOAD", "seals": ["7"]}, "transferred"),
    ("carrier2", "assign_operator", {"to": "port1"}, "operator_assigned"),
]
ANNULMENT_STEPS: list[Step] = [
    ("carrier1", "annul", {}, "annulment_approved"),
    ("carrier2", "annul", {}, "annulment_approved"),
    ("port1", "annul", {}, "annulled"),
]


@pytest.fixture
def sandbox(binary: Path, tmp_path: Path) -> Iterator[Sandbox]:
    started = Sandbox(binary, tmp_path / "sandbox")
    try:
        started.run_cluster_command("up", "--companies", 4, "--nodes", 1, "--rule-version", 6)
        yield started
    finally:
        started.run_cluster_command("down", "--delete")


def test_lease_in_queries_and_receipts(sandbox: Sandbox) -> None:
    position = wait_for_disclosures(sandbox, run_steps(sandbox, LEASE_STEPS)[-1])
    with sandbox.open_client("carrier2") as lessee:
        (container,) = lessee.list_containers(owner="carrier2", assigned_to="port1", minimum_position=position)
        assert container.assignment
        assert (container.operator, container.assignment.assigner) == ("carrier2", "carrier2")
        assert [(hold.site, hold.reason) for hold in container.holds] == [("role:customs", "scan")]

        position = run_steps(sandbox, ANNULMENT_STEPS)[-1]
        document = lessee.get_receipt(container=CONTAINER, disclose=["all", "superseded"], minimum_position=position)
        for entry in verify_receipt(sandbox.read_genesis(), document).entries:
            check_against_api(entry, lessee)
    assert compare_verifiers(sandbox, document) >= {action for *_, action in LEASE_STEPS + ANNULMENT_STEPS}


def test_version_5_names_the_upgrade(carrier: Client) -> None:
    with pytest.raises(StatusError, match="governance upgrade-rules"):
        carrier.submit(Transaction(assign_operator=CustodyOperation(container=CONTAINER, to="carrier2")))
