"""The company that the receipt of an evidence entry names."""

import pytest
from sandbox import REPOSITORY

from nerova.receipt import verify_receipt

FIXTURE_DIRECTORY = REPOSITORY / "receipt/testdata/evidence"


@pytest.mark.parametrize(("name", "expected_company"), [("committed.json", "carrier2"), ("rejected.json", "")])
def test_only_committed_evidence_names_a_company(name: str, expected_company: str) -> None:
    genesis = (FIXTURE_DIRECTORY / "genesis.json").read_bytes()
    transaction = verify_receipt(genesis, (FIXTURE_DIRECTORY / name).read_bytes()).entries[0].transaction
    assert transaction
    assert (transaction.sender, transaction.equivocating_company) == ("carrier1", expected_company)
