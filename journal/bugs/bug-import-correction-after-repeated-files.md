# A new correction stayed unordered after a restore

Found by an independent model that tested the importer's fixes. The lost row had been repeated, as the manual asks.

**Cause.** A row without a revision can be an older one that was rejected in the lost period, and so was always held.

**Fix.** It commits once the lost row is repeated, unless a transfer or a similar entry of the lost period precedes that row's entry. Such an entry can have ended a rejection, so that case stays held, and is a known issue.

**Cost.** An older row that the lost period rejected for a cause that left no entry, such as a token's scope, counts as new if it is repeated out of order.

**Tests.** `TestImportAfterARestoreRepeatsNoUndatedMove`, `TestCorrectionCommitsAfterARestoreThatLostItsArrival`.
