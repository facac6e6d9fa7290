# A replaced time rejected the true transfer after a reversal

**Found by** an independent model that tested the custody fixes.

**Symptom.** A handoff was corrected from day 5 to day 2, the container returned, and another handoff was reversed. The true handoff of day 5 was `stale_event`.

**Cause.** [The earlier fix](bug-replaced-time-rejects-later-transfer.md) compared every replaced time after a reversal, whose row lacks the time of the latest move.

**Fix.** The latest move of the restored custody decides, which the history shows. No outcome of the contract changes.

**Test.** The case "replaced time after a reversal" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
