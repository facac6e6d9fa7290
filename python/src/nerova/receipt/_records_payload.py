"""The payload of the contract records."""

import dataclasses

from nerova.messages import Increment
from nerova.receipt._binary import Reader, get_enum_name, require_valid

_CLAUSE_KINDS = ("put", "delete", "version_condition", "holder_condition", "encoded_put", "increment")
_MIN_INT64 = -(1 << 63)
_MAX_INT64 = (1 << 63) - 1


@dataclasses.dataclass(frozen=True)
class RecordClause:
    """A write or a condition of a private transaction."""

    # "put", "delete", "version_condition", "holder_condition" or "increment".
    kind: str
    # A record's key, or the container of a holder condition.
    key: str
    # The value, None, the version, the holder or the increment, in the order of the kinds above.
    argument: bytes | int | str | Increment | None


def decode_records_payload(data: bytes) -> tuple[RecordClause, ...]:
    reader = Reader(data)
    require_valid(reader.read_byte() == 1, "the records payload format is unknown to this verifier")
    clauses = []
    while not reader.is_at_end():
        clauses.append(_read_clause(reader))
    return tuple(clauses)


def _read_clause(reader: Reader) -> RecordClause:
    kind = get_enum_name("clause kind", _CLAUSE_KINDS, reader.read_byte())
    key = reader.read_string()
    match kind:
        case "delete":
            return RecordClause(kind, key, None)
        case "version_condition":
            return RecordClause(kind, key, reader.read_uint())
        case "holder_condition":
            return RecordClause(kind, key, reader.read_string())
        case "increment":
            return RecordClause(kind, key, _read_increment(Reader(reader.read_bytes()), key))
        case "encoded_put":
            reader.read_byte()  # The value's presentation in JSON.
    return RecordClause("put", key, reader.read_bytes())


def _read_increment(reader: Reader, key: str) -> Increment:
    field = reader.read_string()
    by = reader.read_int()
    minimum = reader.read_int()
    maximum = reader.read_int()
    return Increment(
        key=key,
        field=field,
        by=by,
        min=None if minimum == _MIN_INT64 else minimum,
        max=None if maximum == _MAX_INT64 else maximum,
    )
