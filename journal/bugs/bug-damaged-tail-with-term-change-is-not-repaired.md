# A log whose damaged tail had a change of term could not be reinstated

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** Two of three nodes retired their logs, and their vouches failed. Only a restore remained, although the third node had every entry.

**Cause.** `Salvage` refused a log that lacked a required frame if later headers had survived. With zeroed frames it opened the log.

**Fix.** It opens the log whenever the end marker reports the loss. The log is still retired, and a vouch reinstates it.

**Still open.** The repair needs that vouch, because the marker does not hold the lost vote: `TestDamagedTailsWithATermChangeAreRepairedWithoutAVouch`.

**Test.** `companylog.TestVouchReinstatesALogWhoseDamagedTailHasATermChange`.
