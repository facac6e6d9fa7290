from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from fake_node import Exchange, open_fake_client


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
