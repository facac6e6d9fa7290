# A waiting EDIFACT change overwrote a later one

**Found by** an independent model that tested the import.

**How it showed.** One file had a replacement and two changes of one minute, each naming the message before it. The first change waited, and the container's
next import applied it over the second, with the exit code 0.

**Cause.** Within one issue time, changes were assigned to moves before replacements, so the document that the change named was still unknown.

**Fix.** If a change names an earlier replacement with its issue time, the amendments of each issue time are assigned in the file's order.

**Cost.** None known.

**Test.** `TestAmendmentThatCanConcernAnotherMove`.
