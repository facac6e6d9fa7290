# Governance was refused at the call limit of ordinary shared writes

**Found by** an independent model that tested the core. Releases 0.1.0 and 0.2.0 do not have this bug.

**How it showed.** With 61,440 open calls in an outage, `nerova governance set`, `approve` and `withdraw` got `RESOURCE_EXHAUSTED`. The manual's limit is 63,488.

**Cause.** [The admission](bug-deferred-shared-writes-take-all-call-slots.md) recognized only a raw `call` of the contract, which was also all that its test sent.

**Fix.** It recognizes `propose`, `approve` and `withdraw` too, at no cost.

**Test.** `TestCallsThatCanWaitForOtherCompaniesLeaveCallSlots`.
