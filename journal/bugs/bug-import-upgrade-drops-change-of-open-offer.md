# A row that waited for its offer was skipped after the upgrade

Found by an independent model that tested the importer. Under 0.3.0 a corrected seal waited for the offer's acceptance. After the upgrade the row was `SKIPPED`, and the old seal stayed.

**Cause.** Only a proposal or `PENDING` counted as unsettled, so the record's values counted as applied, and the ledger's as a manual correction.

**Fix.** Every record without a success takes its applied values from the ledger.

**Tests.** `TestUnsettledRecordsOfRelease030`.
