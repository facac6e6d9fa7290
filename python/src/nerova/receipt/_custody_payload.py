"""The payload of the contract custody, in formats 1 and 2."""

import dataclasses
import string
from datetime import datetime, timedelta, timezone

from nerova.receipt._binary import Reader, get_enum_name, has_bit, require_valid
from nerova.receipt._details import Details, DetailsKey, decrypt_details, read_details, read_load

_OPERATIONS = (
    "register", "handoff", "accept", "decline", "cancel", "agree", "revoke", "hold", "release", "remark", "movement",
    "correct", "confirm_correction", "decline_correction", "annul", "receive", "retract", "carry_over", "disclose",
    "extension", "prune", "inspect",
)  # fmt: skip
# The operations for which "extension" stands, by their subtype.
_EXTENSION_OPERATIONS = ("assign_operator", "accept_operator", "cancel_operator", "end_operator")
_EVENT_TYPES = ("LOAD", "DISC", "GTIN", "GTOT", "STUF", "STRP", "PICK", "DROP", "INSP", "RSEA", "RMVD")
_MARKING_FLAG = 128
_WRAPPED_KEY_BYTES = 80
# ISO 6346 counts letters from 10, and skips the multiples of 11.
_LETTER_VALUES = dict(zip(string.ascii_uppercase, (value for value in range(10, 39) if value % 11), strict=True))
_MINUTES_PER_DAY = 24 * 60


@dataclasses.dataclass(kw_only=True)
class CustodyPayload:
    """A custody operation as its sender submitted it. Later entries may have corrected it."""

    operation: str
    container: str = ""
    # The receiver of a handoff, the recipient of a disclosure, an assignee, or the named other party.
    company: str = ""
    event_type: str = ""
    event_time: datetime | None = None
    # None if the details are encrypted, and the receipt does not disclose them.
    details: Details | None = dataclasses.field(default_factory=Details)
    with_outside_party: bool = False
    expected_version: int | None = None
    deadline: datetime | None = None
    offer_expiry: datetime | None = None
    reference_index: int | None = None
    as_marked: bool = False
    reverse: bool = False
    immediate: bool = False
    # Whether a hold has the scope "all".
    blocks_all_moves: bool = False
    # The company, or "role:NAME", that must be the holder for a hold to apply. Empty for every holder.
    hold_site: str = ""
    receiver_reports: bool = False
    clear_fields: tuple[str, ...] = ()
    # The entries whose keys a disclosure claims to hold. Only its recipient can check them.
    disclosed_indexes: tuple[int, ...] = ()
    # The operation's index among the atomic_count operations of its atomic request. Both are 0 for other requests.
    atomic_index: int = 0
    atomic_count: int = 0


def decode_custody_payload(data: bytes, details_key: DetailsKey | None) -> CustodyPayload:
    reader = Reader(data)
    payload_format = reader.read_byte()
    require_valid(payload_format in (1, 2), f"custody payload format {payload_format} is unknown to this verifier")
    operation = get_enum_name("operation", _OPERATIONS, reader.read_byte())
    bits = reader.read_uint()
    payload = CustodyPayload(
        operation=operation,
        as_marked=has_bit(bits, 7),
        reverse=has_bit(bits, 8),
        immediate=has_bit(bits, 9),
        blocks_all_moves=has_bit(bits, 10),
        receiver_reports=has_bit(bits, 11),
    )
    read_fields = _read_format_1 if payload_format == 1 else _read_format_2
    read_fields(reader, bits, payload)
    if payload.details is not None:
        reader.require_end()
        require_valid(details_key is None, "details_key is set, but the entry has no encrypted details")
        payload.with_outside_party = bool(payload.details.outside_party)
    elif details_key is not None:
        payload.details = decrypt_details(reader, details_key)
        is_consistent = payload.with_outside_party == bool(payload.details.outside_party)
        require_valid(is_consistent, "outside_party contradicts the payload's public bit")
    return payload


def _read_format_1(reader: Reader, bits: int, payload: CustodyPayload) -> None:
    payload.container = reader.read_string() if has_bit(bits, 0) else ""
    payload.company = reader.read_string() if has_bit(bits, 1) else ""
    payload.expected_version = reader.read_uint() if has_bit(bits, 2) else None
    event_bits = reader.read_byte() if has_bit(bits, 3) else 0
    payload.event_type = _read_event_type(reader) if has_bit(event_bits, 0) else ""
    payload.event_time = _read_event_time(reader) if has_bit(event_bits, 1) else None
    payload.details = Details(
        location=reader.read_string() if has_bit(event_bits, 2) else "",
        load=read_load(reader) if has_bit(event_bits, 3) else "",
        seals=tuple(reader.read_list(Reader.read_string)) if has_bit(event_bits, 4) else (),
        remark=reader.read_string() if has_bit(event_bits, 5) else "",
        outside_party=reader.read_string() if has_bit(event_bits, 6) else "",
    )
    _read_times_and_reference(reader, bits, payload)


def _read_format_2(reader: Reader, bits: int, payload: CustodyPayload) -> None:
    """Read all fields but the encrypted details."""
    if has_bit(bits, 27):
        payload.atomic_index, payload.atomic_count = reader.read_uint(), reader.read_uint()
    event_bits = reader.read_byte() if has_bit(bits, 3) else 0
    payload.event_time = _read_event_time(reader) if has_bit(event_bits, 1) else None
    if has_bit(bits, 26):
        reader.read_uint()  # The id of the prefix owner for which the details were encrypted.
    payload.company = reader.read_string() if has_bit(bits, 1) else ""
    is_encrypted = _skip_grant(reader, event_bits)
    payload.with_outside_party = has_bit(event_bits, 2)
    payload.event_type = _read_event_type(reader) if has_bit(event_bits, 0) else ""
    payload.container = _read_container(reader) if has_bit(bits, 0) else ""
    payload.expected_version = reader.read_uint() if has_bit(bits, 2) else None
    _read_times_and_reference(reader, bits, payload)
    cleared_bits = reader.read_byte() if has_bit(bits, 12) else 0
    payload.clear_fields = tuple(
        field.name for bit_index, field in enumerate(dataclasses.fields(Details)) if has_bit(cleared_bits, bit_index)
    )
    _skip_node_fields(reader, bits)
    if has_bit(bits, 23):
        payload.disclosed_indexes = tuple(reader.read_list(_read_disclosed_index))
    if has_bit(bits, 24):
        reader.read_byte()  # The reader role of an automatic disclosure.
    _skip_version_5_fields(reader, bits)
    _read_version_6_fields(reader, bits, payload)
    if has_bit(event_bits, 3):
        payload.details = read_details(reader)
    elif is_encrypted:
        payload.details = None


def _skip_version_5_fields(reader: Reader, bits: int) -> None:
    if has_bit(bits, 28):
        reader.read_uint()  # The id of the giver for which a movement was encrypted.
    if has_bit(bits, 29):
        reader.read_uint()  # The last holder change that the sender's node had read.
    if has_bit(bits, 30):
        reader.read_list(lambda limits: [limits.read_uint() for _ in range(3)])
    if has_bit(bits, 31):
        reader.read_uint()  # The id of the removed company that owed this disclosure.


def _read_version_6_fields(reader: Reader, bits: int, payload: CustodyPayload) -> None:
    subtype = reader.read_byte() if has_bit(bits, 32) else 0
    if payload.operation == "extension":
        payload.operation = get_enum_name("subtype", _EXTENSION_OPERATIONS, subtype)
    if has_bit(bits, 33):
        reader.read_bytes()  # The data of the extensions, which no committed operation has.
    payload.hold_site = reader.read_string() if has_bit(bits, 34) else ""
    if has_bit(bits, 35):  # The automatic disclosures whose rows a prune deletes.
        reader.read_list(lambda keys: (keys.read_string(), keys.read_uint(), keys.read_uint(), keys.read_byte()))
    if has_bit(bits, 37):
        reader.read_list(Reader.read_uint)  # The ids of the participants that read the details.


def _skip_grant(reader: Reader, event_bits: int) -> bool:
    """Skip the grant or the reference to it, and report whether there was one."""
    if has_bit(event_bits, 4) or has_bit(event_bits, 5):
        reader.read_uint()
        return True
    if has_bit(event_bits, 6):
        reader.read_bytes()
        return True
    return False


def _skip_node_fields(reader: Reader, bits: int) -> None:
    """Skip the earliest time, the proof, the visibility and readers, the transfer distance and the recovery id."""
    if has_bit(bits, 13):
        reader.read_time()
    if has_bit(bits, 14):
        reader.read_bytes()
    if has_bit(bits, 15):
        reader.read_byte()
        reader.read_list(Reader.read_string)
    if has_bit(bits, 18):
        reader.read_uint()
    if has_bit(bits, 21):
        reader.read_uint()


def _read_disclosed_index(reader: Reader) -> int:
    index = reader.read_uint()
    reader.read_fixed(_WRAPPED_KEY_BYTES)
    return index


def _read_times_and_reference(reader: Reader, bits: int, payload: CustodyPayload) -> None:
    payload.deadline = reader.read_time() if has_bit(bits, 4) else None
    payload.offer_expiry = reader.read_time() if has_bit(bits, 5) else None
    payload.reference_index = reader.read_uint() if has_bit(bits, 6) else None


def _read_event_type(reader: Reader) -> str:
    return get_enum_name("event type", _EVENT_TYPES, reader.read_byte(), first_value=0)


def _read_event_time(reader: Reader) -> datetime:
    time = reader.read_time()
    offset_minutes = reader.read_int()
    require_valid(abs(offset_minutes) < _MINUTES_PER_DAY, f"an event time has an offset of {offset_minutes} minutes")
    return time.astimezone(timezone(timedelta(minutes=offset_minutes)))


def _read_container(reader: Reader) -> str:
    first_byte = reader.read_fixed(1)
    if first_byte[0] >= _MARKING_FLAG:
        return reader.read_utf8(first_byte[0] - _MARKING_FLAG)
    letter_code, serial_number = divmod(int.from_bytes(first_byte + reader.read_fixed(4), "big"), 1_000_000)
    letters = "".join(string.ascii_uppercase[letter_code // 26**exponent % 26] for exponent in (3, 2, 1, 0))
    digits = f"{serial_number:06}"
    values = [_LETTER_VALUES[letter] for letter in letters] + [int(digit) for digit in digits]
    check_digit = sum(value << index for index, value in enumerate(values)) % 11 % 10
    return f"{letters}{digits}{check_digit}"
