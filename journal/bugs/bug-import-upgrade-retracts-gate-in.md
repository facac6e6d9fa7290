# A repeated file retracted a gate-in after the upgrade

Found by an independent model that tested the importer's fixes. Two undated gate-ins by different truckers became one move. Without an upgrade, the second was rejected.

**Cause.** Keeping an arrival's trucker private removed it from the fact, which changed the fact's id and its event key.

**Fix.** The fact keeps the trucker, and marks it in `cleared_fields`. Only the resolved move omits it, so ids and keys are those of 0.4.0.

**Cost.** During a rolling upgrade, a 0.4.0 node shares such a trucker, as it always has.

**Tests.** `TestLaterFilesContinueTheFactsOfRelease040`, `TestPrivateTruckerIdentifiesAnUndatedGateIn`.
