import json
import threading
import time
from concurrent.futures import Future
from pathlib import Path

import pytest
from fake_node import Exchange, open_fake_client

from nerova import (
    Batcher,
    CustodyOperation,
    ImportRequest,
    NerovaError,
    PendingError,
    Put,
    StatusCode,
    StatusError,
    Transaction,
)
from nerova.messages import GovernanceOperation, Result

TIMEOUT_SECONDS = 30


def test_import_closes_the_connection_of_an_abandoned_attempt(tmp_path: Path) -> None:
    is_received, is_disconnected = threading.Event(), threading.Event()

    def handle_request(exchange: Exchange) -> None:
        if exchange.path == "/healthz":
            exchange.wait_for_disconnection()
            return
        exchange.read_body()
        if is_received.is_set():
            exchange.send_json(200, {"status": "COMMITTED"})
            return
        is_received.set()
        exchange.wait_for_disconnection()
        is_disconnected.set()

    with open_fake_client(tmp_path, handle_request, timeout_seconds=4 * TIMEOUT_SECONDS) as client:
        assert client.import_file(ImportRequest(file=b"container\n")).status == "COMMITTED"
        assert is_disconnected.wait(TIMEOUT_SECONDS)


def test_import_continues_while_its_upload_starves_the_health_check(tmp_path: Path) -> None:
    chunk_bytes, chunk_count = 64 << 10, 120

    def handle_request(exchange: Exchange) -> None:
        if exchange.path == "/healthz":
            exchange.wait_for_disconnection()
            return
        for _ in range(chunk_count):
            exchange.rfile.read(chunk_bytes)
            time.sleep(0.04)  # The link's bandwidth.
        exchange.send_json(200, {"status": "COMMITTED"})

    with open_fake_client(tmp_path, handle_request) as client:
        assert client.import_file(ImportRequest(file=bytes(chunk_bytes * chunk_count))).status == "COMMITTED"


def test_import_that_a_node_answers_as_unavailable_may_be_incomplete(tmp_path: Path) -> None:
    codes = [StatusCode.UNAVAILABLE, StatusCode.PERMISSION_DENIED]

    def handle_request(exchange: Exchange) -> None:
        if exchange.path != "/healthz":
            exchange.read_body()
            exchange.send_json(503, {"code": codes.pop(0)})

    with open_fake_client(tmp_path, handle_request) as client, pytest.raises(NerovaError, match="may be incomplete"):
        client.import_file(ImportRequest(file=b"container\n"))


def test_import_continues_after_a_partial_result_with_retry_after(tmp_path: Path) -> None:
    is_interrupted = threading.Event()

    def handle_request(exchange: Exchange) -> None:
        if exchange.path == "/healthz":
            exchange.send_json(200, {})
            return
        exchange.read_body()
        if is_interrupted.is_set():
            exchange.send_json(200, {"status": "COMMITTED"})
            return
        is_interrupted.set()
        exchange.wfile.write(b"HTTP/1.0 200 OK\r\nRetry-After: 1\r\nContent-Length: 2\r\n\r\n{}")

    with open_fake_client(tmp_path, handle_request) as client:
        assert client.import_file(ImportRequest(file=b"container\n")).status == "COMMITTED"


def submit_batch(
    directory: Path,
    valid: Transaction,
    refused: Transaction,
    code: StatusCode,
    *,
    is_named: bool,
    first_answer: str = "",
    timeout_seconds: float = TIMEOUT_SECONDS,
) -> list[Future[Result]]:
    """Return the futures of valid, refused and valid. The node refuses each transaction that contains "refused".

    first_answer is "lost" or "PENDING" for the first attempt of a request with that transaction.
    """
    is_blocked, is_queued, seen_ids = threading.Event(), threading.Event(), set()

    def handle_request(exchange: Exchange) -> None:
        request = json.loads(exchange.read_body())
        is_blocked.set()
        is_queued.wait()
        request_id, transactions = request["request_id"], request["transactions"]
        invalid = [{"index": index} for index, fields in enumerate(transactions) if "refused" in str(fields)]
        if not invalid:
            results = [{"status": "COMMITTED"}] * len(transactions)
            exchange.send_json(200, {"request_id": request_id, "status": "COMMITTED", "results": results})
        elif not first_answer or request_id in seen_ids:
            exchange.send_json(400, {"code": code, "invalid_transactions": invalid if is_named else []})
        else:
            seen_ids.add(request_id)
            if first_answer == "PENDING":
                exchange.send_json(202, {"request_id": request_id, "status": "PENDING"})

    with open_fake_client(directory, handle_request, timeout_seconds) as client, Batcher(client) as batcher:
        batcher.enqueue(valid)
        is_blocked.wait(TIMEOUT_SECONDS)
        futures = [batcher.enqueue(transaction) for transaction in (valid, refused, valid)]
        is_queued.set()
    return futures


def assert_fails_alone(futures: list[Future[Result]]) -> None:
    assert [future.exception() is None for future in futures] == [True, False, True]


PUT, REFUSED_PUT = Transaction(put=Put(key="key", value=1)), Transaction(put=Put(key="refused", value=1))


def test_unknown_reader_fails_alone_after_an_unanswered_attempt(tmp_path: Path) -> None:
    valid, refused = (Transaction(remark=CustodyOperation(readers=[reader])) for reader in ("port1", "refused"))
    assert_fails_alone(
        submit_batch(tmp_path, valid, refused, StatusCode.INVALID_ARGUMENT, is_named=False, first_answer="lost")
    )


def test_malformed_transaction_fails_alone_after_an_unanswered_attempt(tmp_path: Path) -> None:
    assert_fails_alone(
        submit_batch(tmp_path, PUT, REFUSED_PUT, StatusCode.INVALID_ARGUMENT, is_named=True, first_answer="lost")
    )


def test_malformed_proposal_fails_alone_after_an_unanswered_attempt(tmp_path: Path) -> None:
    remark = Transaction(remark=CustodyOperation())
    proposal = Transaction(propose=GovernanceOperation(change={"refused": True}))
    futures = submit_batch(tmp_path, remark, proposal, StatusCode.INVALID_ARGUMENT, is_named=True, first_answer="lost")
    assert_fails_alone(futures)
    assert isinstance(futures[1].exception(), StatusError)


def test_batch_that_a_node_has_admitted_is_not_divided(tmp_path: Path) -> None:
    code = StatusCode.INVALID_ARGUMENT
    futures = submit_batch(tmp_path, PUT, REFUSED_PUT, code, is_named=True, first_answer="PENDING")
    assert all(isinstance(future.exception(), PendingError) for future in futures)


def test_correction_that_may_add_a_reader_shares_no_pending_batch(tmp_path: Path) -> None:
    plain = Transaction(correct=CustodyOperation())
    public = Transaction(correct=CustodyOperation(to="refused", visibility="public"))
    code = StatusCode.ALREADY_EXISTS  # Like a timeout as pending, it fails a whole batch.
    assert_fails_alone(submit_batch(tmp_path, plain, public, code, is_named=False, first_answer="PENDING"))


def test_disclosure_shares_no_pending_batch_with_a_correction(tmp_path: Path) -> None:
    correction = Transaction(correct=CustodyOperation())
    disclosure = Transaction(disclose=CustodyOperation(to="refused"))
    code = StatusCode.INVALID_ARGUMENT
    assert_fails_alone(submit_batch(tmp_path, correction, disclosure, code, is_named=True, first_answer="PENDING"))


@pytest.mark.parametrize(
    "refused",
    [
        Transaction(assign_operator=CustodyOperation(to="refused")),
        Transaction(hold=CustodyOperation(hold_site="refused")),
    ],
)
def test_transaction_that_needs_later_rules_fails_alone(tmp_path: Path, refused: Transaction) -> None:
    remark = Transaction(remark=CustodyOperation())
    assert_fails_alone(submit_batch(tmp_path, remark, refused, StatusCode.FAILED_PRECONDITION, is_named=False))


def test_transaction_that_needs_an_unreachable_archive_fails_alone(tmp_path: Path) -> None:
    assert_fails_alone(
        submit_batch(tmp_path, PUT, REFUSED_PUT, StatusCode.UNAVAILABLE, is_named=True, timeout_seconds=5)
    )


@pytest.mark.parametrize("is_served_alone", [True, False])
def test_batch_is_divided_at_the_first_list_of_unavailable_transactions(tmp_path: Path, is_served_alone: bool) -> None:
    is_blocked, is_queued = threading.Event(), threading.Event()
    attempts: list[list[str]] = []
    committed_keys: list[str] = []

    def handle_request(exchange: Exchange) -> None:
        request = json.loads(exchange.read_body())
        is_blocked.set()
        is_queued.wait()
        keys = [fields["put"]["key"] for fields in request["transactions"]]
        attempts.append(keys)
        invalid = [{"index": index} for index, key in enumerate(keys) if key.startswith("archived")]
        if invalid and not (is_served_alone and len(invalid) == len(keys)):
            exchange.send_json(503, {"code": StatusCode.UNAVAILABLE, "invalid_transactions": invalid})
            return
        committed_keys.extend(keys)
        results = [{"status": "COMMITTED"}] * len(keys)
        exchange.send_json(200, {"request_id": request["request_id"], "status": "COMMITTED", "results": results})

    keys = ["a", "archived1", "b", "archived2", "c"]
    with open_fake_client(tmp_path, handle_request, timeout_seconds=5) as client, Batcher(client) as batcher:
        batcher.enqueue(PUT)
        is_blocked.wait(TIMEOUT_SECONDS)
        futures = [batcher.enqueue(Transaction(put=Put(key=key, value=1))) for key in keys]
        is_queued.set()
    expected_keys = keys if is_served_alone else ["a", "b", "c"]
    assert committed_keys[1:] == expected_keys
    assert [key for key, future in zip(keys, futures, strict=True) if not future.exception()] == expected_keys
    assert attempts.count(keys) == 1
    assert is_served_alone or ["archived2"] not in attempts


@pytest.mark.xfail(reason="listed in docs/known-issues.md", raises=AssertionError, strict=True)
def test_unavailable_transaction_fails_alone_after_an_unanswered_attempt(tmp_path: Path) -> None:
    code = StatusCode.UNAVAILABLE
    assert_fails_alone(
        submit_batch(tmp_path, PUT, REFUSED_PUT, code, is_named=True, first_answer="lost", timeout_seconds=5)
    )


def test_later_refusal_without_a_list_hides_no_unavailable_transaction(tmp_path: Path) -> None:
    attempt_count = 0

    def handle_request(exchange: Exchange) -> None:
        nonlocal attempt_count
        exchange.read_body()
        attempt_count += 1
        listed = [{"index": 1, "message": "the archive cannot be read"}] if attempt_count == 1 else []
        exchange.send_json(503, {"code": StatusCode.UNAVAILABLE, "invalid_transactions": listed})

    with open_fake_client(tmp_path, handle_request, timeout_seconds=5) as client, pytest.raises(StatusError) as raised:
        client.submit(PUT, REFUSED_PUT)
    assert [invalid.index for invalid in raised.value.invalid_transactions] == [1]


def test_read_after_a_shared_feed_entry_needs_no_archived_entry(tmp_path: Path) -> None:
    minimum_positions = []

    def handle_request(exchange: Exchange) -> None:
        minimum_positions.append(exchange.headers["nerova-minimum-position"])
        if exchange.path.startswith("/v1/entries/"):
            exchange.send_json(400, {"code": StatusCode.FAILED_PRECONDITION})
        elif exchange.path.startswith("/v1/watch"):
            exchange.send_json(200, {"position": "shared:3"})
        else:
            exchange.send_json(200, {}, "carrier1:7")

    with open_fake_client(tmp_path, handle_request) as client, client.watch_entries(view="shared") as feed:
        next(feed)
        client.get_status()
    assert minimum_positions == [None, "shared:3", "carrier1:7"]


def test_refusal_for_the_state_fails_alone_after_an_unanswered_attempt(tmp_path: Path) -> None:
    futures = submit_batch(tmp_path, PUT, REFUSED_PUT, StatusCode.INVALID_ARGUMENT, is_named=False, first_answer="lost")
    assert_fails_alone(futures)
    assert not isinstance(futures[1].exception(), PendingError)


def test_refusal_after_an_unanswered_attempt_counts_only_if_it_is_final(tmp_path: Path) -> None:
    request_ids = []

    def handle_request(exchange: Exchange) -> None:
        request = json.loads(exchange.read_body())
        request_ids.append(request["request_id"])
        if request.get("final_refusal"):
            exchange.send_json(200, {"request_id": request["request_id"], "status": "COMMITTED"})
        elif len(request_ids) > 1:
            exchange.send_json(400, {"code": StatusCode.INVALID_ARGUMENT})

    with open_fake_client(tmp_path, handle_request) as client:
        assert client.submit(PUT).status == "COMMITTED"
    assert len(set(request_ids)) == 1


def test_new_id_is_dated_as_the_company_requires(tmp_path: Path) -> None:
    min_time_ms = 1 << 46

    def handle_request(exchange: Exchange) -> None:
        request_id = json.loads(exchange.read_body())["request_id"]
        if int(request_id.replace("-", "")[:12], 16) < min_time_ms:
            exchange.send_json(400, {"code": StatusCode.FAILED_PRECONDITION, "min_request_id_time_ms": min_time_ms})
        else:
            exchange.send_json(200, {"request_id": request_id, "status": "COMMITTED"})

    with open_fake_client(tmp_path, handle_request) as client:
        assert client.submit(PUT).status == "COMMITTED"


def test_forbidden_transaction_fails_alone_after_an_unanswered_attempt(tmp_path: Path) -> None:
    futures = submit_batch(tmp_path, PUT, REFUSED_PUT, StatusCode.PERMISSION_DENIED, is_named=True, first_answer="lost")
    assert_fails_alone(futures)
    assert not isinstance(futures[1].exception(), PendingError)
