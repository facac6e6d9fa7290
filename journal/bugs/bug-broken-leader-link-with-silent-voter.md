# A broken link between two leaders halted shared writes while a voter was silent

**Found by** an independent model that tested the fixes of relays and role changes.

**How it showed.** Neither leader handed over for 60 s, although they do if that voter is down.

**Cause.** The check counted every open connection.

**Fix.** A leader that lacks a link also hands over if its agent finds more than f companies unreachable.

**Second fix.** A voter that sent heartbeats but no votes still hid the need. The leader now also hands over if work has waited for other voters for about 6 s without a certificate.
We had feared that one dishonest company could move the others' leaders that way. But it must refuse the link and cause the stall, and that takes a second faulty company.

That test once had no commit for 60 s. Its three broken links had left a leader with no node of the other company, which it then took to be down. In such a stall a leader now hands over
for any missing link, unless saturated links explain the stall. That takes over f of them if the other company answers, because an independent model kept a leader in place with one dishonest, slow reader. At the two ends of one broken link, the company with the higher name waits 5 s longer, so that only one leader changes.

**Tests.** `e2e.TestLeaderWithoutALinkIsReplacedWhileAnotherVoterIsSilent` and `TestLeaderWithoutALinkIsReplacedWhileAnotherVoterSendsNoVotes`.
