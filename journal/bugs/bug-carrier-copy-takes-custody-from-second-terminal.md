# A carrier's copy took custody from a terminal that it had not delivered to

Found by an independent model that tested the import's fixes. A carrier imported a terminal's gate-in and became the holder.
Copies without their seconds and copies of a retracted gate-in did the same.

**Cause.** A row that equals another company's move counted as the importer's own, unless one of a few signs marked it as a
copy.

**Fix.** The default is reversed: such a row never changes the holder without `--retry-rejected`, unless the report names the
move's sender as the operator. With a time of day it is `SKIPPED` for the prefix owner, the named operator and the company
that delivered the container. More signs were rejected, since each missing one gives a wrong holder. A date-only row is no
longer skipped, because it can be the company's own gate-in. The cost is an `ambiguous_row` for a date-only copy, and for two
true arrivals on one date without times.

**Test.** `TestCarriersCopyOfAGateInTakesNoCustody`.
