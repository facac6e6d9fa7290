# After an outage, no follower replaced a leader that was cut off

**Found by** an independent model that tested the ordering between companies.

**Symptom.** One company had no leader. After a second one's outage had ended, a third company's leader lost its links and kept its role, so shared writes stopped.

**Cause.** In the outage each node had led without links to a quorum. A follower kept that defect until it had a link to every company that answers, which the one
without a leader never allows. So the followers looked as bad as their leader.

**Fix.** A follower with links to a quorum drops the defect if it has one that it lacked as leader, or else after 30 s. That time doubles with each such expiry, because
a preferred node behind a broken link takes the role back, and stalls shared writes for about 6 s.

After a stall with one company down, no new link appears, and the same model measured a handover of 27 s. A new certificate therefore ends the defect too, but only once until all links
return (`TestNewCertificateEndsTheLinkDefectOfAFollowerOnce`). After a second such stall, a handover can still wait for the expiry.

**Test.** `node.TestLinkDefectOfAFollowerEndsWithANewLinkOrAfterADoublingTime`.
