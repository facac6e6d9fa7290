"""Conversion between the dataclasses of nerova.messages and the JSON of the REST API."""

import base64
import dataclasses
import functools
import types
import typing
from collections.abc import Callable, Sequence
from datetime import datetime
from itertools import compress
from operator import attrgetter, is_not
from typing import Any, TypeVar

from nerova.document import Document, format_json
from nerova.messages import Transaction

Message = TypeVar("Message")

_ENCODING_SUFFIX = "_encoding"


_Converter = Callable[[Any], object]
_SCALAR_TYPES = frozenset((str, int, bool, float))


class EncodedTransactions(typing.NamedTuple):
    """The JSON texts of a request's transactions, and a function that returns those for a PendingError."""

    texts: Sequence[bytes]
    list_messages: Callable[[], Sequence[Transaction]]
    is_atomic: bool = False


class _Field(typing.NamedTuple):
    name: str
    default: object
    is_document: bool
    # It is None if the JSON value is the field's value.
    decode: _Converter | None


@functools.cache
def _get_fields(message_type: type) -> dict[str, _Field]:
    hints = typing.get_type_hints(message_type)
    fields = {}
    for field in dataclasses.fields(message_type):
        hint = hints[field.name]
        if typing.get_origin(hint) in (typing.Union, types.UnionType):
            hint = typing.get_args(hint)[0]
        fields[field.name] = _Field(field.name, field.default, hint is Document, _create_decoder(hint))
    return fields


@functools.cache
def _get_layout(message_type: type) -> tuple[list[_Field], Callable[[object], tuple[object, ...]], list[object]]:
    """Return the fields, a function that returns their values, and their defaults."""
    fields = list(_get_fields(message_type).values())
    names = [field.name for field in fields]
    # attrgetter returns a tuple only for several names.
    get_values = attrgetter(*names) if len(names) > 1 else lambda message: tuple(getattr(message, n) for n in names)
    return fields, get_values, [field.default for field in fields]


def format_message(message: object) -> bytes:
    """Return the JSON text of message."""
    return format_json(encode_value(message)).encode()


def encode_value(value: object) -> Document:
    """Return the JSON value of a message or of one of its fields."""
    if type(value) in _SCALAR_TYPES:
        return value
    if dataclasses.is_dataclass(value):
        return _encode_fields(value)
    if isinstance(value, list | tuple):
        return [encode_value(element) for element in value]
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"datetime {value} has no time zone")
        return value.isoformat()
    return value


def _encode_fields(message: object) -> dict[str, Document]:
    message_type: type = type(message)
    encoded: dict[str, Document] = {}
    encodings = {}
    fields, get_values, defaults = _get_layout(message_type)
    # Most fields have their default, and compress skips those without running bytecode.
    for name, default, is_document, _ in compress(fields, map(is_not, get_values(message), defaults)):
        value = getattr(message, name)
        if not is_document:
            if value not in (default, []):
                encoded[name] = encode_value(value)
        elif isinstance(value, bytes):
            encoded[name] = encode_value(value)
            encodings[name + _ENCODING_SUFFIX] = "base64"
        else:
            encoded[name] = value
    return encoded | encodings


def decode_message(message_type: Callable[..., Message], fields: dict[str, Any]) -> Message:
    """Return the message with fields. It ignores those that a later version of the node added."""
    arguments = {}
    known_fields = _get_fields(message_type)
    for name, value in fields.items():
        if field := known_fields.get(name):
            is_binary = field.is_document and fields.get(name + _ENCODING_SUFFIX) == "base64"
            decode = _decode_base64 if is_binary else field.decode
            arguments[name] = decode(value) if decode else value
    return message_type(**arguments)


def _create_decoder(value_type: type) -> _Converter | None:
    if typing.get_origin(value_type) is list:
        decode_element = _create_decoder(typing.get_args(value_type)[0])
        return None if decode_element is None else lambda elements: list(map(decode_element, elements))
    if dataclasses.is_dataclass(value_type):
        return functools.partial(decode_message, value_type)
    if value_type is datetime:
        return datetime.fromisoformat
    return _decode_base64 if value_type is bytes else None


def _decode_base64(text: str) -> bytes:
    """Accept what a node accepts: either alphabet, with or without padding."""
    return base64.b64decode(text + "==", altchars=b"-_")
