"""The primitive encodings of the entry format."""

from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta
from typing import TypeVar

from nerova.errors import InvalidReceiptError

Element = TypeVar("Element")

_UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
# The range that datetime can represent in every time zone.
_MIN_TIME_MS = -62_135_510_400_000
_MAX_TIME_MS = 253_402_214_400_000


def require_valid(condition: object, message: str) -> None:
    if not condition:
        raise InvalidReceiptError(message)


def has_bit(bits: int, bit_index: int) -> bool:
    return bool(bits >> bit_index & 1)


class Reader:
    """Reads values from data in order, and raises InvalidReceiptError for an invalid encoding."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    def is_at_end(self) -> bool:
        return self._offset == len(self._data)

    def require_end(self) -> None:
        require_valid(self.is_at_end(), f"{len(self._data) - self._offset} bytes follow the last field")

    def get_consumed(self) -> bytes:
        return self._data[: self._offset]

    def read_fixed(self, byte_count: int) -> bytes:
        start = self._offset
        require_valid(byte_count <= len(self._data) - start, f"the field at offset {start} is truncated")
        self._offset += byte_count
        return self._data[start : self._offset]

    def read_rest(self) -> bytes:
        return self.read_fixed(len(self._data) - self._offset)

    def read_byte(self) -> int:
        return self.read_fixed(1)[0]

    def read_uint(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            byte = self.read_byte()
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and value < 1 << 64:
                require_valid(byte or not shift, f"uint {value} is not in its shortest form")
                return value
        raise InvalidReceiptError("a uint exceeds 64 bits")

    def read_int(self) -> int:
        value = self.read_uint()
        return -(value + 1) // 2 if value % 2 else value // 2

    def read_time(self) -> datetime:
        """Read a time. It is clamped, so that a sender's extreme deadline cannot invalidate a history."""
        time_ms = min(max(self.read_int(), _MIN_TIME_MS), _MAX_TIME_MS)
        return _UNIX_EPOCH + timedelta(milliseconds=time_ms)

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_uint())

    def read_utf8(self, byte_count: int) -> str:
        try:
            return self.read_fixed(byte_count).decode()
        except UnicodeDecodeError as error:
            raise InvalidReceiptError(f"a string is not UTF-8: {error.reason}") from error

    def read_string(self) -> str:
        return self.read_utf8(self.read_uint())

    def read_list(self, read_element: Callable[["Reader"], Element]) -> list[Element]:
        return [read_element(self) for _ in range(self.read_uint())]


def get_enum_name(field_name: str, names: Sequence[str], value: int, first_value: int = 1) -> str:
    require_valid(0 <= value - first_value < len(names), f"{field_name} {value} is unknown to this verifier")
    return names[value - first_value]
