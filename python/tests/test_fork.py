import os
from collections.abc import Callable
from itertools import islice

import pytest
from urllib3 import HTTPResponse

from nerova import Batcher, Client, PendingError, Put, StatusError, Transaction
from nerova._transport import Transport


def run_forked(function: Callable[[], object]) -> None:
    """Require function to return a true value in a forked process."""
    process_id = os.fork()
    if process_id == 0:
        try:
            os._exit(0 if function() else 1)
        finally:
            os._exit(2)
    assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == 0


@pytest.mark.filterwarnings("ignore:.*is multi-threaded, use of fork:DeprecationWarning")
def test_forked_process_has_its_own_connections_feed_and_queues(carrier: Client) -> None:
    def list_values(count: int) -> list[object]:
        transactions = [entry.transaction for entry in islice(feed, count)]
        return [transaction.put.value for transaction in transactions if transaction and transaction.put]

    def write_and_read() -> bool:
        result = batcher.enqueue(Transaction(put=Put(key="key", value="child"))).result(60)
        return carrier.get_record("key").version == result.version and list_values(1) == ["child"]

    with (
        carrier.watch_entries(view="private", after="now", transactions_only=True) as feed,
        Batcher(carrier) as batcher,
    ):
        carrier.submit(Transaction(put=Put(key="key", value="parent")))
        assert list_values(1) == ["parent"]
        [pool] = carrier._transport._pools.values()
        run_forked(lambda: carrier.get_status() and pool not in carrier._transport._pools.values())
        run_forked(write_and_read)
        assert list_values(1) == [carrier.get_record("key").value] == ["child"]


def test_response_to_another_request_is_not_returned(carrier: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    body = b'{"request_id": "other", "status": "COMMITTED", "key": "other"}'
    monkeypatch.setattr(Transport, "send_request", lambda *_: HTTPResponse(body))
    with Client(carrier.profile, timeout_seconds=0.5) as client:
        with pytest.raises(PendingError, match="request_id 'other'"):
            client.submit(Transaction(put=Put(key="key", value=1)))
        with pytest.raises(StatusError, match="key 'other'"):
            client.get_record("key")
