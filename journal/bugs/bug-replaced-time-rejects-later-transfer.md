# A replaced time rejected the true transfer at that time

**Found by** an independent model that compared the custody fixes with release 0.2.0.

**Symptom.** Both parties corrected a handoff to an earlier day, and the container returned. The true handoff at the replaced time was `stale_event`
after any edit in the present custody, or within 20 minutes of the latest move.

**Cause.** [The wider search for a repetition](bug-row-time-skips-repetition-check.md) compared each report as it was sent, also if a correction had replaced its time.

**Fix.** A replaced time counts only for a transfer that is not later than the custody's latest move. Release 0.2.0 rejects those too.
Ignoring it altogether was rejected, because an old report would then move the container again. No outcome of the contract changes.

**Cost.** A repetition of the wrong report after the latest move commits, as in release 0.2.0. No field distinguishes it from the true report.

**Tests.** The cases with "replaced time" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
