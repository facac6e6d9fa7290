"""The disclosure of a private entry."""

import dataclasses
from datetime import datetime

from nerova.receipt._binary import Reader, require_valid
from nerova.receipt._entry import VerifiedEntry, VerifiedTransaction, read_execution
from nerova.receipt._json import Disclosure
from nerova.receipt._merkle import HASH_BYTES, Tree, compute_hash

_PRIVATE_TRANSACTION_KIND = 5
_LEAF_SALT_BYTES = 16
_PREDECESSOR_BYTES = 8
_SIGNATURE_BYTES = 64
# A private contract of release 0.1.0 can be called "commitment".
_SHARED_CONTRACTS = {"custody", "governance", "evidence"}


@dataclasses.dataclass(frozen=True)
class PrivateEntry:
    """A private transaction to which its company had committed by anchor_time.

    The transaction's commit time and outcome are the company's own claim.
    """

    index: int
    anchor_time: datetime
    transaction: VerifiedTransaction


def open_disclosure(disclosure: Disclosure, slot_header: VerifiedEntry) -> PrivateEntry:
    # Fixed lengths keep bytes from moving between the parts of a hashed concatenation.
    lengths = (len(disclosure.anchor_salt), len(disclosure.root), len(disclosure.leaf_salt))
    require_valid(
        lengths == (HASH_BYTES, HASH_BYTES, _LEAF_SALT_BYTES),
        f"anchor_salt, root and leaf_salt have {lengths} bytes, expected 32, 32 and 16",
    )
    require_valid(slot_header.kind == "slot_header", f"{slot_header.position} is not a slot header")
    header_reader = Reader(slot_header.data[1:])
    header_reader.read_uint()  # The epoch.
    header_reader.read_uint()  # The slot.
    anchor_time = header_reader.read_time()
    encoded_size = disclosure.size.to_bytes(8, "big")
    anchor = compute_hash(b"nerova anchor v1", disclosure.anchor_salt, encoded_size, disclosure.root)
    require_valid(
        (disclosure.company, disclosure.batch_number, anchor) in header_reader.read_list(_read_batch_header),
        f"{slot_header.position} has no batch with the disclosed company, batch_number and anchor",
    )

    entry = disclosure.entry
    tree = Tree(disclosure.size, disclosure.root)
    tree.check_inclusion("private entry", entry.index, disclosure.leaf_salt + entry.data, entry.proof)
    require_valid(entry.details_key is None, "details_key is set for a private entry")
    reader = Reader(entry.data)
    require_valid(reader.read_byte() == _PRIVATE_TRANSACTION_KIND, "the private entry is not a transaction")
    reader.read_uint()  # The size of the shared chain.
    transaction = read_execution(reader, disclosure.company)
    require_valid(transaction.contract not in _SHARED_CONTRACTS, "the private entry names a shared contract")
    return PrivateEntry(entry.index, anchor_time, transaction)


def _read_batch_header(reader: Reader) -> tuple[str, int, bytes]:
    """Return the company, the batch number and the anchor."""
    version = reader.read_byte()
    require_valid(version in (1, 3, 5, 7), "a batch header's version is unknown to this verifier")
    if version in (3, 7):
        reader.read_fixed(HASH_BYTES)  # The digest of a relay's attachments.
    if version in (5, 7):
        reader.read_fixed(_PREDECESSOR_BYTES)
    batch = (reader.read_string(), reader.read_uint(), reader.read_fixed(HASH_BYTES))
    reader.read_uint()  # The transaction count.
    reader.read_fixed(_SIGNATURE_BYTES)
    return batch
