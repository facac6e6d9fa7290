"""Encrypted details that a dishonest sender made, and that the contract therefore could not check."""

import hmac

import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from nerova.receipt import Details, InvalidReceiptError
from nerova.receipt._custody_payload import decode_custody_payload
from nerova.receipt._details import DetailsKey

KEY = bytes(32)
# A movement of CSQU3054383 with its grant at index 7, and no outside party.
PUBLIC_FIELDS = bytes.fromhex("02 0b 09 10 07 0b1e7f641e")


def encrypt_and_decode(plaintext: bytes, disclosed_key: bytes = KEY) -> Details | None:
    plaintext += bytes(-len(plaintext) % 16)
    tag = hmac.digest(KEY, b"\x01" + len(PUBLIC_FIELDS).to_bytes(4) + PUBLIC_FIELDS + plaintext, "sha256")[:24]
    cipher = Cipher(algorithms.AES(hmac.digest(KEY, b"\x02", "sha256")), modes.CTR(tag[:16]))
    payload = PUBLIC_FIELDS + bytes(8) + tag + cipher.encryptor().update(plaintext)
    return decode_custody_payload(payload, DetailsKey(disclosed_key, context=b"")).details


def test_only_the_exact_key_opens_the_details() -> None:
    assert encrypt_and_decode(b"\x04\x0aNLRTM") == Details(location="NLRTM")
    with pytest.raises(InvalidReceiptError, match="expected 32"):
        encrypt_and_decode(b"\x04\x0aNLRTM", KEY + b"\0")  # HMAC pads its key with zeros.


@pytest.mark.parametrize(
    ("plaintext", "expected"),
    [
        (b"\x10\x0cJansen", "contradicts the payload's public bit"),
        (b"\x04\x0aNLRTM\x01", "padding"),
        (b"\x04\x0anlrtm", "UN/LOCODE"),
        (b"\x08\x02\x1b", "remark has a control character"),
        (b"\x02\x09" + b"\x02A" * 9, "more than 8 seals"),
        (b"\x02\x01\x42" + b"A" * 33, "more than 32 bytes"),
        (b"\x01\x03", "load 3"),
        (b"\x08\x82\x00A", "shortest form"),
        (b"\x02" + b"\xff" * 9 + b"\x01", "truncated"),
    ],
)
def test_invalid_details_are_refused(plaintext: bytes, expected: str) -> None:
    with pytest.raises(InvalidReceiptError, match=expected):
        encrypt_and_decode(plaintext)
