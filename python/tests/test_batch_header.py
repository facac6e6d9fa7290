"""Tests of the batch headers in a slot header."""

import pytest

from nerova.receipt._binary import Reader
from nerova.receipt._disclosure import _read_batch_header


@pytest.mark.parametrize(
    "prefix", [bytes([1]), bytes([3]) + b"d" * 32, bytes([5]) + b"p" * 8, bytes([7]) + b"d" * 32 + b"p" * 8]
)
def test_batch_header_with_and_without_attachment_digest(prefix: bytes) -> None:
    anchor = b"a" * 32
    encoded = prefix + bytes([5]) + b"port1" + bytes([7]) + anchor + bytes([2]) + b"s" * 64
    assert _read_batch_header(Reader(encoded)) == ("port1", 7, anchor)
