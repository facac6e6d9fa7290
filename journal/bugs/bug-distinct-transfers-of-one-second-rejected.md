# Distinct transfers of one second were rejected as repetitions

**Found by** the fault tests, when they ran under the draft of rule version 3. No release has run this code by default.

**Symptom.** `nerova demo`, `nerova bench` and the fault tests got `stale_event` for true handoffs. Their load dates handoffs in whole
seconds, and a busy container passes between the same two companies more than once in a second, with other seals.

**Cause.** Since [the nonce is random again](bug-derived-nonce-leaks-details.md), the contract compared only the parties and the event time.

**Fix.** The contract stores and compares only reports that their public fields identify: those whose time has milliseconds, and those
without details, whose types must then be equal too. Plain details count like encrypted ones, so the forecast equals the contract.

Letting the node state which transfers it has compared was rejected. Every dated handoff would need a read, and a second round of consensus
if the node lagged, and a pipelined load would be prepared again and again.

**Cost.** A repeated live report with a whole second commits, as under rule version 2, if it has details
(`TestLiveReportWithDetailsAndAWholeSecondIsNotRepeated`, expected to fail). Two transfers with the same parties and the same recent
time with milliseconds need an `expected_version`. A handoff with a whole second and details no longer reads or writes a row for this rule.

**Tests.** `TestRoundsOfOneSecondWithOtherSealsCommit`, `TestDistinctTransfersOfOneSecondCommit`.
