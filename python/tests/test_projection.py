"""The statuses of a history that spans more time or epochs than a sandbox can."""

from datetime import datetime, timedelta

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from nerova.receipt._checkpoint import Configuration, TimeCorrection
from nerova.receipt._custody_output import CustodyOutput
from nerova.receipt._custody_payload import CustodyPayload
from nerova.receipt._entry import VerifiedEntry, VerifiedTransaction
from nerova.receipt._projection import project_history

REQUEST_INDEX, TRANSFER_INDEX, UPGRADE_INDEX = 10, 20, 30


def get_time(day: int) -> datetime:
    return datetime.fromisoformat("2027-01-01T00:00:00Z") + timedelta(days=day)


def create_entry(index: int, day: int, operation: str, action: str, previous_holder_index: int | None) -> VerifiedEntry:
    output = CustodyOutput(
        action=action,
        is_excess_remark=False,
        version=1,
        previous_index=0,
        holder="carrier1",
        previous_holder_index=previous_holder_index,
    )
    transaction = VerifiedTransaction(
        sender="port1",
        commit_time=get_time(day),
        contract="custody",
        payload=b"",
        rejection_code="",
        custody=CustodyPayload(operation=operation),
        custody_output=output,
    )
    return VerifiedEntry(f"shared:{index}", index, "transaction", b"", transaction)


def get_output(entry: VerifiedEntry) -> CustodyOutput:
    assert entry.transaction
    assert entry.transaction.custody_output
    return entry.transaction.custody_output


@pytest.mark.parametrize(
    ("rule_version", "request_day", "transfer_day", "correction_index", "expected_cause"),
    [
        (2, 0, 1, 25, TRANSFER_INDEX),
        (3, 0, 1, 25, TRANSFER_INDEX),
        (3, 0, 8, 25, 0),
        (2, 60, 10, 15, TRANSFER_INDEX),
        (3, 60, 10, 15, 0),
    ],
)
def test_transfer_ends_a_request_that_was_open_in_its_epoch(
    rule_version: int, request_day: int, transfer_day: int, correction_index: int, expected_cause: int
) -> None:
    correction = TimeCorrection(correction_index, from_time=get_time(60), to_time=get_time(2))
    configurations = {
        0: Configuration(rule_version, 0, 1, {}, {}, {}, ()),
        correction_index + 1: Configuration(rule_version, 1, 1, {}, {}, {}, (correction,)),
        UPGRADE_INDEX: Configuration(3, 2, 1, {}, {}, {}, (correction,)),
    }
    entries = [
        create_entry(REQUEST_INDEX, request_day, "receive", "requested", None),
        create_entry(TRANSFER_INDEX, transfer_day, "handoff", "transferred", 1),
    ]
    status = project_history(entries, configurations, None)[REQUEST_INDEX]
    assert (status.state, status.changed_by) == ("expired", expected_cause)


def test_annulment_keeps_a_late_movement_of_an_earlier_registration() -> None:
    signing_keys = {"port1": Ed25519PrivateKey.generate().public_key()}
    registration, transfer, _, second_registration, movement, annulment = entries = [
        create_entry(1, 0, "register", "registered", 0),
        create_entry(2, 0, "handoff", "transferred", 1),
        create_entry(3, 0, "annul", "annulled", 2),  # Its holder is not a member.
        create_entry(4, 0, "register", "registered", 3),
        create_entry(5, 0, "movement", "moved", None),
        create_entry(6, 0, "annul", "annulled", 4),
    ]
    get_output(movement).reference_index = transfer.index
    get_output(annulment).other_party = "port1"
    statuses = project_history(entries, {0: Configuration(3, 0, 1, signing_keys, {}, {}, ())}, None)
    assert [entry for entry in entries if statuses[entry.index].is_effective] == [registration, transfer, movement]
    assert statuses[second_registration.index].state == "annulled"
