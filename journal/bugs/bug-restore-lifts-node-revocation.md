# A restore lifted the revocation of removed nodes

**Found by:** an independent model that tested the operator's tools.

**Symptom:** After a restore, the files of a removed node could copy the company's private ledger again.

**Cause:** Removals were only in the company log, which a restore replaces.

**Fix:** Each node also keeps them in `revocations.json` beside its ledger, a backup collects them from the nodes, and
restored nodes merge each other's lists. A removal after the backup is in no such list, so a restored company also
refuses each certificate from before the restore whose node is neither a member nor a configured peer. Putting the list
in the founding membership was rejected, because only the first node has the backup. A node that does not answer delays
a backup by up to 5 s.

**Test:** `TestRemovedNodeStaysRevokedAfterARestore`, `TestRestoreRevokesTheOlderCertificatesOfNonMembers`.
