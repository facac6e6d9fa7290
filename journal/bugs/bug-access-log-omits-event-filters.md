# The access log omitted the filters of events

Found by an independent model that tested the clients. A list or a watch with `owner`, `party` and `action` was logged as a read of all events.

**Cause.** Filters were formatted only for a list of containers.

**Fix.** The resource of each request with event filters ends with them, as in `events?owner=carrier1`.

**Test.** `TestAccessLogNamesTheFiltersOfEvents`.
