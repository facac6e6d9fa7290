# Many small header fields exhausted a node

**Found by** an independent model that tested the memory limits.

**Symptom.** 3,200 connections without a credential, each with 10,000 empty header fields and a late body, took a node past 4 GiB.

**Cause.** The first such request of a connection was not charged, and its header map takes over 1 MB.

**Fix.** It is charged if its headers exceed 8 KiB. That alone did not help, because `net/http` waits for the body after the
handler has returned. A request with such headers and a body therefore also ends its connection.

Headers that never end reach no handler, and are [in no budget](bug-idle-streams-exhaust-memory.md).

**Tests.** `TestLargeHeadersWithoutACredentialAreCharged` and `TestLargeHeadersAreNotKeptForAnUnreadBody`.
