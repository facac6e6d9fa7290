"""The entries of a container's history as they stand after the later ones, as docs/use/custody.md specifies it."""

import dataclasses
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta

from nerova.receipt._checkpoint import Configuration
from nerova.receipt._custody_output import CustodyOutput
from nerova.receipt._custody_payload import CustodyPayload
from nerova.receipt._details import Details
from nerova.receipt._entry import VerifiedEntry

_TRANSFERS = {"transferred", "accepted", "reversed", "received"}
_EVENTS = {"registered", "transferred", "accepted", "received", "moved", "remarked"}
_WITHDRAWN_STATES = {"retracted", "reversed", "annulled"}
_PARTICIPANT_RULE_VERSION = 4
_LIFETIMES = {"offered": timedelta(days=7), "requested": timedelta(days=7), "correction_proposed": timedelta(days=30)}


@dataclasses.dataclass(kw_only=True)
class CustodyStatus:
    """What later entries have made of an entry, like custody_status in the API."""

    # "", "open", "accepted", "declined", "cancelled", "expired", "released", "confirmed", "corrected", "retracted",
    # "reversed", "annulled" or "void".
    state: str = ""
    # The index of the entry that set state, or 0.
    changed_by: int = 0
    # The indexes of the entries that confirmed or made corrections of this one, oldest first.
    corrected_by: tuple[int, ...] = ()
    # Whether the event stands as something that happened.
    is_effective: bool = False
    # The remaining fields are the event after all corrections.
    event_type: str = ""
    event_time: datetime | None = None
    # None unless the receipt discloses every entry that forms the event.
    details: Details | None = dataclasses.field(default_factory=Details)
    with_outside_party: bool = False


@dataclasses.dataclass
class _Record:
    index: int
    sender: str
    commit_time: datetime
    payload: CustodyPayload
    output: CustodyOutput
    status: CustodyStatus = dataclasses.field(default_factory=CustodyStatus)

    def set_state(self, state: str, cause: "_Record") -> None:
        self.status.state, self.status.changed_by = state, cause.index

    def get_ending_transfer_index(self) -> int:
        """Return the transfer that ended the custody of a late movement, or 0 for any other entry."""
        is_movement = self.output.action == "moved"
        return (self.payload.reference_index or self.output.reference_index) if is_movement else 0

    def overlay_event(self, source: CustodyPayload) -> None:
        """Replace the fields of the event that source sets or clears."""
        status = self.status
        status.event_type = source.event_type or status.event_type
        status.event_time = source.event_time or status.event_time
        keeps_outside_party = status.with_outside_party and "outside_party" not in source.clear_fields
        status.with_outside_party = source.with_outside_party or keeps_outside_party
        if status.details is None or source.details is None:
            status.details = None
            return
        fields = {name: value for name, value in vars(source.details).items() if value or name in source.clear_fields}
        status.details = dataclasses.replace(status.details, **fields)

    def has_expired(self, configuration: Configuration, time: datetime) -> bool:
        """Return whether the record has a lifetime that has run out once the shared time is time."""
        lifetime = _LIFETIMES.get(self.output.action)
        if lifetime is None:
            return False
        expiry = self.payload.offer_expiry or self.commit_time + lifetime
        return configuration.has_expired(
            self.index, expiry, None if self.output.has_explicit_expiry else lifetime, time
        )

    def get_parties(self) -> set[str]:
        """Return the giver and the receiver of a transfer, and no company for any other entry."""
        is_transfer = self.output.action in _TRANSFERS
        return {self.sender, self.output.other_party or self.payload.company} if is_transfer else set()


class _Projection:
    def __init__(self, configurations: Mapping[int, Configuration]) -> None:
        self.records: dict[int, _Record] = {}
        self._configurations = configurations
        # Each company's last offer or request, and the proposed reversals, since the last holder change.
        self._unanswered: dict[str, _Record] = {}
        self._reversal_proposals: list[_Record] = []
        # The proposals of other corrections, by their transfer.
        self._correction_proposals: dict[int, list[_Record]] = {}
        # The movements of each standing custody, by the index of its holder change, oldest custody first.
        self._custodies: dict[int, list[_Record]] = {}
        # The moves since the last annulment.
        self._claim_moves: list[_Record] = []

    def add_record(self, record: _Record) -> None:
        action = record.output.action
        target = self.records.get(record.output.reference_index)
        is_answer = record.payload.operation in ("confirm_correction", "decline_correction")
        proposal = self.records[record.payload.reference_index or 0] if is_answer else None
        self.records[record.index] = record
        record.status.is_effective = action in _EVENTS
        record.status.state = "open" if action in _LIFETIMES or action == "held" else ""
        if proposal is not None:
            _resolve_proposal(proposal, record)
        if action == "corrected":
            self._apply_correction(record, proposal or record, target)
        elif target is not None:
            self._resolve_target(target, record)
        record.overlay_event(record.payload)
        self._update_custodies(record)
        self._expire_unanswered(record)

    def _get_configuration(self, record: _Record) -> Configuration:
        return self._configurations[max(start for start in self._configurations if start <= record.index)]

    def _is_holder_removed(self, annulment: _Record) -> bool:
        configuration = self._get_configuration(annulment)
        if configuration.rule_version >= _PARTICIPANT_RULE_VERSION:  # A participant has no signing key there.
            return annulment.output.is_holder_removed
        return annulment.output.other_party not in configuration.signing_keys

    def _resolve_target(self, target: _Record, cause: _Record) -> None:
        match action := cause.output.action:
            case "declined" | "cancelled" | "released":
                target.set_state(action, cause)
            case "accepted":
                target.set_state(action, cause)
                target.status.is_effective = len({target.payload.event_type, cause.payload.event_type} - {""}) > 1
                if not target.status.is_effective:
                    cause.overlay_event(target.payload)
            case "retracted":
                self._withdraw(target, action, cause)
            case "reversed":
                self._withdraw(target, action, cause)
                for proposal in self._correction_proposals.pop(target.index, []):
                    self._expire(proposal, cause)
            case "correction_proposed" if cause.payload.reverse:
                self._reversal_proposals.append(cause)
            case "correction_proposed":
                self._correction_proposals.setdefault(target.index, []).append(cause)

    def _withdraw(self, record: _Record, state: str, cause: _Record) -> None:
        if record.status.state not in _WITHDRAWN_STATES:
            for withdrawn in filter(None, (self._find_separate_offer(record), record)):
                withdrawn.status.is_effective = False
                withdrawn.set_state(state, cause)

    def _update_custodies(self, record: _Record) -> None:
        action = record.output.action
        if action == "moved":
            self._add_movement(record)
        elif action == "reversed" and next(reversed(self._custodies)) == record.output.reference_index:
            for movement in self._custodies.popitem()[1]:
                self._withdraw(movement, action, record)
        elif action == "annulled":
            record.status.with_outside_party = False
            # The annulment of a removed company's container only frees it.
            if not self._is_holder_removed(record):
                for move in self._claim_moves:
                    self._withdraw(move, action, record)
            self._claim_moves, self._custodies[record.index] = [], []
        elif record.output.previous_holder_index is not None:
            self._claim_moves.append(record)
            self._custodies[record.index] = []

    def _add_movement(self, movement: _Record) -> None:
        transfer = self.records.get(movement.get_ending_transfer_index())
        if transfer is not None and transfer.status.state in _WITHDRAWN_STATES:
            self._withdraw(movement, transfer.status.state, movement)
        end_index = (transfer or movement).index
        # A late movement can belong to a claim before the last annulment.
        if self._claim_moves and self._claim_moves[0].index < end_index:
            self._claim_moves.append(movement)
        self._custodies[next(index for index in reversed(self._custodies) if index < end_index)].append(movement)

    def _find_separate_offer(self, transfer: _Record) -> _Record | None:
        """Return the offer or request that transfer accepted, if that is an event of its own."""
        offer = self.records[transfer.output.reference_index] if transfer.output.action == "accepted" else None
        return offer if offer is not None and offer.status.is_effective else None

    def _apply_correction(self, cause: _Record, source: _Record, target: _Record | None) -> None:
        # Rule version 1 did not check the target or the parties of a correction.
        if target is None or (source is not cause and {source.sender, cause.sender} != target.get_parties()):
            cause.status.state = "void"
            source.set_state("void", cause)
            return
        offer = self._find_separate_offer(target)
        if offer is not None and offer.status.event_type == source.payload.event_type:
            target = offer
        target.overlay_event(source.payload)
        target.status.corrected_by += (cause.index,)
        if target.status.is_effective:
            target.set_state("corrected", cause)

    def _expire(self, record: _Record, cause: _Record) -> None:
        """End record if it is open. It names cause only if its time had not run out before."""
        if record.status.state != "open":
            return
        if record.has_expired(self._get_configuration(cause), cause.commit_time):
            record.status.state = "expired"
        else:
            record.set_state("expired", cause)

    def _expire_unanswered(self, cause: _Record) -> None:
        """End what a holder change ends, or the offer or request that its sender's next replaces."""
        if cause.output.previous_holder_index is not None:
            for record in (*self._unanswered.values(), *self._reversal_proposals):
                self._expire(record, cause)
            self._unanswered, self._reversal_proposals = {}, []
        elif cause.output.action in ("offered", "requested"):
            if replaced := self._unanswered.get(cause.sender):
                self._expire(replaced, cause)
            self._unanswered[cause.sender] = cause


def _resolve_proposal(proposal: _Record, answer: _Record) -> None:
    if answer.output.action == "correction_declined":
        proposal.set_state("cancelled" if answer.sender == proposal.sender else "declined", answer)
    else:
        proposal.set_state("confirmed", answer)


def project_history(
    entries: Sequence[VerifiedEntry], configurations: Mapping[int, Configuration], complete_until: datetime | None
) -> dict[int, CustodyStatus]:
    """Return the status of each entry of a continuous history, by its index.

    configurations has the configuration of each epoch, by the index of that epoch's first entry.
    """
    projection = _Projection(configurations)
    for entry in entries:
        if (sent := entry.transaction) and sent.custody and sent.custody_output:
            record = _Record(entry.index, sent.sender, sent.commit_time, sent.custody, sent.custody_output)
            projection.add_record(record)
    end_time = complete_until or projection.records[entries[-1].index].commit_time
    last_configuration = configurations[max(configurations)]
    for record in projection.records.values():
        if record.status.state == "open" and record.has_expired(last_configuration, end_time):
            record.status.state = "expired"
    return {index: record.status for index, record in projection.records.items()}
