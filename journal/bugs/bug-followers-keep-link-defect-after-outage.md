# After an outage, no follower replaced a leader that was cut off

**Found by** an independent model that tested the ordering between companies.

**Symptom.** One company had no leader. After a second one's outage had ended, a third company's leader lost its links and kept its role, so shared writes stopped.

**Cause.** In the outage each node had led without links to a quorum. A follower kept that defect until it had a link to every company that answers, which the one
without a leader never allows. So the followers looked as bad as their leader.

**Fix.** A follower with links to a quorum drops the defect if it has one that it lacked as leader, or else after 30 s. That time doubles with each such expiry, because
a preferred node behind a broken link takes the role back, and stalls shared writes for about 6 s.

After a stall with one company down, no new link appears, and the same model measured a handover of 27 s. We first let a new certificate end the defect, but only once, or the preferred node would have returned after each stall.
The wait then came back with the second stall.

**Second fix.** One defect served two purposes. A node with links to a quorum now only ranks below a healthy one, and above one that is cut off. The rule about certificates is gone. 0.4.0 refuses an unknown defect,
so the report carries that rank as a delay of one hour. Cost: after any such stall with a company down, a preferred node waits at least 30 s for its role.

A stall of another cause, with one company down, still moves each company's leadership once through its nodes, and again after each expiry. A leader cannot tell whether another node reaches the missing company.

**Tests.** `node.TestLinkDefectOfAFollowerEndsWithANewLinkOrAfterADoublingTime`, `TestFollowerHasNoLinkDefectAfterASecondStall` and `companylog.TestNodeWithAMissingLinkReplacesOnlyALeaderThatIsCutOff`.
