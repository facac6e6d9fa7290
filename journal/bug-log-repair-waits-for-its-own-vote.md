# A log repair waited for an election that needed its vote

**Found by** the model that wrote [an earlier fix](bug-log-repair-spreads-a-diverged-ledger.md), as its cost. Release 0.2.0 does not have this bug.

**Symptom.** One node of three had a damaged log entry that the others had trimmed. If another node was down, or all had rebooted, the company
committed nothing until that node returned or an operator vouched for two.

**Cause.** The node votes only after it has copied a ledger. A source offered its ledger only after a comparison, which needs a leader.

**Fix.** If no source offers a compared ledger, the node sends a second kind of request. A source answers that without a comparison if it
knows neither a leader nor of a dispute. The node still trims its log only after a verified copy that lacks none of its private blocks.
The copy is [marked](bug-copied-ledger-outvotes-a-correct-one.md), so a wrong one cannot outvote a correct ledger. Backups and nodes of 0.2.0 never send that request.

**Cost.** The first request waits 10 s. If the third node is down, the source's ledger then passes unopposed, as it does beside any node without a
current ledger, and as in 0.2.0. A source of 0.2.0 refuses the second request, so the wait remains if it is the only one.

**Tests.** `TestLogRepairObtainsALedgerCopyIfTheElectionNeedsItsVote`, `TestUncomparedCopyOfALogRepairCannotOutvoteTheThirdNode`, and on real
processes `TestLogIsRepairedFromALedgerWhileTheThirdNodeIsDown`.
