# A log whose damaged tail had a change of term could not be reinstated

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** Two of three nodes retired their logs, and their vouches failed. Only a restore remained, although the third node had every entry.

**Cause.** `Salvage` refused a log that lacked a required frame if later headers had survived. With zeroed frames it opened the log.

**Failed attempt.** `Salvage` opened the log whenever the end marker reported the loss, so that a vouch could reinstate it.
An independent model that tested that change lost acknowledged writes in three ways, and it was undone:

- Four reinstated logs of five elected one of themselves while the intact node ran, in 6 of 9 attempts. A reinstated log has no lost tail to restrict its vote.
- A vouch reinstated a log and then reported a damaged committed entry as a failure. It now exits with 0 whenever it has taken effect.
- The reinstated logs ended before the entries that every ledger had applied, so the ledgers were replaced.

**Still open.** Only a restore remains, as in 0.4.0: `TestDamagedTailsWithATermChangeAreRepairedWithoutAVouch`. A fix needs the lost vote in the end marker.
A vouch for a retired log with zeroed frames still succeeds, and loses the writes that the log lacks, even if every ledger or an intact node has them:
`TestVouchRefusesAZeroedLogThatEndsBeforeItsLedger`. `Vouch` does not compare the log's end with the ledger's index.

**Test.** `companylog.TestVouchRefusesALogWhoseDamagedTailHasATermChange`.
