# A removed company reported a request that ran as pending for good

**Found by:** an independent model that followed up known leads.

**Symptom:** A company that was down at its removal never learned of it. It showed itself as the holder of a container that it had handed
off.

**Cause:** The members refused its connections, so it could not fetch its last slots.

**Fix:** The members accept the leader of a removed company under the CAs of its last epoch, and serve it the certificates and entries up to
the end of that epoch. It gets no stream, so no snapshot and no later history. A notice of the removal alone was rejected, because the
outcome would stay unknown. Whoever holds that company's keys can thus still read the entries that the company was entitled to. Under rule
version 1, which keeps no list of removed companies, this starts with the upgrade. The status also names the epochs that a company lacks; it
used to report no stall.

**Test:** `TestCompanyThatWasDownAtItsRemovalLearnsTheOutcomeOfItsRequest`, `TestRemovedCompanyIsServedNothingAfterItsLastEpoch`,
`TestFormerMemberGetsNoStream` and `TestStatusNamesTheEpochsThatACompanyLacks`.
