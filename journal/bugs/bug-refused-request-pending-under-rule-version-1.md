# Under rule version 1, a refused request was reported as pending

**Found by** an independent model that tested the refusal of such a request at its own timeout.

**Symptom.** In an outage, a request behind another one of its container got 503. `GetRequest` and a retry then gave `PENDING`, although it could never run.

**Cause.** That refusal precedes the end of the request's turn, and the node took every id with a turn for a pending one.

**Fix.** The refusal releases the id. The turn stays, to keep the order of later requests.

**Test.** `TestRequestOfRuleVersion1IsRefusedAtItsOwnTimeoutInAnOutage`, which now also calls `GetRequest`.
