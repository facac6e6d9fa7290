import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest
from sandbox import COMMAND_TIMEOUT_SECONDS, Sandbox

from nerova import Batcher, Client, CustodyOperation, PendingError, Put, StatusCode, StatusError, Transaction

NODE_NAMES = [f"carrier1-node{number}" for number in (1, 2, 3)]
REGISTRATION = Transaction(register=CustodyOperation(container="CSQU3054383"))


def create_insert(index: int) -> Transaction:
    """Return a transaction that is rejected if it runs twice."""
    return Transaction(put=Put(key=f"key/{index}", value=index, expected_version=0))


def test_writes_and_the_feed_are_exact_while_each_node_is_killed(company: Sandbox) -> None:
    is_finished = threading.Event()

    def write_records() -> list[str]:
        positions: list[str] = []
        while not is_finished.is_set():
            futures = [batcher.enqueue(create_insert(len(positions) + offset)) for offset in range(50)]
            assert {future.result().status for future in futures} == {"COMMITTED"}
            positions += [future.result().position for future in futures]
            assert client.get_record(f"key/{len(positions) - 1}").value == len(positions) - 1
        return positions

    def read_feed() -> list[str]:
        positions = []
        for entry in feed:
            assert entry.transaction
            assert entry.transaction.put
            if entry.transaction.put.key == "end":
                break
            positions.append(entry.position)
        return positions

    with (
        ThreadPoolExecutor() as executor,
        company.open_client() as client,
        Batcher(client) as batcher,
        client.watch_entries(view="private", after="now", transactions_only=True) as feed,
    ):
        writer = executor.submit(write_records)
        reader = executor.submit(read_feed)
        try:
            for node_name in NODE_NAMES:
                company.run_cluster_command("fault", "kill", node_name)
                company.run_cluster_command("up")
        finally:
            is_finished.set()
            writer.exception()
            client.submit(Transaction(put=Put(key="end", value=None)))
        assert reader.result() == writer.result() != []


def test_client_leaves_a_paused_node(company: Sandbox) -> None:
    with company.open_client() as client:
        for index, node_name in enumerate(NODE_NAMES):
            company.run_cluster_command("fault", "pause", node_name)
            assert client.submit(create_insert(index)).status == "COMMITTED"
            company.run_cluster_command("fault", "resume", node_name)
        client.submit(create_insert(len(NODE_NAMES)))
        with client.watch_entries(view="private", transactions_only=True) as feed:
            puts = [entry.transaction.put for entry in islice(feed, 4) if entry.transaction]
        assert [put.value for put in puts if put] == [0, 1, 2, 3]


def test_outage_is_a_refusal_and_the_feed_continues_after_it(company: Sandbox) -> None:
    with company.open_client(timeout_seconds=3) as client, company.open_client() as writer:
        writer.submit(create_insert(0))
        client.get_record("key/0", linearizable=True)
        with client.watch_entries(view="private", after="now", transactions_only=True) as feed:
            company.run_cluster_command("fault", "kill", "all")
            with pytest.raises(StatusError) as refusal:
                client.submit(create_insert(1))
            assert refusal.value.code == StatusCode.UNAVAILABLE
            with pytest.raises(StatusError):
                next(feed)
            company.run_cluster_command("up")
            position = writer.submit(create_insert(1)).results[0].position
            assert next(feed).position == position == feed.cursor


def test_stalled_shared_write_is_pending_and_delays_no_private_write(consortium: Sandbox, carrier: Client) -> None:
    consortium.run_cluster_command("fault", "pause", "port1", "customs1")
    with consortium.open_client(timeout_seconds=2) as client, pytest.raises(PendingError) as pending:
        client.submit(REGISTRATION)
    with Batcher(carrier) as batcher:
        shared_future = batcher.enqueue(Transaction(register=CustodyOperation(container="BOX1", as_marked=True)))
        assert batcher.enqueue(create_insert(0)).result().status == "COMMITTED"
        assert not shared_future.done()
        consortium.run_cluster_command("fault", "resume", "port1", "customs1")
    assert shared_future.result().status == "COMMITTED"
    assert carrier.submit(*pending.value.transactions, request_id=pending.value.request_id).status == "COMMITTED"


def test_refusal_after_a_pending_attempt_is_still_pending(consortium: Sandbox, carrier: Client) -> None:
    profile_file = consortium.directory / "gate.toml"
    directory = consortium.directory / "carrier1"
    consortium.run_command("token", "issue", "gate", "--level", "write", "--output", profile_file, "--dir", directory)
    consortium.run_cluster_command("fault", "restart", "carrier1")
    consortium.run_cluster_command("fault", "pause", "port1", "customs1")
    with (
        Client(profile_file, timeout_seconds=COMMAND_TIMEOUT_SECONDS) as client,
        ThreadPoolExecutor() as executor,
        carrier.watch_entries(view="private", after="now") as feed,
    ):
        future = executor.submit(client.submit, REGISTRATION)
        assert any(entry.kind == "ANCHOR" for entry in feed)
        consortium.run_command("token", "revoke", "gate", "--dir", directory)
        with pytest.raises(PendingError, match="unknown to this company"):
            future.result()
