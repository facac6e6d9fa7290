# A request that outlasted a restart sent no missed disclosure

**Found by** an independent model that tested custody.

**Symptom.** Under rule version 4, a correction and a disclosure were pending during an outage, and their nodes restarted. Both then
committed, and the recipient could not read the event.

**Cause.** Only `Submit` followed a request to its outcome. A node that adopted one from the company log did not, and the end of an outage
makes waiting requests overtake each other.

**Fix.** The leader follows each adopted request. Under rule version 5 the later request is `readers_changed` instead.

**Tests.** `TestAdoptedRequestSendsItsMissedDisclosure`.
