"""The details of a custody entry, and their decryption."""

import dataclasses
import hmac
import re

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from nerova.receipt._binary import Reader, get_enum_name, has_bit, require_valid

_KEY_BYTES = 32
_NONCE_BYTES = 8
_TAG_BYTES = 24
_BLOCK_BYTES = 16

_MAX_SEAL_COUNT = 8
_MAX_SEAL_BYTES = 32
# The texts in the order of their presence bits, from bit 2.
_MAX_TEXT_BYTES = {"location": 5, "remark": 1000, "outside_party": 100, "vessel": 64, "voyage": 64, "facility": 64}
_LOCATION = re.compile(r"([A-Z]{2}[A-Z2-9]{3})?")
_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")


@dataclasses.dataclass(frozen=True, kw_only=True)
class Details:
    """The fields that only an entry's readers see."""

    load: str = ""
    seals: tuple[str, ...] = ()
    location: str = ""
    remark: str = ""
    outside_party: str = ""
    vessel: str = ""
    voyage: str = ""
    facility: str = ""


@dataclasses.dataclass(frozen=True)
class DetailsKey:
    key: bytes
    # The consortium ID, followed by the encoded sender.
    context: bytes


def read_load(reader: Reader) -> str:
    return get_enum_name("load", ["laden", "empty"], reader.read_byte())


def _read_text(reader: Reader) -> str:
    value, is_number = divmod(reader.read_uint(), 2)
    if not is_number:
        return reader.read_utf8(value)
    require_valid(str(value).startswith("1"), "a numeric text does not start with the digit 1")
    return str(value)[1:]


def read_details(reader: Reader) -> Details:
    bits = reader.read_byte()
    return Details(
        load=read_load(reader) if has_bit(bits, 0) else "",
        seals=tuple(reader.read_list(_read_text)) if has_bit(bits, 1) else (),
        **{name: _read_text(reader) for bit_index, name in enumerate(_MAX_TEXT_BYTES, 2) if has_bit(bits, bit_index)},
    )


def decrypt_details(reader: Reader, details_key: DetailsKey) -> Details:
    """Open the encrypted details at the end of the payload in reader."""
    key = details_key.key
    require_valid(len(key) == _KEY_BYTES, f"details_key has {len(key)} bytes, expected {_KEY_BYTES}")
    header = details_key.context + reader.get_consumed()
    reader.read_fixed(_NONCE_BYTES)
    tag = reader.read_fixed(_TAG_BYTES)
    cipher = Cipher(algorithms.AES(hmac.digest(key, b"\x02", "sha256")), modes.CTR(tag[:_BLOCK_BYTES]))
    plaintext = cipher.decryptor().update(reader.read_rest())
    expected_tag = hmac.digest(key, b"\x01" + len(header).to_bytes(4, "big") + header + plaintext, "sha256")
    require_valid(hmac.compare_digest(tag, expected_tag[:_TAG_BYTES]), "details_key does not open the details")

    plaintext_reader = Reader(plaintext)
    details = read_details(plaintext_reader)
    expected_padding = bytes(-len(plaintext_reader.get_consumed()) % _BLOCK_BYTES)
    require_valid(plaintext_reader.read_rest() == expected_padding, "the details have invalid padding")
    _check_details(details)
    return details


def _check_details(details: Details) -> None:
    """Check the limits that the contract cannot check on encrypted details."""
    require_valid(len(details.seals) <= _MAX_SEAL_COUNT, f"the details have more than {_MAX_SEAL_COUNT} seals")
    require_valid(all(details.seals), "a seal is empty")
    require_valid(_LOCATION.fullmatch(details.location), "location is not a UN/LOCODE")
    for seal in details.seals:
        _check_text("seal", seal, _MAX_SEAL_BYTES)
    for name, max_bytes in _MAX_TEXT_BYTES.items():
        _check_text(name, getattr(details, name), max_bytes)


def _check_text(name: str, text: str, max_bytes: int) -> None:
    require_valid(len(text.encode()) <= max_bytes, f"{name} has more than {max_bytes} bytes")
    allowed_characters = set("\t\r\n" if name == "remark" else "")
    require_valid(set(_CONTROL_CHARACTER.findall(text)) <= allowed_characters, f"{name} has a control character")
