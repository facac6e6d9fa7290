"""The output of a committed custody transaction."""

import dataclasses

from nerova.receipt._binary import Reader, get_enum_name, has_bit

_ACTIONS = (
    "registered", "transferred", "offered", "accepted", "declined", "cancelled", "agreed", "revoked", "held",
    "released", "remarked", "moved", "correction_proposed", "corrected", "reversed", "correction_declined",
    "annulment_approved", "annulled", "received", "requested", "retracted", "carried_over", "disclosed", "extended",
    "pruned", "inspected",
)  # fmt: skip
# The actions for which "extended" stands, by their subtype.
_EXTENSION_ACTIONS = ("operator_assigned", "operator_accepted", "operator_cancelled", "operator_ended")
_HOLDER_CHANGES = {"registered", "transferred", "accepted", "reversed", "annulled", "received"}
_ACTION_MASK = 31


@dataclasses.dataclass(kw_only=True)
class CustodyOutput:
    """What a custody operation did. An index of 0 means that there is no such entry."""

    action: str
    is_excess_remark: bool
    # Whether a correction of the shared time keeps the expiry of this offer or request.
    has_explicit_expiry: bool = False
    # From rule version 4 on, whether this annulment only freed the container of a removed company.
    is_holder_removed: bool = False
    # The container's version afterwards.
    version: int
    # The container's previous entry.
    previous_index: int
    # The container's holder afterwards.
    holder: str
    other_party: str = ""
    # The entry that this one resolves or corrects.
    reference_index: int = 0
    # The previous holder change. None unless this entry is a holder change.
    previous_holder_index: int | None = None


def decode_custody_output(data: bytes) -> CustodyOutput:
    reader = Reader(data)
    action_byte = reader.read_byte()
    output = CustodyOutput(
        action=get_enum_name("action", _ACTIONS, action_byte & _ACTION_MASK),
        is_excess_remark=has_bit(action_byte, 7),
        has_explicit_expiry=has_bit(action_byte, 6),
        is_holder_removed=has_bit(action_byte, 5),
        version=reader.read_uint(),
        previous_index=reader.read_uint(),
        holder=reader.read_string(),
    )
    if not reader.is_at_end():
        output.other_party = reader.read_string()
        output.reference_index = reader.read_uint()
    if output.action in _HOLDER_CHANGES:
        output.previous_holder_index = output.previous_index - (0 if reader.is_at_end() else reader.read_uint())
    if not reader.is_at_end():
        reader.read_uint()  # The link with which nodes read a history in parallel.
    extension_reader = Reader(b"" if reader.is_at_end() else reader.read_bytes())
    if output.action == "extended":
        output.action = get_enum_name("subtype", _EXTENSION_ACTIONS, extension_reader.read_byte())
    reader.require_end()
    return output
