"""The histories of rule version 4 that the Go contract has executed and projected."""

import base64
import json
from datetime import UTC, datetime

import pytest
from sandbox import REPOSITORY

from nerova.receipt._checkpoint import parse_configuration
from nerova.receipt._entry import VerifiedEntry, decode_shared_entry
from nerova.receipt._json import ProvenEntry
from nerova.receipt._projection import CustodyStatus, project_history

VECTORS = json.loads((REPOSITORY / "receipt/testdata/version4/vectors.json").read_bytes())


def describe_record(entry: VerifiedEntry, status: CustodyStatus) -> dict[str, object]:
    assert entry.transaction
    payload, output = entry.transaction.custody, entry.transaction.custody_output
    assert payload
    assert output
    fields = {
        "operation": payload.operation,
        "action": output.action,
        "version": output.version,
        "company": payload.company,
        "reference_index": output.reference_index,
        "disclosed_indexes": list(payload.disclosed_indexes),
        "state": status.state,
        "changed_by": status.changed_by,
        "is_effective": status.is_effective,
        "is_confidential": status.details is None,
        "remark": status.details and status.details.remark,
    }
    return {name: value for name, value in fields.items() if value}


@pytest.mark.parametrize("name", VECTORS)
def test_projection_equals_that_of_go(name: str) -> None:
    vector = VECTORS[name]
    fields = {"version": 4, "epoch": 0, "members": [], "fault_count": 0}
    configuration = parse_configuration(name, json.dumps(vector | fields).encode())
    entries = []
    for stored in vector["entries"]:
        details_key = base64.b64decode(stored.get("details_key", "")) or None
        proven = ProvenEntry(stored["index"], base64.b64decode(stored["data"]), (), details_key=details_key)
        entries.append(decode_shared_entry(proven, "", base64.b64decode(vector["consortium_id"])))
    complete_until = datetime.fromtimestamp(vector["complete_until"] / 1000, UTC)
    statuses = project_history(entries, {0: configuration}, complete_until)
    records = [describe_record(entry, statuses[entry.index]) for entry in entries]
    assert records == [stored["expected"] for stored in vector["entries"]]
