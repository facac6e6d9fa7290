from pathlib import Path

from fake_node import Exchange, open_fake_client

from nerova import ImportRequest, StatusCode


def test_attempts_of_one_decision_have_one_id(tmp_path: Path) -> None:
    decision_ids: list[str] = []

    def handle_request(exchange: Exchange) -> None:
        if exchange.path == "/healthz":
            exchange.send_json(200, {})
            return
        decision_ids.append(exchange.headers["nerova-decision-id"])
        if len(decision_ids) == 1:
            exchange.send_json(503, {"code": StatusCode.UNAVAILABLE})
        else:
            exchange.send_json(200, {"status": "COMMITTED"})

    with open_fake_client(tmp_path, handle_request) as client:
        for _ in range(2):
            client.import_file(ImportRequest(resolve="CSQU3054383/0", apply=True))
    first_id, retried_id, second_id = decision_ids
    assert first_id == retried_id != second_id
