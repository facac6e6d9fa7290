"""A batcher keeps only the text of a transaction, and restores the message for a PendingError."""

from datetime import UTC, datetime
from decimal import Decimal

import pytest

from nerova._codec import format_message
from nerova.batcher import _decode_transactions
from nerova.messages import CustodyOperation, Put, Transaction


@pytest.mark.parametrize(
    "transaction",
    [
        Transaction(put=Put(key="a", value=[0.1, 1e22, Decimal("1E+22"), Decimal("1.10"), Decimal("-0"), 10**30])),
        Transaction(put=Put(key="a", value=None, expected_version=0)),
        Transaction(put=Put(key="a", value=b"\xff\x00", value_encoding="base64")),
        Transaction(handoff=CustodyOperation(seals=["1"], deadline=datetime(2030, 1, 1, tzinfo=UTC))),
    ],
)
def test_restored_transaction_has_the_same_text(transaction: Transaction) -> None:
    [restored] = _decode_transactions([format_message(transaction)])
    assert restored == transaction
    assert format_message(restored) == format_message(transaction)


def test_restored_value_keeps_the_bytes_of_url_safe_base64() -> None:
    text = format_message(Transaction(put=Put(key="a", value="-_8", value_encoding="base64")))
    assert _decode_transactions([text]) == [Transaction(put=Put(key="a", value=b"\xfb\xff", value_encoding="base64"))]
