"""Conversion between the dataclasses of nerova.messages and the JSON of the REST API."""

import base64
import dataclasses
import functools
import types
import typing
from collections.abc import Callable
from datetime import datetime
from typing import Any, TypeVar

from nerova.document import Document

Message = TypeVar("Message")

_ENCODING_SUFFIX = "_encoding"


@functools.cache
def _get_field_types(message_type: type) -> dict[str, Any]:
    """Return the type of each field, without "| None"."""
    return {
        name: typing.get_args(hint)[0] if typing.get_origin(hint) in (typing.Union, types.UnionType) else hint
        for name, hint in typing.get_type_hints(message_type).items()
    }


def encode_value(value: object) -> Document:
    """Return the JSON value of a message or of one of its fields."""
    if dataclasses.is_dataclass(value):
        return _encode_fields(value, dataclasses.fields(value))
    if isinstance(value, list | tuple):
        return [encode_value(element) for element in value]
    if isinstance(value, bytes):
        return base64.b64encode(value).decode()
    if isinstance(value, datetime):
        if value.utcoffset() is None:
            raise ValueError(f"datetime {value} has no time zone")
        return value.isoformat()
    return value


def _encode_fields(message: object, fields: tuple[dataclasses.Field[Any], ...]) -> dict[str, Document]:
    message_type: type = type(message)
    field_types = _get_field_types(message_type)
    encoded: dict[str, Document] = {}
    encodings = {}
    for field in fields:
        value = getattr(message, field.name)
        if field_types[field.name] is not Document:
            if value not in (field.default, []):
                encoded[field.name] = encode_value(value)
        elif isinstance(value, bytes):
            encoded[field.name] = encode_value(value)
            encodings[field.name + _ENCODING_SUFFIX] = "base64"
        elif value is not field.default:
            encoded[field.name] = value
    return encoded | encodings


def decode_message(message_type: Callable[..., Message], fields: dict[str, Any]) -> Message:
    """Return the message with fields. It ignores those that a later version of the node added."""
    arguments = {}
    for name, field_type in _get_field_types(message_type).items():
        if name in fields:
            is_binary = fields.get(name + _ENCODING_SUFFIX) == "base64"
            arguments[name] = _decode_value(bytes if is_binary else field_type, fields[name])
    return message_type(**arguments)


def _decode_value(value_type: type, value: Document) -> object:
    if typing.get_origin(value_type) is list:
        return [_decode_value(typing.get_args(value_type)[0], element) for element in value]
    if dataclasses.is_dataclass(value_type):
        return decode_message(value_type, value)
    if value_type is datetime:
        return datetime.fromisoformat(value)
    if value_type is bytes:
        return base64.b64decode(value)
    return value
