from datetime import UTC, datetime, timedelta
from itertools import islice

import pytest

from nerova import Client, CustodyOperation, StatusError, Transaction

CONTAINER = "CSQU3054383"


def test_list_counts_the_time_in_the_yard_from_the_last_return(carrier: Client) -> None:
    now = datetime.now(UTC).replace(microsecond=0)

    def create_event(event_type: str, day_count: int) -> CustodyOperation:
        event_time = (now - timedelta(days=day_count)).isoformat()
        return CustodyOperation(container=CONTAINER, event_type=event_type, event_time=event_time)

    carrier.submit(Transaction(register=create_event("DISC", 20)))
    carrier.submit(Transaction(movement=create_event("GTOT", 18)))
    carrier.submit(Transaction(movement=create_event("GTIN", 2)))

    assert list(carrier.list_containers(in_yard_longer_than=timedelta(days=5))) == []
    (row,) = carrier.list_containers(in_yard_longer_than="1d")
    assert (row.held_since, row.in_yard_since) == (now - timedelta(days=20), now - timedelta(days=2))


def test_list_and_event_feed_take_filters(carrier: Client) -> None:
    load_time = datetime.now(UTC).replace(microsecond=0) - timedelta(days=6)
    load = CustodyOperation(
        container=CONTAINER, to="port1", event_type="LOAD", event_time=load_time.isoformat(), voyage="042W"
    )
    carrier.submit(Transaction(register=CustodyOperation(container=CONTAINER)), Transaction(handoff=load))

    (row,) = carrier.list_containers(owner="carrier1", voyage="042w", held_longer_than=timedelta(days=5))
    assert (row.holder, row.state, row.held_since) == ("port1", "on-vessel", load_time)
    (page,) = carrier.list_container_pages(held_longer_than="7d")
    assert (page.containers, page.unreadable_count) == ([], 0)

    with carrier.watch_entries(view="events", action=["transferred", "held"], party="port1") as feed:
        tables = [entry.change and entry.change.table for entry in islice(feed, 2)]
    assert tables == ["events", "containers"]
    with pytest.raises(StatusError, match="action"):
        carrier.watch_entries(view="events", action="hold", after="now")
