"""Offline verification of receipts, as docs/use/proofs.md and docs/reference/entry-format.md specify it."""

from nerova.errors import InvalidReceiptError
from nerova.receipt._custody_output import CustodyOutput
from nerova.receipt._custody_payload import CustodyPayload
from nerova.receipt._details import Details
from nerova.receipt._disclosure import PrivateEntry
from nerova.receipt._entry import VerifiedEntry, VerifiedTransaction
from nerova.receipt._projection import CustodyStatus
from nerova.receipt._records_payload import RecordClause
from nerova.receipt._verifier import VerifiedReceipt, verify_receipt

__all__ = [
    "CustodyOutput",
    "CustodyPayload",
    "CustodyStatus",
    "Details",
    "InvalidReceiptError",
    "PrivateEntry",
    "RecordClause",
    "VerifiedEntry",
    "VerifiedReceipt",
    "VerifiedTransaction",
    "verify_receipt",
]
