import dataclasses
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from sandbox import COMMAND_TIMEOUT_SECONDS, Sandbox

from nerova import (
    Batcher,
    Client,
    CustodyOperation,
    Delete,
    ImportRequest,
    NerovaError,
    NotFoundError,
    Put,
    StatusCode,
    StatusError,
    Transaction,
    load_profile,
)
from nerova.messages import ContractCall

CONTAINER = "CSQU3054383"


def open_ordered_client(company: Sandbox, *numbers: int, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS) -> Client:
    """Return a client that tries the nodes with numbers in that order."""
    profile = load_profile(company.get_profile_file())
    node_urls = [profile.node_urls[number - 1] for number in numbers]
    client = Client(dataclasses.replace(profile, node_urls=node_urls), timeout_seconds=timeout_seconds)
    client._transport._node_urls = node_urls
    return client


def wait_until(is_reached: Callable[[], object]) -> None:
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    while not is_reached():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_lagging_node_serves_no_read_after_a_missing_record_or_a_feed_entry(company: Sandbox) -> None:
    with (
        open_ordered_client(company, 1, 2) as writer,
        open_ordered_client(company, 1, 3, timeout_seconds=10) as point_reader,
        open_ordered_client(company, 1, 3, timeout_seconds=10) as private_reader,
        open_ordered_client(company, 1, 3, timeout_seconds=10) as shared_reader,
        ThreadPoolExecutor() as executor,
    ):
        start = writer.submit(Transaction(put=Put(key="permit", value=1))).results[0].position
        company.run_command("record", "get", "permit", "--node=carrier1-node3", "--profile", company.get_profile_file())
        company.run_cluster_command("fault", "partition", "carrier1-node3")
        deletion = writer.submit(Transaction(delete=Delete(key="permit"))).results[0].position
        writer.submit(Transaction(register=CustodyOperation(container=CONTAINER)))
        with pytest.raises(NotFoundError):
            point_reader.get_record("permit", minimum_position=deletion)
        with private_reader.watch_entries(view="private", after=start, transactions_only=True) as feed:
            assert next(feed).position == deletion
        with shared_reader.watch_entries(view="shared", transactions_only=True) as feed:
            assert any(entry.transaction and entry.transaction.register for entry in feed)

        company.run_cluster_command("fault", "kill", "carrier1-node1")
        reads = [
            executor.submit(reader.get_record, "permit") for reader in (point_reader, private_reader, shared_reader)
        ]
        for read in reads:
            with pytest.raises(StatusError):
                read.result()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_unknown_contract_fails_alone_while_a_node_is_down(company: Sandbox, fault: str) -> None:
    company.run_cluster_command("fault", fault, "carrier1-node3")
    puts = [Transaction(put=Put(key=f"key/{index}", value=index)) for index in range(200)]
    with open_ordered_client(company, 1, 2) as client:
        client.submit(*puts)
    with open_ordered_client(company, 1, 2, 3) as client, Batcher(client) as batcher:
        futures = [batcher.enqueue(put) for put in puts[:100]]
        call = batcher.enqueue(Transaction(call=ContractCall(contract="misspelled")))
        futures += [batcher.enqueue(put) for put in puts[100:]]
    assert {future.result().status for future in futures} == {"COMMITTED"}
    assert "no contract is named" in str(call.exception())


def test_refusal_closes_the_connection_so_that_a_load_balancer_picks_another_node(company: Sandbox) -> None:
    with open_ordered_client(company, 1, timeout_seconds=3) as client:
        wait_until(lambda: client.get_status().leader)
        [pool] = client._transport._pools.values()
        company.run_cluster_command("fault", "partition", "carrier1-node1")
        wait_until(lambda: not client.get_status().leader)
        with pytest.raises(NerovaError):
            client.submit(Transaction(put=Put(key="key", value=1)))
        assert pool not in client._transport._pools.values()


def test_import_leaves_a_paused_node(company: Sandbox) -> None:
    company.run_cluster_command("fault", "pause", "carrier1-node1")
    with open_ordered_client(company, 1, 2, 3) as client:
        request = ImportRequest(file=f"container\n{CONTAINER}\n".encode(), mode="register")
        assert client.import_file(request).status == "COMMITTED"


def test_abandoned_import_does_not_undo_a_later_one(company: Sandbox) -> None:
    with open_ordered_client(company, 1, 2, 3) as client:
        client.get_status()
        company.run_cluster_command("fault", "pause", "carrier1-node1")
        for booking in ("FIRST", "SECOND"):
            request = ImportRequest(file=f"container,booking\n{CONTAINER},{booking}\n".encode(), mode="register")
            assert client.import_file(request).status == "COMMITTED"
        company.run_cluster_command("fault", "resume", "carrier1-node1")
        wait_until(lambda: all(thread.name != "nerova-request" for thread in threading.enumerate()))
        assert "SECOND" in str(next(client.list_records("import/", linearizable=True)).value)


def test_interrupted_import_is_not_reported_as_a_refusal(company: Sandbox) -> None:
    # The rows of one container commit one after another, so the import takes minutes.
    rows = [f"{CONTAINER},GTIN,2020-01-01T{minute // 60:02}:{minute % 60:02}:00Z\n" for minute in range(1000)]
    request = ImportRequest(file="".join(["container,event_type,event_time\n", *rows]).encode(), mode="movement")
    with company.open_client() as reader, company.open_client(timeout_seconds=20) as client:
        reader.submit(Transaction(register=CustodyOperation(container=CONTAINER, event_time="2019-01-01T00:00:00Z")))
        company.run_cluster_command("fault", "slow-disk", "carrier1", "--delay", "50ms")
        with ThreadPoolExecutor() as executor:
            future = executor.submit(client.import_file, request)
            wait_until(lambda: future.done() or len(list(reader.list_history(CONTAINER))) > 1)
            company.run_cluster_command("fault", "stop", "carrier1")
            with pytest.raises(NerovaError, match="may be incomplete"):
                future.result()


def test_client_and_feed_follow_a_replaced_token_and_ignore_an_invalid_profile(company: Sandbox) -> None:
    directory = company.directory / "carrier1"
    for name in ("first", "second"):
        company.run_command("token", "issue", name, "--output", directory / f"{name}.toml", "--dir", directory)
    company.run_cluster_command("fault", "restart", "carrier1")
    profile_file = directory / "first.toml"
    first_profile = load_profile(profile_file)

    def is_revoked(node_url: str) -> bool:
        try:
            with Client(dataclasses.replace(first_profile, node_urls=[node_url])) as unchanging_client:
                unchanging_client.get_status()
        except StatusError as error:
            return error.code == StatusCode.UNAUTHENTICATED
        return False

    with (
        company.open_client() as writer,
        Client(profile_file, timeout_seconds=COMMAND_TIMEOUT_SECONDS) as client,
        client.watch_entries(view="private", transactions_only=True) as feed,
    ):
        assert writer.submit(Transaction(put=Put(key="key", value=1))).results[0].position == next(feed).position
        (directory / "second.toml").replace(profile_file)
        company.run_command("token", "revoke", "first", "--dir", directory)
        wait_until(lambda: all(map(is_revoked, first_profile.node_urls)))
        assert writer.submit(Transaction(put=Put(key="key", value=2))).results[0].position == next(feed).position
        assert client.get_record("key").value == 2

        profile_file.write_text(profile_file.read_text().replace("ca.pem", "absent.pem"))
        client._transport.reload_profile(is_forced=True)
        assert client.get_record("key").value == 2
