"""Late requests, and the nodes' advice on which of them to use."""

import json
import threading
import time
from pathlib import Path

import pytest
from fake_node import Exchange, open_fake_client

from nerova import PendingError, StatusError, _hedging, messages

PUT = messages.Transaction(put=messages.Put(key="a", value=1))


def commit(exchange: Exchange, request_id: str, position: str = "", headers: dict[str, str] | None = None) -> None:
    exchange.send_json(200, {"request_id": request_id, "status": "COMMITTED"}, position, headers)


def test_late_write_is_repeated_under_its_id_and_the_client_moves(tmp_path: Path) -> None:
    attempts: list[tuple[str, str]] = []
    has_arrived = threading.Event()

    def handle_request(exchange: Exchange) -> None:
        request_id = json.loads(exchange.read_body())["request_id"]
        if exchange.node_name == "node1":
            has_arrived.wait()
        attempts.append((exchange.node_name, request_id))
        has_arrived.set()
        if exchange.node_name == "node0":
            exchange.wait_for_disconnection()
        else:
            commit(exchange, request_id)

    with open_fake_client(tmp_path, handle_request, node_count=2) as client:
        request_id = client.submit(PUT).request_id
        assert attempts == [("node0", request_id), ("node1", request_id)]
        assert client.profile.node_names[client._transport._node_urls[0]] == "node1"


@pytest.mark.parametrize("other_answer", ["commit", "refusal", "none"])
@pytest.mark.parametrize("refusing_node", ["node0", "node1"])
def test_refusal_of_one_attempt_waits_for_the_other(tmp_path: Path, refusing_node: str, other_answer: str) -> None:
    is_repeated, is_refused = threading.Event(), threading.Event()

    def handle_request(exchange: Exchange) -> None:
        request_id = json.loads(exchange.read_body())["request_id"]
        if exchange.node_name == "node1":
            is_repeated.set()
        is_repeated.wait()
        if exchange.node_name != refusing_node:
            is_refused.wait()
        if exchange.node_name == refusing_node or other_answer == "refusal":
            exchange.send_json(400, {"code": 9, "message": "refused"})
            is_refused.set()
        elif other_answer == "commit":
            commit(exchange, request_id)

    with open_fake_client(tmp_path, handle_request, node_count=2) as client:
        if other_answer == "commit":
            assert client.submit(PUT).status == "COMMITTED"
        else:
            with pytest.raises(StatusError if other_answer == "refusal" else PendingError):
                client.submit(PUT)


def test_repetitions_stay_within_their_budget() -> None:
    policy = _hedging.RepeatPolicy()
    repeated_count = 0
    for _ in range(2000):
        policy.begin_request("put")
        repeated_count += policy.take_repetition()
    assert repeated_count == 102


def test_writer_uses_the_leader_only_while_that_has_capacity(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_hedging, "_MIN_LATE_SECONDS", 60)
    nodes: list[str] = []
    headers = {"nerova-preferred-node": "node2"}

    def handle_request(exchange: Exchange) -> None:
        if exchange.command == "GET":
            exchange.send_json(200, {"key": "a", "position": exchange.headers["nerova-minimum-position"]})
            return
        nodes.append(exchange.node_name)
        commit(exchange, json.loads(exchange.read_body())["request_id"], f"carrier1:{len(nodes)}", headers)

    with open_fake_client(tmp_path, handle_request, node_count=3) as client:
        for _ in range(32):
            client.submit(PUT)
        assert client.get_record("a").position == "carrier1:32"
        client.submit(PUT)
        assert nodes == ["node0"] * 32 + ["node2"]

        headers = {"nerova-avoided-nodes": "node0,node2"}
        deadline = time.monotonic() + 30
        while nodes[-1] == "node2" and time.monotonic() < deadline:
            client.submit(PUT)
        assert nodes[-1] == "node1"
