# A restore under a slightly slow clock readmitted a removed node

**Found by:** the model that [first fixed slow clocks at a restore](bug-slow-restore-readmits-removed-node.md).

**Symptom:** If the clock was slow by less than the backup's age, a node whose certificate was issued and revoked after the false time could copy the ledger.

**Cause:** The restore dated itself by its own clock, unless the backup or its certificate contradicted that.

**Fix:** It trusts no clock: at first no certificate counts as later. Once the restore is approved, each node lowers that bound to the later of its clock and
the shared time, which the other voters limit. The nodes keep the lowest bound.

**Cost:** A node that is neither a member nor in `peers` needs a certificate from after the approval. For a consortium's only voter, no certificate suffices.

**Test:** `TestRestoreUnderASlowClockThatFollowsTheBackupRevokesEveryExistingCertificate`, `TestRestoreIsDatedOnlyByTheSharedTimeOfOtherVoters`,
`TestApprovalDatesARestoreByTheSharedTime`.
