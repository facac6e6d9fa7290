from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from fake_node import Exchange, open_fake_client

from nerova import StatusCode, StatusError
from nerova.messages import Entry


def test_feed_resumes_after_the_cursor_of_an_entry(tmp_path: Path) -> None:
    entries_by_after = {
        "carrier1.2:5": {"position": "shared:7", "cursor": "shared:7@2"},
        "shared:7@2": {"position": "shared:8"},
    }

    def handle_request(exchange: Exchange) -> None:
        after = parse_qs(urlsplit(exchange.path).query).get("after", [""])[0]
        exchange.send_json(200, entries_by_after.get(after, {}))

    with open_fake_client(tmp_path, handle_request) as client, client.watch_entries(after="carrier1.2:5") as feed:
        assert (next(feed).position, feed.cursor) == ("shared:7", "shared:7@2")
        assert (next(feed).position, feed.cursor) == ("shared:8", "shared:8")


def read_after_refusal(directory: Path, after: str) -> Entry:
    """Return the first entry of a feed whose first attempt is refused as malformed."""
    message = f'after: position "{after}" is not of the form shared:N or <company>:N'
    refusals = [{"code": StatusCode.INVALID_ARGUMENT, "message": message}]

    def handle_request(exchange: Exchange) -> None:
        if refusals:
            exchange.send_json(400, refusals.pop())
        elif parse_qs(urlsplit(exchange.path).query)["after"] == [after]:
            exchange.send_json(200, {"position": "shared:8"})

    with open_fake_client(directory, handle_request) as client, client.watch_entries(after=after) as feed:
        return next(feed)


def test_feed_does_not_retry_a_malformed_position(tmp_path: Path) -> None:
    with pytest.raises(StatusError, match="is not of the form"):
        read_after_refusal(tmp_path, "shared:seven")
