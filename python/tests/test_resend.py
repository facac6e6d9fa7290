"""Requests whose first response is lost, through a proxy of a real node."""

import contextlib
import dataclasses
import json
import pickle
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import urllib3
from fake_node import Exchange, open_fake_client

from nerova import (
    Batcher,
    Client,
    CustodyOperation,
    NotFoundError,
    PendingError,
    Put,
    StatusCode,
    StatusError,
    Transaction,
    create_request_id,
)
from nerova.messages import ContractCall, SubmitRequest

Body = dict[str, Any]
TIMEOUT_SECONDS = 60
REGISTRATIONS = [Transaction(register=CustodyOperation(container=name)) for name in ("CSQU3054383", "MSKU0000006")]
UNREADABLE_REMARK = Transaction(remark=CustodyOperation(container="CSQU3054383", remark="dent", readers=["stranger"]))


@contextlib.contextmanager
def open_proxied_client(
    directory: Path, target: Client, is_lost: Callable[[Body], bool], timeout_seconds: float = TIMEOUT_SECONDS
) -> Iterator[Client]:
    """Yield a client whose submits reach a node of target. is_lost takes each body, and can drop its response."""
    profile = target.profile
    pool = urllib3.connection_from_url(profile.node_urls[0], ssl_context=profile.create_tls_context())

    def forward_request(exchange: Exchange) -> None:
        body = exchange.read_body()
        is_dropped = is_lost(json.loads(body))
        response = pool.urlopen("POST", exchange.path, body, {"Authorization": f"Bearer {profile.token}"})
        if not is_dropped:
            exchange.send_json(response.status, response.json())

    with pool, open_fake_client(directory, forward_request, timeout_seconds) as client:
        yield client


def test_resend_after_a_lost_response_is_the_same_request(carrier: Client, tmp_path: Path) -> None:
    carrier.submit(REGISTRATIONS[0])
    with open_proxied_client(tmp_path, carrier, lambda _: True, 1) as client, pytest.raises(PendingError) as pending:
        client.submit(*REGISTRATIONS, atomic=True)
    error = pickle.loads(pickle.dumps(pending.value))
    assert error.atomic
    response = carrier.submit(*error.transactions, request_id=error.request_id)
    assert (response.status, response.committed_count) == ("REJECTED", 0)
    with pytest.raises(NotFoundError):
        carrier.get_container("MSKU0000006")

    bodies: list[Body] = []

    def lose_first_final_response(body: Body) -> bool:
        bodies.append(body)
        return sum("final_refusal" in sent for sent in bodies) == 1 and "final_refusal" in body

    request_id = create_request_id()
    with open_proxied_client(tmp_path, carrier, lose_first_final_response) as client:
        with pytest.raises(StatusError) as refusal:
            client.submit(UNREADABLE_REMARK, request_id=request_id, atomic=True)
        assert refusal.value.code == StatusCode.INVALID_ARGUMENT
    first, *_, last = (body for body in bodies if "final_refusal" in body)
    assert set(first) == {field.name for field in dataclasses.fields(SubmitRequest)}
    assert {**first, "timeout_ms": 0} == {**last, "timeout_ms": 0}
    with pytest.raises(StatusError, match="contents of one attempt are finally refused") as lookup:
        carrier.get_request(request_id, linearizable=True)
    assert lookup.value.code == StatusCode.NOT_FOUND


def test_call_of_an_unknown_contract_fails_alone_after_a_lost_response(carrier: Client, tmp_path: Path) -> None:
    is_first_sent, is_queued = threading.Event(), threading.Event()
    seen_ids: set[str] = set()

    def lose_first_response(body: Body) -> bool:
        is_first_sent.set()
        assert is_queued.wait(TIMEOUT_SECONDS)
        is_first = body["request_id"] not in seen_ids
        seen_ids.add(body["request_id"])
        return is_first

    put = Transaction(put=Put(key="booking", value=1))
    with open_proxied_client(tmp_path, carrier, lose_first_response) as client, Batcher(client) as batcher:
        batcher.enqueue(put)
        assert is_first_sent.wait(TIMEOUT_SECONDS)
        before, call, after = map(batcher.enqueue, [put, Transaction(call=ContractCall(contract="unknown")), put])
        is_queued.set()
    assert before.result().status == after.result().status == "COMMITTED"
    assert "no contract is named" in str(call.exception())
