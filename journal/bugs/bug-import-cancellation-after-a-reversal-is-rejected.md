# A cancellation after a reversal was always rejected

Found by an independent model that tested the importer. After a load's reversal, the cancellation of the discharge was `not_correctable`, although the ledger accepts it.

**Cause.** The contract requires a proof for that reversal, and a prediction has none.

**Fix.** A dry run assumes the proof for the transfer that began the present custody, as a node attaches it. No committed outcome changes.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
