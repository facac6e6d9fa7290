import dataclasses
import re
import time
import uuid
from datetime import UTC, datetime
from decimal import Decimal
from itertools import islice

import pytest
from sandbox import REPOSITORY, Sandbox

from nerova import (
    Batcher,
    Client,
    CustodyOperation,
    Delete,
    ImportRequest,
    Increment,
    NotFoundError,
    Put,
    StatusCode,
    StatusError,
    Transaction,
    create_request_id,
)

CONTAINER = "CSQU3054383"


def test_request_id_is_a_current_uuid_version_7() -> None:
    start_ms = time.time_ns() // 1_000_000
    request_id = uuid.UUID(create_request_id())
    assert (request_id.version, request_id.variant) == (7, uuid.RFC_4122)
    assert start_ms <= request_id.int >> 80 <= time.time_ns() // 1_000_000


def test_keys_and_values_come_back_unchanged(carrier: Client) -> None:
    values: dict[str, object] = {
        "decimal": {"price": Decimal("12345678901234567890.10"), "list": [1, True, None]},
        "null": None,
        "empty list": [],
        "empty string": "",
        "empty bytes": b"",
        "digits as bytes": b"123",
        "binary": bytes(range(256)),
        "long integer": Decimal("9" * 5000),
        "a/../b//c?d#e%2F+ü": "Zürich",
        "..": 0,
        "a:b": False,
    }
    carrier.submit(*(Transaction(put=Put(key=key, value=value)) for key, value in values.items()))
    assert {key: carrier.get_record(key).value for key in values} == values
    assert {record.key: record.value for record in carrier.list_records()} == values
    assert str(carrier.get_record("decimal").value["price"]) == "12345678901234567890.10"
    with pytest.raises(NotFoundError):
        carrier.get_record("absent")


def test_json_beyond_the_limits_of_python_comes_back_as_bytes(consortium: Sandbox, carrier: Client) -> None:
    texts = {"deep": '{"value":[' * 4000 + "]}" * 4000, "exponent": "1e" + "9" * 30, "value": '{"value":"]},"}'}
    for key, text in texts.items():
        consortium.run_command("record", "put", key, text, "--profile", consortium.get_profile_file())
    values = [record.value for record in carrier.list_records()]
    assert values == [texts["deep"].encode(), texts["exponent"].encode(), {"value": "]},"}]


def test_repeated_request_runs_once(carrier: Client) -> None:
    create = Transaction(put=Put(key="key", value=1, expected_version=0))
    first = carrier.submit(create)
    assert first.status == "COMMITTED"
    assert carrier.submit(create, request_id=first.request_id) == first == carrier.get_request(first.request_id)
    assert carrier.submit(create).results[0].code == "version_mismatch"
    with pytest.raises(StatusError) as conflict:
        carrier.submit(Transaction(put=Put(key="key", value=2)), request_id=first.request_id)
    assert conflict.value.code == StatusCode.ALREADY_EXISTS


def test_increments_with_their_versions_and_changes(carrier: Client) -> None:
    key = "voyage/051W"
    carrier.submit(Transaction(put=Put(key=key, value={"free": 2})))
    [snapshot] = carrier.list_record_pages("voyage/")
    with Batcher(carrier) as batcher:
        booking = Transaction(increment=Increment(key=key, field="free", by=-1, min=0))
        futures = [batcher.enqueue(booking) for _ in range(3)]
    assert [future.result().numbers or future.result().code for future in futures] == [[1], [0], "out_of_bounds"]
    end = carrier.submit(Transaction(put=Put(key="other", value=1)), Transaction(delete=Delete(key=key))).results[1]

    changes = []
    for page in carrier.watch_record_changes("voyage/", after=snapshot.position):
        changes += page.changes
        if page.cursor == end.position:
            break
    assert [change.deleted or change.value for change in changes] == [{"free": 1}, {"free": 0}, True]
    assert list(carrier.list_record_versions(key))[:-1] == changes[::-1]
    assert [record.value for record in carrier.list_record_versions(key, at=snapshot.position)] == [{"free": 2}]


def test_invalid_input_names_its_cause(carrier: Client) -> None:
    registrations = [Transaction(register=CustodyOperation(container=number)) for number in (CONTAINER, "CSQU3054384")]
    with pytest.raises(StatusError, match="check digit") as refusal:
        carrier.submit(*registrations)
    assert [invalid.index for invalid in refusal.value.invalid_transactions] == [1]
    with pytest.raises(ValueError, match="no time zone"):
        carrier.get_holder(CONTAINER, datetime.fromisoformat("2026-01-01"))
    with pytest.raises(ValueError, match="not JSON compliant"):
        carrier.submit(Transaction(put=Put(key="key", value=float("nan"))))


def test_shared_reads(consortium: Sandbox, carrier: Client) -> None:
    fleet = ImportRequest(file=f"Box\n{CONTAINER}\n".encode(), column=["container=Box"], mode="register")
    imported = carrier.import_file(fleet)
    copy = ImportRequest(file=f"container,event_type\n{CONTAINER},GTOT\n".encode(), kind="copy", dry_run=True)
    assert carrier.import_file(copy).rows[0].code == "missing_move"
    assert carrier.import_file(ImportRequest(file=b"timezone = 'UTC'", source="gate", set_source=True)).source_stored
    decided = carrier.import_file(ImportRequest(resolve=imported.rows[0].fact, new_move=True, dry_run=True))
    assert decided.rows[0].line == 2
    assert (imported.status, imported.rows[0].action) == ("COMMITTED", "registered")
    handoff = carrier.submit(Transaction(handoff=CustodyOperation(container=CONTAINER, to="port1"))).results[0]
    carrier.submit(Transaction(correct=CustodyOperation(container=CONTAINER, location="NLRTM")))

    with consortium.open_client("port1") as port:
        assert port.get_container("csqu 305438/3", minimum_position=handoff.position).holder == "port1"
    assert carrier.get_holder(CONTAINER, datetime.now(UTC), by_commit_time=True).holder == "port1"
    assert carrier.get_entry(handoff.position).receiver == "port1"
    assert [entry.position for entry in carrier.list_history(CONTAINER)][1] == handoff.position
    assert [container.container for container in carrier.list_containers(holder="port1")] == [CONTAINER]
    assert list(carrier.list_containers(on_hold=True, linearizable=True)) == []
    assert list(carrier.list_evidence()) == []
    assert [correction.counterparty for correction in carrier.list_corrections()] == ["port1"]
    assert "port1" in {agreement.receiver for agreement in carrier.get_agreements().agreements}
    assert carrier.get_configuration().config["fault_count"] == 1
    assert carrier.get_status().company == "carrier1"
    with pytest.raises(NotFoundError):
        carrier.get_state("evidence", b"\xfb\xff")


def test_client_certificate_and_foreign_ca(consortium: Sandbox, carrier: Client) -> None:
    certificate_file = consortium.directory / "client.pem"
    directory = consortium.directory / "carrier1"
    consortium.run_command("token", "issue", "gate", "--certificate", "--output", certificate_file, "--dir", directory)
    consortium.run_cluster_command("fault", "restart", "carrier1")
    with Client(dataclasses.replace(carrier.profile, token="", certificate_file=certificate_file)) as client:
        assert client.get_status().serving

    foreign_profile = dataclasses.replace(carrier.profile, ca_file=consortium.directory / "port1/common/ca.pem")
    with (
        Client(foreign_profile, timeout_seconds=2) as client,
        pytest.raises(StatusError, match="CERTIFICATE_VERIFY_FAILED"),
    ):
        client.get_status()


def test_profile_fields_of_the_go_sdk(consortium: Sandbox, monkeypatch: pytest.MonkeyPatch) -> None:
    original = consortium.get_profile_file()
    without_ca = re.sub(r"ca_file = .*", "token_file = 'unused'", original.read_text())
    profile_file = original.with_name("changed.toml")
    monkeypatch.setenv("SSL_CERT_FILE", str(original.parent / "common/ca.pem"))
    profile_file.write_text(f"server_name = '127.0.0.1'\n{without_ca}")
    with Client(profile_file) as client:
        assert client.get_status().serving
    profile_file.write_text(f"server_name = 'wrong.invalid'\n{without_ca}")
    with Client(profile_file, timeout_seconds=2) as client, pytest.raises(StatusError, match=r"wrong\.invalid"):
        client.get_status()


def test_batcher_keeps_the_order_and_fails_an_invalid_transaction_alone(carrier: Client) -> None:
    keys = [f"booking/{index:04}" for index in range(2500)]
    keys[1200] = ""
    reused_value: list[str] = []
    futures = []
    with Batcher(carrier) as batcher:
        for key in keys:
            reused_value[:] = [key]
            futures.append(batcher.enqueue(Transaction(put=Put(key=key, value=reused_value))))
        operation = CustodyOperation(container=CONTAINER, readers=None)  # type: ignore[arg-type]
        registration = batcher.enqueue(Transaction(register=operation))
    assert registration.result(0).action == "registered"
    assert isinstance(futures.pop(1200).exception(0), StatusError)
    versions = [future.result(0).version for future in futures]
    assert versions == sorted(set(versions))
    assert [record.value for record in carrier.list_records("booking/")] == [[key] for key in keys if key]
    with pytest.raises(StatusError, match="closed"):
        batcher.enqueue(Transaction(put=Put(key="late", value=1)))


def test_batcher_sends_many_transactions_in_few_requests(carrier: Client) -> None:
    transaction_count = 1000
    with carrier.watch_entries(view="shared", after="now") as feed:
        with Batcher(carrier) as batcher:
            for index in range(transaction_count):
                batcher.enqueue(Transaction(register=CustodyOperation(container=f"BOX{index}", as_marked=True)))
        slots = [entry.slot for entry in islice(feed, transaction_count) if entry.slot]
    assert max(batch.transaction_count for slot in slots for batch in slot.batches) > 1


def test_documented_examples_run(consortium: Sandbox, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(consortium.directory.parent)
    examples = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/use/python.md").read_text(), re.DOTALL)
    assert examples
    exec("\n".join([*examples, "client.close()"]), {})
