# An increment removed its record's encoding

**Found by** an independent model that tested the clients.

**How it showed.** The text `"123"` became the number 124, so a client got another type.

**Cause.** Neither the base of an increment, nor its row, nor its output held the encoding.

**Fix.** All three do. The output is hashed, so the change belongs to version 3 of the company's rules of apply, which starts once all its nodes run this release.
A base has the encoding in the two highest bits of its version: a node of the previous release takes that base for outdated, reads the entry, and gets the
same outcome. Finding the encoding at read time would walk back through every increment of the record.

A record that was incremented before stays without its encoding until the next put.

**Tests.** `records.TestIncrementKeepsTheEncodingFromVersion3On` and `server.TestIncrementKeepsTheEncodingOfItsRecord`.
