# A second move on one date was dropped

Found by an independent model that tried the faults in public reports about similar importers. Of two gate-ins with DTM format
102, one was skipped as a repetition.

**Cause.** Both had the same key, and only CSV rows were checked for that.

**Fix.** Such an original is `ambiguous_row` if its document number differs, or if another move lies between the two. `--batch`
records it. We did not put the number in the key, because a message that is sent again often gets a new one.

**Test.** `TestReportsInAnyOrder`.
