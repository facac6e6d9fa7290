"""The entries that a receipt proves."""

import dataclasses
from datetime import datetime

from nerova.errors import InvalidReceiptError
from nerova.receipt._binary import Reader, get_enum_name, require_valid
from nerova.receipt._custody_output import CustodyOutput, decode_custody_output
from nerova.receipt._custody_payload import CustodyPayload, decode_custody_payload
from nerova.receipt._details import DetailsKey
from nerova.receipt._json import ProvenEntry
from nerova.receipt._records_payload import RecordClause, decode_records_payload

_SHARED_KINDS = ("configuration", "slot_header", "transaction")
# The kinds that exist only while the consortium has view members. A transaction of kind 15 ends with its audience.
_VIEW_KINDS = {12: "view_logs", 13: "view_logs", 15: "transaction", 16: "view_logs"}
_EVIDENCE_VERSION = 1


@dataclasses.dataclass(kw_only=True)
class VerifiedTransaction:
    """A transaction with its outcome. It took effect exactly if rejection_code is empty."""

    sender: str
    commit_time: datetime
    contract: str
    payload: bytes
    rejection_code: str
    rejection_reason: str = ""
    output: bytes = b""
    # The decoded payload and output of the contract custody. A rejected transaction has no output.
    custody: CustodyPayload | None = None
    custody_output: CustodyOutput | None = None
    # The decoded payload of the contract records.
    record_clauses: tuple[RecordClause, ...] = ()
    # The company that signed conflicting messages. Set only for committed evidence, whose sender is its reporter.
    equivocating_company: str = ""


@dataclasses.dataclass(frozen=True)
class VerifiedEntry:
    """An entry of the shared chain."""

    position: str
    index: int
    # "configuration", "slot_header", "transaction" or "view_logs".
    kind: str
    data: bytes
    transaction: VerifiedTransaction | None


def decode_shared_entry(entry: ProvenEntry, position: str, consortium_id: bytes) -> VerifiedEntry:
    reader = Reader(entry.data)
    kind_byte = reader.read_byte()
    kind = _VIEW_KINDS.get(kind_byte) or get_enum_name("shared entry kind", _SHARED_KINDS, kind_byte)
    if kind != "transaction":
        require_valid(entry.details_key is None, "details_key is set, but the entry is not a transaction")
        return VerifiedEntry(position, entry.index, kind, entry.data, None)
    sender = reader.read_string()
    context = consortium_id + reader.get_consumed()[1:]
    details_key = None if entry.details_key is None else DetailsKey(entry.details_key, context)
    return VerifiedEntry(position, entry.index, kind, entry.data, read_execution(reader, sender, details_key))


def read_execution(reader: Reader, sender: str, details_key: DetailsKey | None = None) -> VerifiedTransaction:
    transaction = VerifiedTransaction(
        sender=sender,
        commit_time=reader.read_time(),
        contract=reader.read_string(),
        payload=reader.read_bytes(),
        rejection_code=reader.read_string(),
    )
    if transaction.rejection_code:
        transaction.rejection_reason = reader.read_bytes().decode(errors="replace")
    transaction.output = reader.read_bytes()
    is_custody = transaction.contract == "custody"
    require_valid(is_custody or details_key is None, "details_key is set, but the contract is not custody")
    try:
        if is_custody:
            transaction.custody = decode_custody_payload(transaction.payload, details_key)
        elif transaction.contract == "records":
            transaction.record_clauses = decode_records_payload(transaction.payload)
    except InvalidReceiptError:
        # A rejected payload can be any bytes, unless the receipt claims to open it.
        if not transaction.rejection_code or details_key is not None:
            raise
    if is_custody and not transaction.rejection_code:
        transaction.custody_output = decode_custody_output(transaction.output)
    if transaction.contract == "evidence" and not transaction.rejection_code:
        transaction.equivocating_company = _decode_accused_company(transaction.payload)
    return transaction


def _decode_accused_company(payload: bytes) -> str:
    reader = Reader(payload)
    version = reader.read_byte()
    require_valid(version == _EVIDENCE_VERSION, f"evidence version {version} is unknown to this verifier")
    return reader.read_string()
