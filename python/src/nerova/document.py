"""Record values and their JSON text."""

import json
from collections.abc import Mapping, Sequence
from decimal import Decimal
from typing import Any, TypeAlias

JsonValue: TypeAlias = "bool | int | float | Decimal | str | Sequence[JsonValue] | Mapping[str, JsonValue] | None"
Document: TypeAlias = Any
"""A JsonValue, or bytes. It is Any for a type checker, like the result of json.loads."""

_SCALAR_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False)


def parse_json(text: bytes) -> Document:
    """Parse text, with a Decimal for each number that has a fraction or an exponent."""
    return json.loads(text, parse_float=Decimal, parse_int=_parse_integer)


def _parse_integer(text: str) -> int | Decimal:
    try:
        return int(text)
    except ValueError:  # text exceeds sys.get_int_max_str_digits().
        return Decimal(text)


def format_json(value: JsonValue) -> str:
    """Return the JSON text of value. Unlike json.dumps, it writes a Decimal as a number with all its digits.

    Keys are sorted, so that equal values give equal bytes when a request is repeated under its id.
    """
    if isinstance(value, Decimal) and value.is_finite():
        return str(value)
    if isinstance(value, Mapping):
        if not all(isinstance(key, str) for key in value):
            raise TypeError("a JSON object has a key that is not a str")
        return "{" + ",".join(f"{format_json(key)}:{format_json(value[key])}" for key in sorted(value)) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(format_json, value)) + "]"
    return _SCALAR_ENCODER.encode(value)
