# The followers of a removed participant never reported its last request

**Found by** an independent model that tested the ordering between companies.

**How it showed.** The leader answered `COMMITTED`, and both followers `PENDING` or `UNAVAILABLE`, also after a restart.

**Cause.** The slot of a removal may have no certificate of its own. Only the leader's agent knew that a later certificate had proven it.

**Fix.** Every node derives that from the company's row, in `getCertifiedSize`. The agent's special case is gone.

**Tests.** `simulation.TestEachNodeOfARemovedParticipantAnswersItsLastRequest`.
