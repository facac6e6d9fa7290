# A correction to a later time had no effect

**Found by** an independent model that tested custody.

**Symptom.** A time that was corrected to after the entry's commit was ignored by `holder --at`, and an older movement replaced the
newer one.

**Cause.** Views limited it to the commit time of the original entry. The contract uses that of the correction.

**Fix.** Views do too. The search for a custody no longer stops at a transfer whose time was corrected to after the queried one. The
bounds for later moves still ignore such a time, so a former holder blocks nothing.

**Cost.** Each node builds its container index again after the upgrade.

**Tests.** `TestTimeCorrectedToAfterTheOriginalCommitTakesEffect`, `TestHolderQueryOfPartOfTheHistoryAgreesWithTheWhole`.
