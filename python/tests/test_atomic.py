"""Atomic requests on a running cluster."""

from sandbox import Sandbox
from test_receipt_cluster import CONTAINER, check_against_api

from nerova import Client, CustodyOperation, Transaction
from nerova.receipt import verify_receipt


def test_atomic_request_commits_wholly_or_changes_nothing(consortium: Sandbox, carrier: Client) -> None:
    registration = Transaction(register=CustodyOperation(container=CONTAINER))
    handoff = Transaction(handoff=CustodyOperation(container=CONTAINER, to="port1", location="NLRTM"))
    rejected = carrier.submit(registration, handoff, registration, atomic=True)
    assert [result.code for result in rejected.results] == ["atomic_aborted", "atomic_aborted", "already_registered"]
    committed = carrier.submit(registration, handoff, atomic=True)
    assert committed.status == "COMMITTED"

    receipt = carrier.get_receipt(container=CONTAINER, disclose=[committed.results[1].position])
    entries = verify_receipt(consortium.read_genesis(), receipt).entries
    assert len(entries) == len(committed.results)
    for index, entry in enumerate(entries):
        check_against_api(entry, carrier)
        assert entry.transaction
        payload = entry.transaction.custody
        assert payload
        assert (payload.atomic_index, payload.atomic_count) == (index, len(entries))
