# Under rule version 1, a request waited for an earlier one's timeout

**Found by** an independent model that recorded clients under faults.

**Symptom.** In an outage, a submit with details and a timeout of 30 ms had no answer for 6.6 s.

**Cause.** Such a request must confirm that the consortium has not upgraded, and is refused if it cannot. It began that only after the earlier requests
for its container had ended, which takes up to 10 s.

**Fix.** It confirms the rule version first, and then waits for its turn.

**Test.** `TestRequestOfRuleVersion1IsRefusedAtItsOwnTimeoutInAnOutage`.
