# backup verify passed a backup with a damaged catalog

**Found by:** an independent model that tested the operator's tools.

**Symptom:** With one flipped bit in the catalog record of an archived segment, `backup verify` and `backup restore`
succeeded, but the restored node could neither read those entries nor supply its ledger to the others.

**Cause:** The verification read only the records of the local segments and of the last archived one.

**Fix:** It reads every record.

**Test:** `TestCloneChecksTheCatalogRecordsOfArchivedSegments`.
