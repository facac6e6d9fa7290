# The time in the yard

**Problem.** The manual's dwell query was `--state in-yard --held-longer-than 5d`. A terminal stays the holder while a trucker has the container, so
one that was discharged 20 days ago, left after two and returned yesterday was listed with 20 days.

**Definition.** `in_yard_since` is the time from which `state` has been `in-yard` without interruption in the present custody. Moves have the order
that already decides the latest move, so the two fields cannot disagree.

| Option | Verdict |
|---|---|
| The time of the last arrival (`DISC`, `GTIN`, `DROP`) | A repeated gate-in or a move between two stacks would restart the count, and a return that is reported as `INSP` would not. |
| A column of the table row | It needs a rule version, and a retraction would need the history anyway. |
| **The first move after the last departure, derived from the history** | Chosen. It holds under every rule version, and for existing data. |

**Three readers must agree.** The projection of a whole history defines the value. The index advances a summary by one entry. It cannot place a movement
that is reported out of order and may precede the last return, so it then reads the history, as for a correction. The outline of a long history selects a few
movements. My first plan took the last departure and the next movement from each run between two holder changes. That is wrong after a reversal, which joins
two runs: the last departure can be in one, and the next movement in the other. The outline now projects once, and again only if the departure selects
another movement. The feed's limit of 15 reads for each amendment still holds. Keeping every movement for that second selection made a
summary of 50,000 movements take 2.4 ms instead of 0.9 ms, so the outline is walked again in that case instead. It now takes 1.0 ms (the best of 100 runs).

**Cost.** A row of the index grows from 72 to 80 bytes, and a node rebuilds its index once. The sink copies its custody tables again, but not `records`.

**Found on the way.** With gate-outs among the random movements, the outline and the plain reader disagreed on another point. The plain one applied a later
annulment to the correction of an earlier event, if a late movement lay between them, so a feed omitted that correction.

**Tests.** `TestYardEntryTimeFollowsReturnsAndTheirAmendments`, `TestYardEntryTimeAgreesAcrossReversedTransfers`, and the independent model in
`TestViewsAndReadersFollowTheModelOnRandomSequences`, for lists, the filter and feeds.
