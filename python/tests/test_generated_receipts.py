"""Go's and Python's verifiers on the receipts of random histories, whose holders have every kind of membership."""

import json
import random
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, nullcontext
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from sandbox import COMMAND_TIMEOUT_SECONDS, REPOSITORY, Sandbox

from nerova import Client, CustodyOperation, Transaction
from nerova.receipt import InvalidReceiptError, verify_receipt

VOTERS = ("carrier1", "carrier2", "port1", "customs1")
REMOVED_VOTER, PARTICIPANT, REMOVED_PARTICIPANT = "carrier3", "participant1", "participant2"
COMPANIES = (*VOTERS, REMOVED_VOTER, PARTICIPANT, REMOVED_PARTICIPANT)
STEP_COUNT = 40
FAR_TIME = datetime.now(UTC) + timedelta(days=1)


@pytest.fixture(params=[5, 6], ids="version{}".format)
def sandbox(binary: Path, tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Sandbox]:
    started = Sandbox(binary, tmp_path / "sandbox")
    try:
        flags = ["--companies", 5, "--nodes", 1, "--participants", 2, "--rule-version", request.param]
        started.run_cluster_command("up", *flags)
        yield started
    finally:
        started.run_cluster_command("down", "--delete")


class History:
    """Sends random operations on one container."""

    def __init__(self, clients: dict[str, Client], seed: int, registrant: str) -> None:
        self.clients, self.container, self.generator = clients, f"BOX{seed}", random.Random(seed)
        self.holder = registrant
        # The sender and the position of each committed entry.
        self.entries: list[tuple[str, str]] = []
        self.submit_operation(registrant, "register", as_marked=True)

    def submit_operation(self, sender: str, operation: str, **fields: Any) -> str:  # noqa: ANN401
        """Return the position of the operation, which may be rejected."""
        arguments: dict[str, Any] = {operation: CustodyOperation(container=self.container, **fields)}
        result = self.clients[sender].submit(Transaction(**arguments)).results[0]
        if not result.code:
            self.holder = result.holder
            self.entries.append((sender, result.position))
        return result.position

    def run_step(self) -> None:
        choose = self.generator.choice
        holder, other = self.holder, choose([name for name in COMPANIES if name != self.holder])
        sender, position = choose(self.entries[-6:])
        event = {"event_type": choose(["", "GTIN", "GTOT"]), "outside_party": choose(["", "", "Depot"])}
        match self.generator.randrange(8):
            case 0:
                self.submit_operation(holder, "handoff", to=other, offer_expiry=choose([None, FAR_TIME]), **event)
                self.submit_operation(*choose([(other, "accept"), (other, "decline"), (holder, "cancel")]))
            case 1:
                self.submit_operation(other, "receive", **event)
                self.submit_operation(holder, choose(["accept", "decline"]), company=other, event_type="GTOT")
            case 2:
                self.submit_operation(holder, "movement", **event)
                self.submit_operation(holder, choose(["retract", "correct"]), reference=self.entries[-1][1], **event)
            case 3 | 4:
                proposal = self.submit_operation(holder, "correct", reverse=choose([False, True]), **event)
                answer = choose(["confirm_correction", "confirm_correction", "decline_correction"])
                giver = self.clients[holder].get_container(self.container).previous_holder
                self.submit_operation(giver or other, answer, reference=proposal)
            case 5:
                self.submit_operation("customs1", "hold", remark="scan")
                self.submit_operation("customs1", "release")
            case 6:
                self.submit_operation(other, "remark", remark="dent")
            case _:
                self.submit_operation(sender, "disclose", reference=position, to=other, include_superseded=True)

    def hand_over(self, receiver: str) -> None:
        if self.holder != receiver:
            self.submit_operation(self.holder, "handoff", to=receiver)
            self.submit_operation(receiver, "accept")
        assert self.holder == receiver


def compare_verifiers(sandbox: Sandbox, document: bytes) -> set[str]:
    """Require equal statuses from both verifiers, and return the receipt's actions and states."""
    receipt_file = sandbox.directory.with_name("receipt.json")
    receipt_file.write_bytes(document)
    command: list[str | Path] = [sandbox.binary, "receipt", "verify", "--json", receipt_file]
    command += ["--genesis", sandbox.directory / "genesis.json"]
    output = subprocess.run(command, check=True, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS).stdout
    verified, labels = verify_receipt(sandbox.read_genesis(), document), set()
    for go_entry, entry in zip(json.loads(output)["entries"], verified.entries, strict=True):
        assert entry.transaction
        assert entry.transaction.custody_output
        expected, status = go_entry["custody_status"], verified.statuses[entry.index]
        actual = {
            "state": status.state,
            "effective": status.is_effective,
            "changed_by": f"shared:{status.changed_by}" if status.changed_by else "",
            "corrected_by": [f"shared:{index}" for index in status.corrected_by],
            "with_outside_party": status.with_outside_party,
        }
        assert {name: value or None for name, value in actual.items()} == {
            name: expected.get(name) or None for name in actual
        }, entry.position
        assert status.event_type == expected["event"].get("event_type", "")
        assert entry.transaction.custody_output.action == go_entry["result"]["action"]
        labels |= {entry.transaction.custody_output.action, status.state}
    return labels


def test_both_verifiers_agree_on_random_histories(sandbox: Sandbox) -> None:
    with ExitStack() as stack:
        clients = {name: stack.enter_context(sandbox.open_client(name)) for name in COMPANIES}
        for name in COMPANIES:
            clients[name].submit(
                Transaction(revoke=CustodyOperation(company="carrier1")),
                Transaction(revoke=CustodyOperation(company="port1")),
                Transaction(agree=CustodyOperation(company="carrier2", receiver_reports=True)),
            )
        last_holders = ("port1", REMOVED_VOTER, PARTICIPANT, REMOVED_PARTICIPANT)
        histories = [History(clients, seed, "carrier1") for seed in range(len(last_holders))]
        for voter in VOTERS:
            flags = ["--profile", sandbox.get_profile_file(voter), "--wait=100s"]
            sandbox.run_command("governance", "set", "carrier2", "--prefixes", "BOX", *flags)
        for history, last_holder in zip(histories, last_holders, strict=True):
            for _ in range(STEP_COUNT):
                history.run_step()
            history.hand_over(last_holder)
        for removed in (REMOVED_PARTICIPANT, REMOVED_VOTER):
            for voter in VOTERS:
                flags = ["--profile", sandbox.get_profile_file(voter), "--wait=100s"]
                sandbox.run_command("governance", "remove-company", removed, "--abandon-disclosures", *flags)
        labels = set()
        for history in histories:
            for voter in VOTERS[:3]:
                history.submit_operation(voter, "annul")
            history.submit_operation("carrier2", "register", as_marked=True)
            assert history.holder == "carrier2"
            document = clients["carrier2"].get_receipt(container=history.container, disclose=["all", "superseded"])
            labels |= compare_verifiers(sandbox, document)
    assert labels >= {"annulled", "reversed", "retracted", "corrected", "accepted", "received", "disclosed", "released"}


def test_both_verifiers_agree_on_other_encodings_of_a_receipt(binary: Path, tmp_path: Path) -> None:
    genesis_file, receipt_file = REPOSITORY / "receipt/testdata/genesis.json", tmp_path / "receipt.json"
    text = genesis_file.with_name("old.json").read_text()
    valid = [text.encode("utf-8-sig"), text.replace("/", "\\/").encode()]
    invalid = [text.encode(encoding) for encoding in ("utf-16", "utf-16-le", "utf-32")]
    empty_fields: list[tuple[str, object]] = [("epochs", []), ("epochs", None), ("holders_of", ""), ("container", "")]
    invalid += [json.dumps(json.loads(text) | {name: value}).encode() for name, value in empty_fields]
    for document in valid + invalid:
        receipt_file.write_bytes(document)
        command: list[str | Path] = [binary, "receipt", "verify", "--genesis", genesis_file, receipt_file]
        process = subprocess.run(command, check=False, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS)
        assert (process.returncode == 0) == (document in valid)
        with nullcontext() if document in valid else pytest.raises(InvalidReceiptError):
            verify_receipt(genesis_file.read_bytes(), document)
