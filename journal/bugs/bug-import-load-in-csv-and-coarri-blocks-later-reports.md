# A load in CSV and COARRI blocked the next visit

Found by an independent model that tested the importer. The message waited for good as `not_holder`, and later messages behind it.

**Cause.** Only moves of one mode were merged, and the entry belonged to the handoff row.

**Fix.** A load's message joins the only handoff row of its instant, and is held if they name different receivers. A carrier's copy of a discharge that its handoff row has recorded is held too.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
