# A company's governance waited behind its own ordinary writes

**Found by:** independent models that tested the global layer and followed up known leads.

**Symptom:** While one company was down, another's approval waited 75 s for its byte quota. And two requests that reached two nodes at once
queued a write behind a quota debt of 2,000 s, with governance behind it.

**Cause:** A company's batches are ordered in sequence. Each node estimated the debt alone, from applied batches, and counted only the cost
quota.

**Fix:** The leader lets one entry with ordinary shared requests through the log at a time, and holds the next while the debt exceeds 3 s.
Control requests and retries pass in a batch of their own. The debt includes the outbox at the byte quota while that applies, and what the
other companies report. A held request is `PENDING`, and is dropped if the excess is over 5 s; its node sends it again while the client
waits. Where a commit takes over 18 ms, a shared write can wait one commit longer. A second sequence of batches for governance was rejected
for now, because it changes the rules and every reader of batch numbers.

**Second fix:** An approval still waited for the batches that were in the log when a company went down. The byte quota lets a company that was left out fetch a batch, and one that is down
fetches nothing. So a voter now treats a control batch, and its origin's earlier ones, as held by all once every company holds them that it has heard in the last 1.5 s or so.
The proposer needs n - f such confirmations, as for any batch without a quota, so it works beside 0.4.0 and under every rule version.
A dishonest company could then make every batch urgent, and ordered 39 MB in under 20 s in the simulator. The waived bytes now have a quota of their own, at the same rate, whose burst is one full pool
(`TestControlBatchesDoNotLiftTheByteQuota`). An approval waits again once its company has used that up.

**Still open:** A company that is connected and does not acknowledge may be one on a slow link. Letting the approval's predecessors pass on credit would stall every quorum that needs
that company for the whole transfer, so only a second sequence can help. Counting a batch as held once the transport has delivered it would pass the test, but a liar need only read slowly.

An independent model also showed that an approval waits for the backlog of an outage, 15 s after one of 25 s at 80% of the quota. The origin admits that backlog by its own clock, but the voters
charge it only from its arrival (`TestApprovalOvertakesTheBacklogOfAnOutage`). Refusing it instead [broke the promise that shared writes wait](bug-participant-starves-behind-busy-voters.md). Voters cannot credit the outage, because
one that was down cannot tell it from idle time, and a liar could claim any age. This too needs the second sequence.

**Test:** `TestControlRequestPassesOrdinaryOnesThatWouldWaitForTheQuota` and `TestGovernanceDoesNotWaitForTheByteQuota`.
`TestApprovalDoesNotWaitForAVoterThatIsDown` shows the second fix.
[A new byte quota](../byte-quota.md) has since replaced the second fix.
