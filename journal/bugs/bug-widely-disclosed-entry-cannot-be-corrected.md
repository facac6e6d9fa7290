# A widely disclosed entry could not be corrected

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** After 140 disclosures, a default correction was rejected as `malformed`.

**Cause.** Its grant had every recipient, and exceeded 12 KiB.

**Fix.** Disclosures end at 100 readers of an event. A further one is refused, or is `not_disclosable` in a longer request, whose other
operations must still run. An event that has more readers already takes a correction with the visibility `parties`, as the refusal
says.

**Tests.** `TestReadersOfOneEventStayWithinTheLimitOfAGrant`.
