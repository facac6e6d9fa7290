"""Consortium configurations, and the checkpoints that their members sign."""

import codecs
import dataclasses
import re
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from nerova.errors import InvalidReceiptError
from nerova.receipt._binary import require_valid
from nerova.receipt._json import decode_base64, parse_object
from nerova.receipt._merkle import Tree, compute_hash

_STRING_OR_WHITE_SPACE = re.compile(rb'("(?:[^"\\]|\\.)*")|\s+')
# Each rule version, with its draft number, which is 0 for a frozen version.
_RULE_VERSIONS = ((1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (6, 1))
_CHECKPOINT_TEXT = re.compile(
    r"nerova/v1/(?P<id>[0-9a-f]{64})\n(?P<size>\d{1,20})\n(?P<root>[\w+/=]+)\n"
    r"epoch (?P<epoch>\d{1,20})\nslot \d{1,20}\n",
    re.ASCII,
)
_SIGNATURE_LINES = re.compile(r"\n(— [!-~]+ [\w+/=]+\n){1,100}", re.ASCII)
_KEY_ID_BYTES = 4
_CORRECTED_EXPIRY_RULE_VERSION = 3


@dataclasses.dataclass(frozen=True)
class TimeCorrection:
    """The entry at index set the shared time back from from_time to to_time."""

    index: int
    from_time: datetime
    to_time: datetime


@dataclasses.dataclass(frozen=True)
class Configuration:
    rule_version: int
    epoch: int
    quorum_size: int
    signing_keys: Mapping[str, Ed25519PublicKey]
    recovery_keys: Mapping[str, Ed25519PublicKey]
    # The generation that each offline recovery starts, by its first index.
    recovery_generations: Mapping[int, int]
    time_corrections: tuple[TimeCorrection, ...]

    def correct_time(self, size: int, time: datetime) -> datetime:
        """Return time, the shared time at size entries, or the earlier time that a later correction has set."""
        later_corrections = (item for item in self.time_corrections if size <= item.index or time == item.from_time)
        return min([time, *(correction.to_time for correction in later_corrections)])

    def has_expired(self, index: int, expiry: datetime, lifetime: timedelta | None, time: datetime) -> bool:
        """Return whether the shared time, which is now time, has exceeded the expiry of the entry at index.

        From rule version 3 on, an expiry that can be a false time plus lifetime is the corrected time plus lifetime.
        lifetime is None for an explicit expiry of rule version 4.
        """
        for correction in self.time_corrections:
            if index > correction.index:
                continue
            if expiry < correction.from_time:
                return True
            if lifetime is None or self.rule_version < _CORRECTED_EXPIRY_RULE_VERSION:
                continue
            if expiry - correction.from_time <= lifetime:
                expiry = min(expiry, correction.to_time + lifetime)
        return expiry < time

    def format_position(self, index: int) -> str:
        generation = max((value for start, value in self.recovery_generations.items() if index >= start), default=1)
        return f"shared:{index}" if generation == 1 else f"shared.{generation}:{index}"


@dataclasses.dataclass(frozen=True)
class Checkpoint:
    tree: Tree
    signers: tuple[str, ...]


def compute_consortium_id(genesis: bytes) -> bytes:
    return compute_hash(_STRING_OR_WHITE_SPACE.sub(rb"\1", genesis.removeprefix(codecs.BOM_UTF8)))


def parse_configuration(name: str, document: bytes) -> Configuration:
    fields = parse_object(name, document)

    def parse_keys(field_name: str) -> dict[str, Ed25519PublicKey]:
        return {
            member["name"]: Ed25519PublicKey.from_public_bytes(decode_base64(field_name, member[field_name]))
            for member in fields["members"]
            if field_name in member
        }

    try:
        require_valid(
            (fields["version"], fields.get("draft", 0)) in _RULE_VERSIONS,
            f"{name} has a rule version or a draft that this verifier does not know",
        )
        return Configuration(
            rule_version=fields["version"],
            epoch=fields["epoch"],
            quorum_size=len(fields["members"]) - fields["fault_count"],
            signing_keys=parse_keys("signing_key"),
            recovery_keys=parse_keys("recovery_key"),
            recovery_generations={
                recovery["index"]: int(recovery.get("id", number))
                for number, recovery in enumerate(fields.get("recoveries", []), start=2)
            },
            time_corrections=tuple(
                TimeCorrection(item["index"], _convert_time(item["from"]), _convert_time(item["to"]))
                for item in fields.get("time_corrections", [])
            ),
        )
    except (KeyError, OverflowError, TypeError, ValueError) as error:
        raise InvalidReceiptError(f"{name} is not a consortium configuration: {error!r}") from error


def _convert_time(unix_milliseconds: int) -> datetime:
    return datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=unix_milliseconds)


def open_checkpoint(note: str, consortium_id: bytes, configuration: Configuration) -> Checkpoint:
    """Verify that a quorum signed note, all with their signing keys or all with their recovery keys."""
    text = _CHECKPOINT_TEXT.match(note)
    if not text or not _SIGNATURE_LINES.fullmatch(note, text.end()):
        raise InvalidReceiptError("a checkpoint is not a signed note with the expected five lines")
    require_valid(
        text["id"] == consortium_id.hex(),
        f"the receipt is of consortium {text['id']}, but the genesis file is of {consortium_id.hex()}",
    )
    epoch = configuration.epoch
    require_valid(int(text["epoch"]) == epoch, f"a checkpoint is of epoch {text['epoch']}, expected {epoch}")
    lines = [line.split(" ") for line in note[text.end() :].strip().split("\n")]
    signatures = [(name, decode_base64("a signature", signature)) for _, name, signature in lines]
    signers = _list_signers(text[0].encode(), signatures, configuration.signing_keys)
    if len(signers) < configuration.quorum_size:
        signers = _list_signers(text[0].encode(), signatures, configuration.recovery_keys) or signers
    require_valid(len(signers) == len(signatures), "a checkpoint has an unknown or repeated signature")
    require_valid(
        len(signers) >= configuration.quorum_size,
        f"the checkpoint of epoch {epoch} has {len(signers)} signers, expected {configuration.quorum_size}",
    )
    return Checkpoint(Tree(int(text["size"]), decode_base64("a checkpoint's root", text["root"])), signers)


def _list_signers(
    text: bytes, signatures: list[tuple[str, bytes]], keys: Mapping[str, Ed25519PublicKey]
) -> tuple[str, ...]:
    """Return the distinct owners of keys that signed text."""
    signers = set()
    for name, signature in signatures:
        key = keys.get(name)
        if key is None or not signature.startswith(_compute_key_id(name, key)):
            continue
        try:
            key.verify(signature[_KEY_ID_BYTES:], text)
        except InvalidSignature as error:
            raise InvalidReceiptError(f"a checkpoint has an invalid signature of {name}") from error
        signers.add(name)
    return tuple(sorted(signers))


def _compute_key_id(name: str, key: Ed25519PublicKey) -> bytes:
    return compute_hash(name.encode(), b"\n\x01", key.public_bytes_raw())[:_KEY_ID_BYTES]
