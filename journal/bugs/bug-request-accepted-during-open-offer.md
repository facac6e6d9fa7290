# A request was accepted during an open offer

**Found by** an independent model that tested the freight functions.

**Symptom.** The holder accepted one company's request while its offer to another was open.

**Cause.** The acceptance of a request did not check the offer.

**Fix.** Rule version 3 checks it. Under version 2, the holder's node sends the equivalent handoff with the container's version,
which is rejected as `offer_open`. An acceptance with `company` takes one more round of consensus there.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`, `TestFixesOfRuleVersion3`;
`TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
