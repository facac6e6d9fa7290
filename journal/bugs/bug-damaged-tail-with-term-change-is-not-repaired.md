# A log whose damaged tail had a change of term could not be reinstated

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** Two of three nodes retired their logs, and their vouches failed. Only a restore remained, although the third node had every entry.

**Cause.** `Salvage` refused a log that lacked a required frame if later headers had survived. With zeroed frames it opened the log.

**Failed attempt.** `Salvage` opened the log whenever the end marker reported the loss, so that a vouch could reinstate it.
An independent model that tested that change lost acknowledged writes in three ways, and it was undone:

- Four reinstated logs of five elected one of themselves while the intact node ran, in 6 of 9 attempts. A reinstated log has no lost tail to restrict its vote.
- A vouch reinstated a log and then reported a damaged committed entry as a failure. It now exits with 0 whenever it has taken effect.
- The reinstated logs ended before the entries that every ledger had applied, so the ledgers were replaced.

**Fix.** The end marker repeats the term, the vote, the history id, and the version and digest of the membership. A log that has lost any number of marked
frames therefore keeps its replica id and has an ordinary lost tail, so no vouch is needed. It grants no pre-vote under an older membership, and takes
the newer one from a peer, or from a log entry with that digest. The marker of a shutdown has the same description.

**Cost.** The marker's payload grows by 33 bytes. A marker of 0.4.0 has no description, so a log behind it is still retired.

**Tests.** `companylog.TestDamagedTailsWithATermChangeAreRepairedWithoutAVouch`, `TestRandomZeroedTailsLoseNoWriteThatOneNodeHolds`,
`TestZeroedLogKeepsItsVoteAcrossReboots` and `TestZeroedLogLeadsNoOutdatedMembership`.
