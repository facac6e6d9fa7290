# The put of a handoff replaced a later change

**Found by:** an independent model that followed up known leads.

**Symptom:** While the transfer was pending, another client changed the booking. The linked put then overwrote that, and could not
have a condition.

**Cause:** Conditions were refused, so that a linked write could not be rejected.

**Fix:** A linked put or delete may have an `expected_version`, which is checked when it runs. A mismatch rejects only that write,
and the result says so. Writes without a condition are unchanged, and so are the log and apply. Reserving the key was rejected: an
outage of other companies would then block private writes to it.

The command line states the condition with `--put-version`. Reading the version in the command was rejected: a write-only token
cannot, and a repetition under the same request id would have other contents. A put without a condition still replaces what it finds,
like any other put. It is acknowledged after the other write, so the order agrees with what both clients saw.

**Tests:** `TestConditionalLinkedWriteKeepsALaterChange`, with a put, a delete and a crash, and `TestPutFlagOfAHandoffKeepsALaterChange`.
