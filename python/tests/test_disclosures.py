"""Disclosures of custody details on a running cluster."""

from sandbox import Sandbox
from test_receipt_cluster import CONTAINER, Step, check_against_api, check_statuses_against_api, run_steps

from nerova import Client, CustodyOperation, Transaction
from nerova.receipt import verify_receipt


def wait_for_disclosed_reason(client: Client) -> str:
    feed = client.watch_entries(view="shared")
    transaction = next(entry.disclosed for entry in feed if entry.disclosed).entries[0].transaction
    assert transaction
    assert transaction.hold
    return transaction.hold.remark


def test_disclosures_reach_the_feed_and_the_receipt(consortium: Sandbox, carrier: Client) -> None:
    steps: list[Step] = [("carrier1", "register", {}, "registered"), ("customs1", "hold", {"remark": "scan"}, "held")]
    _, hold = run_steps(consortium, steps)
    assert wait_for_disclosed_reason(carrier) == "scan"
    carrier.submit(Transaction(disclose=CustodyOperation(container=CONTAINER, reference=hold, to="port1")))
    with consortium.open_client("port1") as port:
        assert wait_for_disclosed_reason(port) == "scan"
        history = verify_receipt(consortium.read_genesis(), port.get_receipt(container=CONTAINER, disclose=[hold]))
        assert len(history.entries) == len(steps) + 2
        for entry in history.entries:
            check_against_api(entry, port)
        check_statuses_against_api(history, port)
