"""Inclusion proofs of RFC 6962."""

import dataclasses
import hashlib
from collections.abc import Sequence

from nerova.receipt._binary import require_valid

HASH_BYTES = 32


def compute_hash(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


@dataclasses.dataclass(frozen=True)
class Tree:
    size: int
    root: bytes

    def check_inclusion(self, leaf_name: str, index: int, leaf: bytes, proof: Sequence[bytes]) -> None:
        message = f"the proof of {leaf_name} {index} does not match the root of the tree of size {self.size}"
        require_valid(index < self.size, message)
        # A node at the tree's right edge has no sibling on some levels.
        levels = [level for level in range((self.size - 1).bit_length()) if (index >> level ^ 1) << level < self.size]
        require_valid(len(proof) == len(levels) and all(len(sibling) == HASH_BYTES for sibling in proof), message)
        digest = compute_hash(b"\x00", leaf)
        for level, sibling in zip(levels, proof, strict=True):
            children = (sibling, digest) if index >> level & 1 else (digest, sibling)
            digest = compute_hash(b"\x01", *children)
        require_valid(digest == self.root, message)
