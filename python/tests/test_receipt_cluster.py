"""Verification of a running cluster's receipts, compared with what its API says about the same entries."""

import dataclasses
import json
import subprocess
import time
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from sandbox import Sandbox

from nerova import Client, CustodyOperation, Delete, Increment, Put, StatusError, Transaction, Update
from nerova.messages import HolderCondition, VersionCondition
from nerova.receipt import Details, InvalidReceiptError, RecordClause, VerifiedEntry, VerifiedReceipt, verify_receipt

CONTAINER = "CSQU3054383"
FUTURE_TIME = datetime.now(UTC).replace(microsecond=0) + timedelta(days=1)
DETAILS = {
    "load": "laden", "seals": ["0047", "A-1", "9" * 32], "location": "NLRTM", "remark": "Tür\n\tverbeult",
    "outside_party": "Jansen", "vessel": "9811000", "voyage": "051W", "facility": "ECT",
}  # fmt: skip
EVENT = {"event_type": "DISC", "event_time": "2026-07-01T14:00:00-03:30", **DETAILS}
# The sender, the operation, its arguments and the expected action. A reference counts steps back.
Step = tuple[str, str, dict[str, Any], str]
STEPS: list[Step] = [
    ("carrier1", "register", {"visibility": "public", **DETAILS}, "registered"),
    ("carrier1", "movement", {"visibility": "public", **EVENT, "vessel": "", "voyage": "", "facility": ""}, "moved"),
    ("carrier1", "handoff", {"to": "port1", "immediate": True, "deadline": FUTURE_TIME, **EVENT}, "transferred"),
    ("port1", "correct", {"clear_fields": ["seals", "voyage"]}, "correction_proposed"),
    ("carrier1", "confirm_correction", {"reference": 1}, "corrected"),
    ("port1", "correct", {"reverse": True}, "correction_proposed"),
    ("carrier1", "decline_correction", {"reference": 1}, "correction_declined"),
    ("port1", "correct", {"reverse": True}, "correction_proposed"),
    ("carrier1", "confirm_correction", {"reference": 1}, "reversed"),
    ("customs1", "hold", {"hold_scope": "all", "remark": "scan"}, "held"),
    ("customs1", "release", {"reference": 1}, "released"),
    ("carrier1", "handoff", {"to": "carrier2", "offer_expiry": FUTURE_TIME, "expected_version": 4}, "offered"),
    ("carrier1", "cancel", {}, "cancelled"),
    ("port1", "receive", {"company": "carrier1"}, "requested"),
    ("carrier1", "decline", {"company": "port1"}, "declined"),
    ("carrier1", "handoff", {"to": "carrier2", "readers": ["customs1"], "load": "empty"}, "offered"),
    ("carrier2", "accept", {}, "accepted"),
    ("port1", "receive", {}, "received"),
    *[("port1", "movement", {"outside_party": "Depot"}, "moved")] * 10,
    ("port1", "retract", {"reference": 1}, "retracted"),
    ("carrier2", "remark", {"remark": "dent"}, "remarked"),
    ("port1", "correct", {"reverse": True}, "correction_proposed"),
    ("port1", "handoff", {"to": "customs1"}, "transferred"),
    ("customs1", "movement", {"event_type": "INSP"}, "moved"),
    ("port1", "correct", {"seals": ["7"]}, "correction_proposed"),
    ("port1", "correct", {"reverse": True}, "correction_proposed"),
    ("customs1", "confirm_correction", {"reference": 1}, "reversed"),
    ("carrier1", "annul", {}, "annulment_approved"),
    ("carrier2", "annul", {}, "annulment_approved"),
    ("customs1", "annul", {"outside_party": "Depot"}, "annulled"),
    ("carrier2", "register", {}, "registered"),
    ("carrier2", "movement", {}, "moved"),
]


def run_steps(consortium: Sandbox, steps: Sequence[Step]) -> list[str]:
    """Return the position of each step."""
    positions: list[str] = []
    for sender, operation, arguments, expected_action in steps:
        reference = positions[-arguments["reference"]] if "reference" in arguments else ""
        fields: dict[str, Any] = {
            operation: CustodyOperation(**arguments | {"reference": reference}, container=CONTAINER)
        }
        with consortium.open_client(sender) as client:
            if positions:
                client.get_entry(positions[-1], minimum_position=positions[-1])
            result = client.submit(Transaction(**fields)).results[0]
        assert result.action == expected_action, result
        positions.append(result.position)
    return positions


def convert_details(event: CustodyOperation, access: str) -> Details | None:
    details = Details(**{name: getattr(event, name) for name in DETAILS})
    return None if access == "CONFIDENTIAL" else dataclasses.replace(details, seals=tuple(details.seals))


def check_against_api(verified: VerifiedEntry, client: Client) -> None:
    entry = client.get_entry(verified.position)
    assert verified.transaction
    assert verified.transaction.custody
    assert entry.result
    transaction, payload = verified.transaction, verified.transaction.custody
    assert (transaction.sender, transaction.commit_time) == (entry.origin, entry.time)
    assert (transaction.rejection_code, transaction.rejection_reason) == (entry.result.code, entry.result.reason)
    if output := transaction.custody_output:
        assert (output.action, output.holder) == (entry.result.action, entry.result.holder)
        assert output.version == entry.result.version

    expected = getattr(entry.transaction, payload.operation)
    for name in ("container", "event_type", "expected_version", "deadline", "offer_expiry", "reverse", "immediate"):
        assert getattr(payload, name) == getattr(expected, name)
    assert payload.company == (expected.to or expected.company)
    assert (payload.event_time.isoformat() if payload.event_time else "") == expected.event_time
    assert (f"shared:{payload.reference_index}" if payload.reference_index else "") == expected.reference
    assert set(payload.clear_fields) == set(expected.clear_fields)
    assert (payload.blocks_all_moves, payload.hold_site) == (expected.hold_scope == "all", expected.hold_site)
    assert payload.with_outside_party == entry.with_outside_party
    assert payload.details == convert_details(expected, entry.details_access)


def check_statuses_against_api(history: VerifiedReceipt, client: Client) -> None:
    entries = list(client.list_history(CONTAINER))
    assert len(entries) == len(history.statuses)
    for entry, status in zip(reversed(entries), history.statuses.values(), strict=True):
        expected = entry.custody_status
        assert expected
        assert expected.event
        assert (status.state, status.is_effective) == (expected.state, expected.effective), entry.position
        assert (f"shared:{status.changed_by}" if status.changed_by else "") == expected.changed_by
        assert [f"shared:{index}" for index in status.corrected_by] == list(expected.corrected_by)
        assert status.event_type == expected.event.event_type
        assert status.with_outside_party == expected.with_outside_party
        assert (status.event_time.isoformat() if status.event_time else "") == expected.event.event_time
        assert status.details == convert_details(expected.event, expected.details_access)


def is_disclosure(entry: VerifiedEntry) -> bool:
    assert entry.transaction
    assert entry.transaction.custody
    return entry.transaction.custody.operation == "disclose"


def wait_for_disclosures(consortium: Sandbox, position: str) -> str:
    """Return the container's last position, once no company awaits the key of an entry up to position."""
    deadline = time.monotonic() + 100
    for company in ("carrier1", "carrier2", "port1", "customs1"):
        with consortium.open_client(company) as client:
            while True:
                entries = list(client.list_history(CONTAINER, minimum_position=position))
                position = entries[0].position
                if all(entry.details_access != "UNAVAILABLE" for entry in entries):
                    break
                assert time.monotonic() < deadline
                time.sleep(0.05)
    return position


def test_history_with_every_action(consortium: Sandbox, carrier: Client) -> None:
    with consortium.open_client("carrier2") as client:
        client.submit(
            Transaction(revoke=CustodyOperation(company="carrier1")),
            Transaction(agree=CustodyOperation(company="port1", receiver_reports=True)),
        )
    positions = run_steps(consortium, STEPS)
    last_position = wait_for_disclosures(consortium, positions[-1])
    genesis = consortium.read_genesis()
    for company in ("carrier1", "port1", "customs1"):
        with consortium.open_client(company) as client:
            disclose = ["all", "superseded"]
            document = client.get_receipt(container=CONTAINER, disclose=disclose, minimum_position=last_position)
            history = verify_receipt(genesis, document)
            assert [entry.position for entry in history.entries if not is_disclosure(entry)] == positions
            assert history.complete_until
            assert not history.has_excess_remarks
            for entry in history.entries:
                check_against_api(entry, client)
            check_statuses_against_api(history, client)

    carrier.submit(*[Transaction(remark=CustodyOperation(container=CONTAINER, remark="noise"))] * 20)
    assert verify_receipt(genesis, carrier.get_receipt(container=CONTAINER)).has_excess_remarks


def test_late_movement_behind_its_transfer_in_one_request(consortium: Sandbox, carrier: Client) -> None:
    handoff = CustodyOperation(container=CONTAINER, to="port1", event_time="2026-07-05T00:00:00+02:00", seals=["1"])
    late = CustodyOperation(container=CONTAINER, event_time="2026-07-03T00:00:00+02:00", event_type="GTIN", seals=["2"])
    registration = Transaction(register=CustodyOperation(container=CONTAINER))
    result = carrier.submit(registration, Transaction(handoff=handoff), Transaction(movement=late)).results[2]
    genesis = consortium.read_genesis()
    document = carrier.get_receipt(position=result.position, disclose=[result.position])
    check_against_api(verify_receipt(genesis, document).entries[0], carrier)
    history = verify_receipt(genesis, carrier.get_receipt(container=CONTAINER, disclose=["all"]))
    check_statuses_against_api(history, carrier)


def test_long_history_proves_its_holder_changes(consortium: Sandbox, carrier: Client) -> None:
    markings = [f"BOX{index}" for index in range(200)]
    carrier.submit(*(Transaction(register=CustodyOperation(container=name, as_marked=True)) for name in markings))
    movements = [Transaction(movement=CustodyOperation(container="BOX150"))] * 10_000
    carrier.submit(*movements)
    carrier.submit(*movements)
    carrier.submit(Transaction(handoff=CustodyOperation(container="BOX150", to="port1")))
    carrier.submit(Transaction(remark=CustodyOperation(container="BOX150", remark="dent")))

    document = carrier.get_receipt(container="BOX150")
    history = verify_receipt(consortium.read_genesis(), document)
    assert (history.container, history.is_holders_only, len(history.entries)) == ("BOX150", True, 2)
    truncated = json.loads(document)
    truncated["entries"].pop()
    with pytest.raises(InvalidReceiptError, match="incomplete"):
        verify_receipt(consortium.read_genesis(), json.dumps(truncated).encode())


def test_rejected_and_private_entries(consortium: Sandbox, carrier: Client) -> None:
    handoff = CustodyOperation(container=CONTAINER, to="port1", seals=["0047"])
    rejection = carrier.submit(Transaction(handoff=handoff)).results[0]
    assert rejection.code == "unknown_container"
    document = carrier.get_receipt(position=rejection.position, disclose=[rejection.position])
    check_against_api(verify_receipt(consortium.read_genesis(), document).entries[0], carrier)

    carrier.submit(Transaction(register=CustodyOperation(container=CONTAINER)))
    update = Update(
        puts=[Put(key="json", value=[1]), Put(key="binary", value=b"1")],
        increments=[Increment(key="count", by=-2, max=5)],
        deletes=[Delete(key="old")],
        version_conditions=[VersionCondition(key="lock", version=0)],
        holder_conditions=[HolderCondition(container=CONTAINER, holder="carrier1")],
    )
    position = carrier.submit(Transaction(update=update)).results[0].position
    private = verify_receipt(consortium.read_genesis(), carrier.get_receipt(position=position)).private
    assert private
    assert carrier.get_entry(f"{private.transaction.sender}:{private.index}").position == position
    assert set(private.transaction.record_clauses) == {
        RecordClause("version_condition", "lock", 0),
        RecordClause("holder_condition", CONTAINER, "carrier1"),
        RecordClause("put", "json", b"[1]"),
        RecordClause("put", "binary", b"1"),
        RecordClause("increment", "count", Increment(key="count", by=-2, max=5)),
        RecordClause("delete", "old", None),
    }


def test_both_verifiers_refuse_additions_to_a_receipt(consortium: Sandbox, carrier: Client) -> None:
    carrier.submit(Transaction(register=CustodyOperation(container=CONTAINER)))
    receipt = json.loads(carrier.get_receipt(container=CONTAINER))
    commitment = receipt["state"]["commitment"] | {"details_key": "A" * 43 + "="}
    checkpoint = receipt["checkpoint"]
    receipt_file = consortium.directory.with_name("receipt.json")
    for addition in (
        {"state": receipt["state"] | {"commitment": commitment}},
        {"checkpoint": f"{checkpoint}— stranger {'A' * 91}=\n"},
        {"checkpoint": checkpoint + checkpoint.splitlines(keepends=True)[-1]},
    ):
        receipt_file.write_text(json.dumps(receipt | addition))
        with pytest.raises(InvalidReceiptError):
            verify_receipt(consortium.read_genesis(), receipt_file.read_bytes())
        with pytest.raises(subprocess.CalledProcessError):
            consortium.run_command(
                "receipt", "verify", "--genesis", consortium.directory / "genesis.json", receipt_file
            )
    with pytest.raises(StatusError, match="only a transaction"):
        carrier.get_receipt(position="carrier1:0")


def test_history_across_an_offline_recovery(consortium: Sandbox, carrier: Client) -> None:
    consortium.run_cluster_command("fault", "stop", "customs1")
    registration = carrier.submit(Transaction(register=CustodyOperation(container=CONTAINER))).results[0]
    carrier.get_receipt(container=CONTAINER)  # It waits for the commitments of all three participants.
    directories = [consortium.directory / name for name in ("carrier1", "carrier2", "port1")]
    plan_file = consortium.directory / "plan.json"
    profile_flag = f"--profile={consortium.get_profile_file()}"
    for directory in directories:
        consortium.run_command("recovery", "prepare", "--dir", directory, "--epoch", "0")
        consortium.run_cluster_command("fault", "restart", directory.name)
    request_files = [directory / "recovery-request.json" for directory in directories]
    consortium.run_command("recovery", "plan", *request_files, "--output", plan_file, profile_flag)
    signature_files = [directory / "signature.json" for directory in directories]
    for file in signature_files:
        flags = ["--dir", file.parent, "--profile", consortium.get_profile_file(file.parent.name)]
        consortium.run_command("recovery", "sign", plan_file, "--output", file, *flags)
    consortium.run_command("recovery", "apply", plan_file, *signature_files, profile_flag)

    genesis = consortium.read_genesis()
    # Until the new epoch has a slot, the recovery keys sign the last checkpoint.
    receipt_file = consortium.directory.with_name("receipt.json")
    receipt_file.write_bytes(carrier.get_receipt(position=registration.position))
    consortium.run_command("receipt", "verify", "--genesis", consortium.directory / "genesis.json", receipt_file)
    check_against_api(verify_receipt(genesis, receipt_file.read_bytes()).entries[0], carrier)
    movement = carrier.submit(Transaction(movement=CustodyOperation(container=CONTAINER))).results[0]
    generation = json.loads(plan_file.read_text())["id"]
    assert movement.position.startswith(f"shared.{generation}:")
    arguments = CustodyOperation(container=CONTAINER, reference=movement.position)
    retraction = carrier.submit(Transaction(retract=arguments)).results[0]
    history = verify_receipt(genesis, carrier.get_receipt(container=CONTAINER))
    assert [entry.position for entry in history.entries] == [
        registration.position,
        movement.position,
        retraction.position,
    ]
    assert retraction.status == "COMMITTED"
