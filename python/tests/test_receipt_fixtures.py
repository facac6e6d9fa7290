"""Verification of the stored receipts of every rule version."""

import base64
import json
import subprocess
import zipfile
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

import pytest
from sandbox import REPOSITORY

from nerova.receipt import Details, InvalidReceiptError, RecordClause, VerifiedReceipt, verify_receipt
from nerova.receipt._checkpoint import Configuration, parse_configuration

FIXTURE_DIRECTORY = REPOSITORY / "receipt/testdata"
FIXTURE_NAMES = [
    "old.json",
    "entry.json",
    "history.json",
    "private.json",
    "version2/history.json",
    "version3/history.json",
    "version5/history.json",
]


def get_genesis_file(name: str) -> Path:
    return (FIXTURE_DIRECTORY / name).with_name("genesis.json")


def verify_fixture(name: str) -> VerifiedReceipt:
    return verify_receipt(get_genesis_file(name).read_bytes(), (FIXTURE_DIRECTORY / name).read_bytes())


def is_valid(name: str, receipt: object) -> bool:
    try:
        verify_receipt(get_genesis_file(name).read_bytes(), json.dumps(receipt).encode())
    except InvalidReceiptError:
        return False
    return True


def test_rule_version_1_before_and_after_a_key_rotation() -> None:
    old, new = verify_fixture("old.json"), verify_fixture("entry.json")
    assert (old.epoch, new.epoch, new.signers) == (0, 1, ("carrier1", "carrier2", "customs1"))
    assert old.entries == new.entries
    history = verify_fixture("history.json")
    assert (history.container, history.complete_until) == ("CSQU3054383", None)
    assert new.entries[0] in history.entries
    private = verify_fixture("private.json").private
    assert private
    assert private.transaction.record_clauses == (RecordClause("put", "booking/2", b'"for the auditor"'),)


def test_completeness_ends_at_a_later_time_correction(monkeypatch: pytest.MonkeyPatch) -> None:
    def parse_with_correction(name: str, document: bytes) -> Configuration:
        fields = json.loads(document) | {"time_corrections": [{"index": 1000, "from": 2000, "to": 1000}]}
        return parse_configuration(name, json.dumps(fields).encode())

    monkeypatch.setattr("nerova.receipt._verifier.parse_configuration", parse_with_correction)
    assert verify_fixture("version2/history.json").complete_until == datetime.fromisoformat("1970-01-01T00:00:01Z")


def test_rule_version_2_is_complete_and_discloses_one_entry() -> None:
    history = verify_fixture("version2/history.json")
    assert history.complete_until == datetime.fromisoformat("2027-01-08T06:38:43.097Z")
    payloads = [entry.transaction.custody for entry in history.entries if entry.transaction]
    assert [(payload.operation, payload.details, payload.with_outside_party) for payload in payloads if payload] == [
        ("register", Details(), False),
        ("handoff", Details(location="NLRTM", seals=("0047",)), False),
        ("movement", None, True),
    ]


def test_rule_version_3_applies_a_time_correction_to_expiries() -> None:
    history = verify_fixture("version3/history.json")
    statuses = list(history.statuses.values())
    assert [status.state for status in statuses] == ["", "", "", "expired", "expired", "open", "open"]
    assert statuses[3].changed_by == history.entries[4].index
    assert [status.details for status in statuses[1:3]] == [Details(location="NLRTM", seals=("0047",)), None]


def test_rule_version_5_has_the_details_that_were_disclosed_to_the_prefix_owner() -> None:
    history = verify_fixture("version5/history.json")
    outputs = [entry.transaction.custody_output for entry in history.entries if entry.transaction]
    seals = [status.details and status.details.seals for status in history.statuses.values()]
    assert [output.action for output in outputs if output] == [
        "registered", "transferred", "transferred", "disclosed",
        "moved", "disclosed", "disclosed", "corrected", "moved",
    ]  # fmt: skip
    assert seals == [(), (), ("S1",), (), ("0048",), (), (), ("0048",), None]


def test_receipts_of_earlier_releases() -> None:
    archive_files = list(REPOSITORY.glob("test/e2e/testdata/compatibility/*.zip"))
    assert archive_files
    for archive_file in archive_files:
        with zipfile.ZipFile(archive_file) as archive:
            assert verify_receipt(archive.read("genesis.json"), archive.read("history-receipt.json")).container
            assert verify_receipt(archive.read("genesis.json"), archive.read("private-receipt.json")).private


def list_changed_strings(text: str) -> Iterator[str]:
    try:
        data = base64.b64decode(text, validate=True)
    except ValueError:
        yield from (text[:index] + chr(ord(text[index]) ^ 1) + text[index + 1 :] for index in range(len(text)))
        return
    variants = [data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :] for index in (0, len(data) - 1)]
    yield from (base64.b64encode(variant).decode() for variant in [*variants, data[:-1], data + b"\0"])


def list_changed_values(value: object) -> Iterator[object]:
    """Yield copies of the JSON value in which one element has another value or type."""
    yield from (True, 1.5, -1, "\ud800", [[]], {"unknown": 1})
    if isinstance(value, dict):
        yield {**value, "unknown": 1}
        for name, field in value.items():
            yield from ({**value, name: changed} for changed in list_changed_values(field))
    elif isinstance(value, list):
        for index, element in enumerate(value):
            yield from ([*value[:index], changed, *value[index + 1 :]] for changed in list_changed_values(element))
    elif isinstance(value, int):
        yield from (value + 1, value + (1 << 64))
    elif isinstance(value, str):
        yield from list_changed_strings(value)


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_every_changed_value_is_invalid(name: str) -> None:
    receipt = json.loads((FIXTURE_DIRECTORY / name).read_bytes())
    assert is_valid(name, receipt)
    for changed in list_changed_values(receipt):
        assert not is_valid(name, changed)


def list_changed_structures(value: object) -> Iterator[object]:
    """Yield copies of the JSON value in which one field, element or signature is removed or repeated."""
    if isinstance(value, dict):
        for name, field in value.items():
            yield {other: value[other] for other in value if other != name}
            if name != "proof":
                yield from ({**value, name: changed} for changed in list_changed_structures(field))
    elif isinstance(value, list):
        for index, element in enumerate(value):
            replacements = [[], [element, element], *([changed] for changed in list_changed_structures(element))]
            yield from ([*value[:index], *replacement, *value[index + 1 :]] for replacement in replacements)
    elif isinstance(value, str) and "\n" in value:
        *lines, _ = value.splitlines(keepends=True)
        yield from ("".join(lines), "".join([*lines, lines[-1]]))


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_changed_structures_get_the_verdict_of_the_command_line(name: str, binary: Path, tmp_path: Path) -> None:
    receipt = json.loads((FIXTURE_DIRECTORY / name).read_bytes())
    receipt_file = tmp_path / "receipt.json"
    for changed in [receipt, *list_changed_structures(receipt)]:
        receipt_file.write_text(json.dumps(changed))
        arguments = [binary, "receipt", "verify", "--genesis", get_genesis_file(name), receipt_file]
        process = subprocess.run(list(map(str, arguments)), capture_output=True, check=False)
        assert is_valid(name, changed) == (process.returncode == 0), process


def test_other_files_name_their_cause() -> None:
    genesis = get_genesis_file("entry.json").read_bytes()
    document = (FIXTURE_DIRECTORY / "entry.json").read_bytes()
    assert verify_receipt(b"\xef\xbb\xbf" + genesis.replace(b"\n", b"\r\n\t"), document).entries
    for other_genesis, other_document, expected in [
        (get_genesis_file("version2/history.json").read_bytes(), document, "the genesis file is of a30e"),
        (document, genesis, "genesis is not a consortium configuration"),
        (genesis, b"", "receipt is not valid JSON"),
        (genesis, b"[" * 100_000, "receipt is not valid JSON"),
        (genesis, document.replace(b"{", b'{"entries": [],', 1), "repeats a field"),
    ]:
        with pytest.raises(InvalidReceiptError, match=expected):
            verify_receipt(other_genesis, other_document)
