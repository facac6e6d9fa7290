"""Record values and their JSON text."""

import base64
import json
import re
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal, InvalidOperation
from json.encoder import encode_basestring
from typing import Any, TypeAlias

JsonValue: TypeAlias = "bool | int | float | Decimal | str | Sequence[JsonValue] | Mapping[str, JsonValue] | None"
Document: TypeAlias = Any
"""A JsonValue, or bytes. It is Any for a type checker, like the result of json.loads."""

_SCALAR_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False)
_ARRAY_TYPES = (list, tuple)
_TOKEN = re.compile(rb'"(?:[^"\\]|\\.)*+"|[][{},]')
_DOCUMENT_KEYS = (b'"value"', b'"config"', b'"change"')
_MAX_DOCUMENT_DEPTH = 200


def parse_json(text: bytes) -> Document:
    """Parse a node's message, with a Decimal for each number that has a fraction or an exponent.

    A document that exceeds Python's limits becomes base64, so that it cannot block a list or a feed.
    """
    try:
        return _parse_exactly(text)
    except (RecursionError, InvalidOperation):
        return _parse_exactly(_encode_unparsable_documents(text))


def _parse_exactly(text: bytes) -> Document:
    return json.loads(text, parse_float=Decimal, parse_int=_parse_integer)


def _encode_unparsable_documents(text: bytes) -> bytes:
    parts = []
    copied_offset = 0
    tokens = _TOKEN.finditer(text)
    for key in tokens:
        if key[0] not in _DOCUMENT_KEYS or not text.startswith(b":", key.end()):
            continue
        start = key.end() + 1
        end, depth = _scan_document(tokens)
        if depth > _MAX_DOCUMENT_DEPTH or not _is_parsable(text[start:end]):
            encoded = base64.b64encode(text[start:end])
            parts += [text[copied_offset:start], b'"%s","%s_encoding":"base64"' % (encoded, key[0].strip(b'"'))]
            copied_offset = end
    return b"".join([*parts, text[copied_offset:]])


def _scan_document(tokens: Iterator[re.Match[bytes]]) -> tuple[int, int]:
    """Consume the tokens of a field's value and its delimiter. Return the value's end offset and nesting depth."""
    depth = max_depth = 0
    for token in tokens:
        if depth == 0 and token[0] in (b",", b"}"):
            return token.start(), max_depth
        depth += (token[0] in (b"[", b"{")) - (token[0] in (b"]", b"}"))
        max_depth = max(max_depth, depth)
    raise ValueError("the JSON text ends inside a document")


def _is_parsable(text: bytes) -> bool:
    try:
        _parse_exactly(text)
    except InvalidOperation:
        return False
    return True


def _parse_integer(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:  # text exceeds sys.get_int_max_str_digits().
        return Decimal(text)


def format_json(value: JsonValue) -> str:
    """Return the JSON text of value. Unlike json.dumps, it writes a Decimal as a number with all its digits.

    Keys are sorted, so that equal values give equal bytes when a request is repeated under its id.
    """
    # The exact types come first, because a test for Mapping or for a subclass is several times slower.
    if type(value) is dict:
        return _format_object(value)
    if type(value) is int:
        return str(value)
    if isinstance(value, str):
        return encode_basestring(value)
    if isinstance(value, _ARRAY_TYPES):
        return f"[{','.join(map(format_json, value))}]"
    if isinstance(value, Decimal) and value.is_finite():
        return str(value)
    return _format_object(value) if isinstance(value, Mapping) else _SCALAR_ENCODER.encode(value)


def _format_object(members: Mapping[str, JsonValue]) -> str:
    for key in members:
        if not isinstance(key, str):
            raise TypeError("a JSON object has a key that is not a str")
    texts = []
    for key in sorted(members):
        value = members[key]
        text = encode_basestring(value) if type(value) is str else format_json(value)
        texts.append(f"{encode_basestring(key)}:{text}")
    return f"{{{','.join(texts)}}}"


def parse_formatted_json(text: bytes) -> Document:
    """Return a value for which format_json returns text again."""
    return json.loads(
        text,
        parse_float=lambda number: float(number) if repr(float(number)) == number else Decimal(number),
        parse_int=lambda number: Decimal(number) if number == "-0" else _parse_integer(number),
    )
