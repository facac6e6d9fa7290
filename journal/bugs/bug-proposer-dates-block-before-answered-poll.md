# A proposer could date a block before an answered DCSA poll

**Found by** reading the code. See [reads that write](../reads-that-write.md).

**Symptom.** A poller that started at the time of its previous poll missed an event that a dishonest proposer, or one with a slow clock, dated up to 10 s back.
While the proposer was paused, each poll of an idle consortium took 10 s.

**Cause.** A poll waited until no block was in flight, but nothing limited the time of the next one beyond the clock tolerance.

**Fix.** An idle proposer sends a *time floor* with its heartbeats: its clock, below which it dates no later block. Each voter adopts it, up to its own clock, and
refuses a block below it, even one that another honest voter has voted for. A poll waits until n - f floors have passed it. The floor comes from the proposer, so
a slow clock delays the poll and replaces nobody, which was the objection to floors that the voters set. They set their own only once the proposer has been down for over 2 s.
In a busy consortium, the poll also waits until the shared time has reached it.

**Regression.** An independent model that tested this fix gave one voter a clock an hour ahead, and stopped the proposer. That voter raised its floor to its own clock, and refused
every correct block, so shared writes halted. Companies now report their clocks with their floors. A floor never passes the clocks of f + 1 others, and ends once f + 1 are over 10 s behind it.

**Cost.** About 16 bytes for each idle heartbeat. A poll waits for as long as the proposer's clock is behind the node's, up to 10 s. It also takes 10 s while the proposer,
or more than f voters, run 0.4.0.

**Floors were lost in a restart.** A proposer that had withheld its floor from one voter could backdate a block once another had restarted. A poll now counts only floors that the voters' logs hold.
Storing each would take five commits a second in an idle consortium, so a voter stores its floor only while some company reports a waiting poll. Restarting with a floor at the clock, or with a stored upper bound, would
refuse the blocks in flight at each change of leader. Cost: up to ten small records a second in each voter's log during polls, and 10 more bytes in a report.

**The 10 s were no bound.** Without the proposer's floor, a poll relied on the voters refusing an old block. But one honest vote overrules their clocks, and a dishonest proposer
can collect it in time from a voter that is then cut off. We found that by reading. During a poll, a voter now raises its own floor to that age, up to the median of the clocks that it knows.

**A throttled batch delayed every poll.** An independent model that tested these fixes measured polls of over 10 s while another company's batch waited for its byte quota. No floor rose while any batch waited.
During a poll they now rise regardless (`TestIdleTimeAdvancesWhileABatchWaitsForItsQuota`).

**Limit.** Under `fastbft`, the claims of such voters select the block in a view change. [No fix exists](../limits-without-a-fix.md), and `Nerova-Complete-Until` holds.

**Tests.** `agent.TestProposerCannotDateABlockBeforeAnAnsweredPoll`, `TestVotersRefuseABlockBelowTheirTimeFloor`, `TestTimeFloorsOutlastARestart`, `TestIdleTimeAdvancesWhileTheProposerIsPaused`,
and the others in `idle_time_test.go`.
