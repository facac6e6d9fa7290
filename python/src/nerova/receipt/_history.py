"""The continuity and the completeness of a container's history."""

from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple

from nerova.errors import InvalidReceiptError
from nerova.receipt._binary import Reader, require_valid
from nerova.receipt._checkpoint import Configuration
from nerova.receipt._custody_output import CustodyOutput
from nerova.receipt._custody_payload import CustodyPayload
from nerova.receipt._entry import VerifiedEntry
from nerova.receipt._json import StateProof
from nerova.receipt._merkle import HASH_BYTES, Tree

_ROWS_PER_PAGE = 64
_INDEX_BYTES = 6
_AMENDMENT_RULE_VERSION = 3
_EXCESS_REMARKS_FLAG = 1 << 47


class Completeness(NamedTuple):
    time: datetime
    has_excess_remarks: bool


class HistoryEnd(NamedTuple):
    """The indexes that the container's row must have. None matches any."""

    last_entry: int | None
    last_holder_change: int | None


def check_continuity(
    entries: Sequence[VerifiedEntry], container: str, rule_version: int, *, is_holders_only: bool
) -> HistoryEnd:
    """Require that entries are the start of the history of container, or of its holder changes, with no gap."""
    expected_index = 0
    amendments = _AmendmentLinks() if is_holders_only and rule_version >= _AMENDMENT_RULE_VERSION else None
    for entry in entries:
        transaction = entry.transaction
        if transaction is None or transaction.custody is None or transaction.custody_output is None:
            raise InvalidReceiptError(f"{entry.position} is not a committed custody entry")
        output = transaction.custody_output
        require_valid(transaction.custody.container == container, f"{entry.position} is of another container")
        require_valid(not output.is_excess_remark, f"{entry.position} is an excess remark")
        previous_index = output.previous_holder_index if is_holders_only else output.previous_index
        if amendments is not None:
            amendments.check_entry(entry, transaction.custody, output)
            if previous_index is None:
                continue
        require_valid(previous_index is not None, f"{entry.position} is not a holder change")
        require_valid(
            previous_index == expected_index,
            f"{entry.position} follows index {previous_index}, but the receipt has it after index {expected_index}",
        )
        expected_index = entry.index
    if not is_holders_only:
        return HistoryEnd(expected_index, None)
    return HistoryEnd(None if amendments is None else entries[-1].index, expected_index)


class _AmendmentLinks:
    """Checks that a receipt of holder changes has every amendment before its last entry, and each one's proposal."""

    def __init__(self) -> None:
        self._indexes: set[int] = set()
        self._last_index = 0
        self._amendment_index = 0

    def check_entry(self, entry: VerifiedEntry, payload: CustodyPayload, output: CustodyOutput) -> None:
        require_valid(entry.index > self._last_index, f"{entry.position} is out of order")
        require_valid(
            output.amendment_index == self._amendment_index,
            f"the history is incomplete: {entry.position} follows index {output.amendment_index}",
        )
        if output.previous_holder_index is not None:
            self._amendment_index = 0
        elif payload.operation == "confirm_correction":
            require_valid(payload.reference_index in self._indexes, f"{entry.position} lacks its proposal")
            self._amendment_index = entry.index
        elif output.action in ("transferred_late", "received_late"):
            self._amendment_index = entry.index
        self._indexes.add(entry.index)
        self._last_index = entry.index


def check_completeness(
    state: StateProof, commitment: VerifiedEntry, configuration: Configuration, end: HistoryEnd
) -> Completeness:
    """Require that the container table that commitment certified has a history that ends at last_index."""
    claim = commitment.transaction
    if claim is None or (claim.contract, claim.rejection_code, claim.output) != ("commitment", "", b"\x01"):
        raise InvalidReceiptError(f"{commitment.position} does not certify a state commitment")
    reader = Reader(claim.payload)
    require_valid(reader.read_fixed(2) == b"\x01\x01", f"{commitment.position} is not about the container table")
    chain_size = reader.read_uint()
    time = configuration.correct_time(chain_size, reader.read_time())
    page_count = (reader.read_uint() + _ROWS_PER_PAGE - 1) // _ROWS_PER_PAGE
    Tree(page_count, reader.read_fixed(HASH_BYTES)).check_inclusion("page", state.page_index, state.page, state.proof)

    rows = Reader(state.page[HASH_BYTES:])
    while not rows.is_at_end():
        entry_index = int.from_bytes(rows.read_fixed(_INDEX_BYTES), "big")
        flag, holder_index = divmod(int.from_bytes(rows.read_fixed(_INDEX_BYTES), "big"), _EXCESS_REMARKS_FLAG)
        if end.last_entry in (None, entry_index) and end.last_holder_change in (None, holder_index):
            return Completeness(time, has_excess_remarks=bool(flag))
    last_index = end.last_entry or end.last_holder_change
    raise InvalidReceiptError(f"the history is incomplete: in the certified state, it does not end at {last_index}")
