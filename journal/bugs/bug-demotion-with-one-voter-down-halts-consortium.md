# A demotion with one voter down halted all shared writes

**Found by** an independent model that tested the ordering between companies.

**How it showed.** The demoted voter alone had the certificate of its epoch's last slot, and its signature was lost. The other three stayed in the old
epoch for as long as the fifth was down, also after restarts.

**Cause.** A participant's link had no members, so it served nothing. The others refused it as a participant, because their epoch had no row for it.

**Fix.** A former voter's link accepts the voters, and dials none. Its agent serves them with the code for former members, up to the end of its own
last epoch. These callers are peers under another name, and the link is activated anew at each change of the role.

**Rejected.** Keeping the link under the company's own name fails for a voter that was once a participant. The old epoch accepts its dialer too, the
response takes that path, and a relay drops certificates.

**Tests.** `operations.TestDemotedVoterServesTheEpochsInWhichItVoted`.
