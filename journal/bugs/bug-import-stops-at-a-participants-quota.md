# A participant's import stopped at its quota, whatever its timeout

**Found by** an independent model that tested imports. Of 4,500 registrations with `--timeout 10m`, half were `PENDING` after a minute.

**Cause.** One request of a participant can take over 30 s of its quota, and each write of an import had 30 s together with its wait for an overloaded node.

**Fix.** The wait starts again whenever the debt falls, and the write has its own 30 s. Waiting until the call's deadline was rejected: a REST call has
none, and an outage would keep the import's memory for as long as its client likes.

**Test.** `TestImportWaitsForAnOverloadOnlyWhileTheQuotaDebtFalls`.
