"""The continuity and the completeness of a container's history."""

from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple

from nerova.errors import InvalidReceiptError
from nerova.receipt._binary import Reader, require_valid
from nerova.receipt._checkpoint import Configuration
from nerova.receipt._entry import VerifiedEntry
from nerova.receipt._json import StateProof
from nerova.receipt._merkle import HASH_BYTES, Tree

_ROWS_PER_PAGE = 64
_INDEX_BYTES = 6
_EXCESS_REMARKS_FLAG = 1 << 47


class Completeness(NamedTuple):
    time: datetime
    has_excess_remarks: bool


def check_continuity(entries: Sequence[VerifiedEntry], container: str, *, is_holders_only: bool) -> None:
    """Require that entries are the start of the history of container, or of its holder changes, with no gap."""
    expected_index = 0
    for entry in entries:
        transaction = entry.transaction
        if transaction is None or transaction.custody is None or transaction.custody_output is None:
            raise InvalidReceiptError(f"{entry.position} is not a committed custody entry")
        output = transaction.custody_output
        require_valid(transaction.custody.container == container, f"{entry.position} is of another container")
        require_valid(not output.is_excess_remark, f"{entry.position} is an excess remark")
        previous_index = output.previous_holder_index if is_holders_only else output.previous_index
        require_valid(previous_index is not None, f"{entry.position} is not a holder change")
        require_valid(
            previous_index == expected_index,
            f"{entry.position} follows index {previous_index}, but the receipt has it after index {expected_index}",
        )
        expected_index = entry.index


def check_completeness(
    state: StateProof,
    commitment: VerifiedEntry,
    configuration: Configuration,
    last_index: int,
    *,
    is_holders_only: bool,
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
        if last_index == (holder_index if is_holders_only else entry_index):
            return Completeness(time, has_excess_remarks=bool(flag))
    raise InvalidReceiptError(f"the history is incomplete: in the certified state, it does not end at {last_index}")
