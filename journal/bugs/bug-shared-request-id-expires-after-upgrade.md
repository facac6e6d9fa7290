# A shared request id from 0.1.0 expired after the upgrade

**Found by:** an independent model that reviewed the code.

**Symptom:** A shared request whose id is no UUIDv7 must never run twice. If 0.1.0 had committed it, a retry after the
window ran again on the upgraded nodes.

**Cause:** Its row stayed in the tables of 0.1.0, from which every row expires.

**Fix:** Under version 3 of the company's rules, such a row moves to the table that never expires when its window ends.

**Test:** `TestUndatedSharedIDOfRuleVersion1OutlastsItsWindow`.
