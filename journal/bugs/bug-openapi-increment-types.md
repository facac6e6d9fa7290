# The OpenAPI description called signed integers strings

**Found by** an independent model that tested the clients.

**How it showed.** The answer to an increment did not match its schema: `numbers`, `by`, `min` and `max` were declared as strings.

**Cause.** The generator converted only the format `uint64` to an integer.

**Fix.** It converts `int64` too.

**Test.** `server.TestResponsesMatchTheOpenAPI3Description` now lists an entry with an increment.
