# A copy of a reversed transfer took custody

Found by an independent model that tested the import's fixes. A carrier imported its copy of a load that the terminal
had cancelled, and became the holder.

**Cause.** Of another company's withdrawn entries, only movements were compared with a row.

**Fix.** The row is rejected as `reversed` if the importing company is its operator or owns the container's prefix.
Rejecting every company's row was ruled out, since the right terminal's report can replace a handoff to a wrong one.

**Test.** `TestWithdrawnAndForeignMovesLeaveTheCorrectHolder`.
