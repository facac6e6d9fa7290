"""The JSON of a receipt, and its strict decoder."""

import base64
import dataclasses
import json
import types
import typing
from typing import Any

from nerova.errors import InvalidReceiptError
from nerova.receipt._binary import require_valid

# A node puts at most 64 MiB of entries and proofs into a receipt, which base64 and indentation enlarge.
_MAX_DOCUMENT_BYTES = 256 << 20


@dataclasses.dataclass(frozen=True)
class ProvenEntry:
    index: int
    data: bytes
    proof: tuple[bytes, ...]
    details_key: bytes | None = None


@dataclasses.dataclass(frozen=True)
class EpochEnd:
    checkpoint: str
    entry: ProvenEntry


@dataclasses.dataclass(frozen=True)
class StateProof:
    commitment: ProvenEntry
    page: bytes
    page_index: int
    proof: tuple[bytes, ...]


@dataclasses.dataclass(frozen=True)
class Disclosure:
    company: str
    batch_number: int
    anchor_salt: bytes
    size: int
    root: bytes
    leaf_salt: bytes
    entry: ProvenEntry


@dataclasses.dataclass(frozen=True)
class Receipt:
    format: str
    checkpoint: str
    entries: tuple[ProvenEntry, ...]
    epochs: tuple[EpochEnd, ...] = ()
    container: str = ""
    holders_of: str = ""
    state: StateProof | None = None
    private: Disclosure | None = None


def parse_object(name: str, document: bytes) -> dict[str, Any]:
    """Parse the JSON object in document, refusing repeated fields."""
    require_valid(len(document) <= _MAX_DOCUMENT_BYTES, f"{name} has more than {_MAX_DOCUMENT_BYTES} bytes")
    try:
        fields = json.loads(document.decode("utf-8-sig"), object_pairs_hook=_create_object)
    except (ValueError, RecursionError) as error:
        raise InvalidReceiptError(f"{name} is not valid JSON: {error}") from error
    if not isinstance(fields, dict):
        raise InvalidReceiptError(f"{name} is not a JSON object")
    return fields


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    fields = dict(pairs)
    if len(fields) < len(pairs):
        raise ValueError("an object repeats a field")
    return fields


def parse_receipt(document: bytes) -> Receipt:
    fields = parse_object("receipt", document)
    require_valid(fields.get("format") == "nerova-receipt/v1", "receipt.format is not nerova-receipt/v1")
    return typing.cast(Receipt, _decode_value("receipt", Receipt, fields))


def _decode_value(path: str, value_type: object, value: object) -> object:
    origin = typing.get_origin(value_type)
    if origin is types.UnionType:
        return _decode_value(path, typing.get_args(value_type)[0], value)
    if origin is tuple and value is None:
        return ()
    if origin is tuple and isinstance(value, list):
        element_type = typing.get_args(value_type)[0]
        return tuple(_decode_value(f"{path}[{index}]", element_type, element) for index, element in enumerate(value))
    if isinstance(value_type, type) and dataclasses.is_dataclass(value_type) and isinstance(value, dict):
        return value_type(**_decode_fields(path, dataclasses.fields(value_type), value))
    if value_type is bytes and isinstance(value, str):
        return decode_base64(path, value)
    require_valid(type(value) is value_type, f"{path} has the wrong JSON type")
    require_valid(not isinstance(value, int) or 0 <= value < 1 << 64, f"{path} is not an unsigned 64-bit integer")
    return value


def _decode_fields(path: str, fields: tuple[dataclasses.Field[Any], ...], values: dict[str, Any]) -> dict[str, object]:
    unknown_names = values.keys() - {field.name for field in fields}
    require_valid(not unknown_names, f"{path} has the unknown fields {sorted(unknown_names)!a:.200}")
    for field in fields:
        if field.default is dataclasses.MISSING:
            require_valid(field.name in values, f"{path} lacks {field.name}")
        elif field.name in values:
            require_valid(values[field.name], f"{path}.{field.name} is empty, expected it to be omitted")
    return {
        field.name: _decode_value(f"{path}.{field.name}", field.type, values[field.name])
        for field in fields
        if field.name in values
    }


def decode_base64(name: str, text: str) -> bytes:
    try:
        data = base64.b64decode(text, validate=True)
    except ValueError as error:
        raise InvalidReceiptError(f"{name} is not base64: {error}") from error
    require_valid(base64.b64encode(data).decode() == text, f"{name} is not canonical base64")
    return data
