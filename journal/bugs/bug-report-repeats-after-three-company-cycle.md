# A report repeated after a round of three companies

**Found by** an independent model that followed up known leads.

**Symptom.** A container passed through three companies within 10 minutes, and the first report then moved it again.

**Cause.** Only a return to the previous holder is checked without the clock tolerance.

**Fix.** The sender's node looks for the same transfer in the history, and then attaches a bound that rejects the report. A strict
bound for all transfers would reject true reports from slow clocks. Events of the last 3 s are not checked, which keeps a read out
of the ordinary handoff; under rule version 2, a round of three companies within that time can still be repeated.

From rule version 3 on, the contract keeps the parties and the event times of each container's recent transfers, and rejects a repetition
itself; see [the rule and its cost](bug-derived-nonce-leaks-details.md).

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
`TestLiveReportIsNotRepeatedAfterARoundOfThreeCompanies`, `TestOnlyTheRepetitionOfAStandingLiveReportIsRejected`.
