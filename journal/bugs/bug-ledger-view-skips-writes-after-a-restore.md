# The view `ledger` skipped private writes after a restore

**Found by** an independent model that tested the operator's tools.

**How it showed.** A follower had stored a shared position from after the backup. After the restore, its watch was accepted, and omitted 13 of 33
private writes that were acknowledged during the catch-up. It also kept the lost private entries without an error.

**Cause.** The new generation weaves the same shared entries at other private indexes, and a shared position does not say in which generation it was read.

**Fix.** A follower of the lost generation and one of the new generation send the same `after=shared:N` and need different answers, so the node refuses it.
The follower of the new generation passes `shared:N@G`, which it gets as the `cursor` of the entry and of the page. The Go and Python feeds do so.
The refusal covers an entry whose marker is in a later generation than the first, and whose epoch has a signing key that a restore has retired.
The first commit broke the console's DAG for such entries. It now retries with the cursor that the error names.

**Options not taken.** A bound by the time of the restore would depend on clocks, and the opening entry has no time. Holding private writes until the
catch-up would stop them in an outage, and would still leave the follower with the lost entries.

**Cost.** `Entry` has a new field. A client that stores only positions, such as the Python feed of 0.2.0, gets an error if it resumes between the backup and
the approval of the new key. The error names the cursor. A retired key does not record its restore, so after a second restore that range also covers
the time between the two. A node of 0.2.0 refuses a cursor. The check of a bare position in an ended epoch reads that epoch's configuration, which can be archived.
It shares the limit of the retirement: a restore that reaches no other company cannot retire a key that it has never seen.

**Tests.** `TestLedgerViewResumesExactlyOrFailsAfterARestore`, `test_feed_resumes_after_the_cursor_of_an_entry`,
`TestDAGShowsAnEntryThatARestoreHasWovenAgain`.
