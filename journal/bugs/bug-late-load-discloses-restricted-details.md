# A late load disclosed restricted details

Found by an independent model that tested the import's fixes. After a late load, the carrier could read the remark and the
trucker of a movement with the visibility `parties`.

**Cause.** The import retracted the movements after the load and sent their details again, with the default readers.

**Fix.** The import no longer rewrites other entries. A load before the company's own movements is rejected with their positions
and the steps to take, and so is a cancellation whose reversal would withdraw some. Copying the readers was rejected: a gate-in
becomes a `receive`, whose giver always reads it. The cost is manual work for such a load.

**Test.** `TestReportsInAnyOrder`.

The tester's script expects the load to commit, and so now stops in its setup. It passes once it accepts the rejection, as does that
of [the old row](bug-old-row-undoes-correction-after-late-load.md).
