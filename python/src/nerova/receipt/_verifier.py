"""The steps of a receipt's verification."""

import dataclasses
from collections.abc import Mapping
from datetime import datetime

from nerova.receipt._binary import require_valid
from nerova.receipt._checkpoint import Configuration, compute_consortium_id, open_checkpoint, parse_configuration
from nerova.receipt._disclosure import PrivateEntry, open_disclosure
from nerova.receipt._entry import VerifiedEntry, decode_shared_entry
from nerova.receipt._history import check_completeness, check_continuity
from nerova.receipt._json import EpochEnd, ProvenEntry, Receipt, parse_receipt
from nerova.receipt._projection import CustodyStatus, project_history


@dataclasses.dataclass(kw_only=True)
class VerifiedReceipt:
    """What a valid receipt proves."""

    consortium_id: str
    epoch: int
    signers: tuple[str, ...]
    # Oldest first.
    entries: tuple[VerifiedEntry, ...]
    # Set if entries are this container's history.
    container: str
    # Whether that history has only the holder changes.
    is_holders_only: bool
    # The time up to which the history is complete. None if later entries may have been removed, as in rule version 1.
    complete_until: datetime | None = None
    # Whether the container has remarks beyond their senders' allowances, which a history omits.
    has_excess_remarks: bool = False
    private: PrivateEntry | None = None
    # Each entry of the history as it stands after the later ones, by its index. Empty if is_holders_only.
    statuses: Mapping[int, CustodyStatus] = dataclasses.field(default_factory=dict)


def verify_receipt(genesis: bytes, document: bytes) -> VerifiedReceipt:
    """Verify the receipt in document against the trusted genesis file, or raise InvalidReceiptError."""
    configuration = parse_configuration("genesis", genesis)
    require_valid(configuration.epoch == 0, f"genesis is the configuration of epoch {configuration.epoch}, expected 0")
    consortium_id = compute_consortium_id(genesis)
    receipt = parse_receipt(document)
    configurations = {0: configuration}
    for epoch_end in receipt.epochs:
        configuration = _verify_epoch_end(epoch_end, consortium_id, configuration)
        configurations[epoch_end.entry.index + 1] = configuration
    _check_structure(receipt, configuration)
    checkpoint = open_checkpoint(receipt.checkpoint, consortium_id, configuration)

    def verify_entry(entry: ProvenEntry) -> VerifiedEntry:
        checkpoint.tree.check_inclusion("entry", entry.index, entry.data, entry.proof)
        return decode_shared_entry(entry, configuration.format_position(entry.index), consortium_id)

    verified = VerifiedReceipt(
        consortium_id=consortium_id.hex(),
        epoch=configuration.epoch,
        signers=checkpoint.signers,
        entries=tuple(map(verify_entry, receipt.entries)),
        container=receipt.container or receipt.holders_of,
        is_holders_only=bool(receipt.holders_of),
    )
    if verified.container:
        check_continuity(verified.entries, verified.container, is_holders_only=verified.is_holders_only)
    if receipt.state is not None:
        commitment = verify_entry(receipt.state.commitment)
        verified.complete_until, verified.has_excess_remarks = check_completeness(
            receipt.state,
            commitment,
            configuration,
            verified.entries[-1].index,
            is_holders_only=verified.is_holders_only,
        )
    if receipt.container:
        verified.statuses = project_history(verified.entries, configurations, verified.complete_until)
    if receipt.private is not None:
        verified.private = open_disclosure(receipt.private, verified.entries[0])
    return verified


def _verify_epoch_end(epoch_end: EpochEnd, consortium_id: bytes, configuration: Configuration) -> Configuration:
    """Return the configuration that follows configuration."""
    tree = open_checkpoint(epoch_end.checkpoint, consortium_id, configuration).tree
    entry = epoch_end.entry
    tree.check_inclusion("entry", entry.index, entry.data, entry.proof)
    is_configuration = entry.data.startswith(b"\x01") and entry.details_key is None
    require_valid(is_configuration and entry.index == tree.size - 1, f"entry {entry.index} does not end an epoch")
    successor = parse_configuration(f"entry {entry.index}", entry.data[1:])
    expected_epoch = configuration.epoch + 1
    require_valid(successor.epoch == expected_epoch, f"entry {entry.index} does not start epoch {expected_epoch}")
    return successor


def _check_structure(receipt: Receipt, configuration: Configuration) -> None:
    subject_count = sum(map(bool, (receipt.container, receipt.holders_of, receipt.private)))
    require_valid(subject_count <= 1, "the receipt has more than one of container, holders_of and private")
    require_valid(receipt.entries, "the receipt has no entries")
    if receipt.container or receipt.holders_of:
        require_valid(receipt.state or configuration.rule_version == 1, "a history of rule version 2 has no state")
    else:
        require_valid(receipt.state is None, "the receipt has a state, but names no container")
        require_valid(len(receipt.entries) == 1, "the receipt has several entries, but names no container")
